package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	defaultPartBytes = 8 << 20
	renewalInterval  = export.LeaseDuration / 6
	// A read, or a request for a commit position, is tried maxStepAttempts times, stepRetryDelay apart.
	maxStepAttempts = 10
	stepRetryDelay  = 200 * time.Millisecond
	cleanupTimeout  = 10 * time.Second
)

// Source is the cluster to back up, and the caller's clock.
type Source interface {
	// Export sends request once to node or, if node is nil, to any node.
	Export(ctx context.Context, node *wire.NodeDescription, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error)
	GetUnixNanos() int64
	// Sleep may return early once ctx ends.
	Sleep(ctx context.Context, duration time.Duration)
}

// CreateOptions is the argument of Create.
type CreateOptions struct {
	Source Source
	Store  ObjectStore
	// ExportID is random, and new for each call.
	ExportID uint64
	// Concurrency is the number of groups that are read at a time.
	Concurrency int
	// MaxBytesPerSecond limits the reads from all nodes together; 0 is no limit.
	MaxBytesPerSecond int64
	// PartBytes is the approximate size of a stored object before compression; 0 selects the default.
	PartBytes int
	// findSilentURLs, if set, says which nodes to try last, because each would cost a timeout.
	findSilentURLs func(ctx context.Context, urls []string) map[string]bool
}

type creation struct {
	CreateOptions
	manifest      *backuppb.Manifest
	nodes         map[uint32]*wire.NodeDescription
	isSilentByURL map[string]bool

	// mutex guards the fields below.
	mutex            sync.Mutex
	beginLeaseByNode map[uint32]func() error
	leasedNodes      []uint32
	// readyUnixNanos is when the rate limit permits the next read.
	readyUnixNanos, renewalUnixNanos int64
}

// groupExport is one group's share of a creation.
type groupExport struct {
	*backuppb.GroupManifest
	// candidates are the group's nodes, with the leader last.
	candidates []uint32
	// node holds the export.
	node uint32
	// digest covers the state chunks that were stored.
	digest storage.StateDigest
}

// Create makes one attempt at a backup. After an error it deletes what it has stored, if it can.
func Create(ctx context.Context, options CreateOptions) (*Manifest, error) {
	options.PartBytes = cmp.Or(options.PartBytes, defaultPartBytes)
	c := &creation{CreateOptions: options, nodes: map[uint32]*wire.NodeDescription{}, beginLeaseByNode: map[uint32]func() error{}}
	groups, err := c.describeCluster(ctx)
	if err != nil {
		return nil, err
	}
	manifest, err := c.storeGroups(ctx, groups)

	cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err != nil {
		if deleteErr := Delete(cleanupContext, c.Store, c.manifest.Name); !errors.Is(deleteErr, blobstore.ErrNotFound) {
			err = errors.Join(err, deleteErr)
		}
	}
	c.broadcastStep(cleanupContext, backuppb.ExportRequest_STEP_CLOSE)
	return manifest, err
}

func (c *creation) sendStep(ctx context.Context, node uint32, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	request.Version, request.ExportId = export.Version, c.ExportID
	response, err := c.Source.Export(ctx, c.nodes[node], request)
	if err == nil && response.Error != "" {
		err = errors.New(response.Error)
	}
	if err != nil && node != 0 {
		err = fmt.Errorf("node %s: %w", group.NodeID(node), err)
	}
	return response, err
}

// broadcastStep ignores errors: a lease that is not renewed fails a later read, and one that is not closed expires.
func (c *creation) broadcastStep(ctx context.Context, step backuppb.ExportRequest_Step) {
	c.mutex.Lock()
	nodes := slices.Clone(c.leasedNodes)
	c.mutex.Unlock()
	_ = runForEach(ctx, c.Concurrency, nodes, func(ctx context.Context, node uint32) error {
		_, _ = c.sendStep(ctx, node, &backuppb.ExportRequest{Step: step})
		return nil
	})
}

// describeCluster returns the control group, then the partitions.
func (c *creation) describeCluster(ctx context.Context) ([]*groupExport, error) {
	description := &wire.ClusterDescription{}
	response, err := c.sendStep(ctx, 0, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_DESCRIBE})
	if err == nil {
		err = description.UnmarshalVT(response.ClusterDescription)
	}
	if err != nil {
		return nil, fmt.Errorf("describe the cluster: %w", err)
	}
	cutUnixNanos := cmp.Or(description.ServerUnixNanos, c.Source.GetUnixNanos())
	c.manifest = &backuppb.Manifest{
		Version: fullFormatVersion, CutUnixNanos: cutUnixNanos, ClusterConfig: response.ClusterConfig,
		Name: fmt.Sprintf("%s-%016x", convertTime(cutUnixNanos).Format(nameTimeLayout), c.ExportID),
	}
	var urls []string
	for _, node := range description.Nodes {
		c.nodes[node.Id], urls = node, append(urls, node.Url)
	}
	c.manifest.NodeUrls = urls
	if c.findSilentURLs != nil {
		c.isSilentByURL = c.findSilentURLs(ctx, urls)
	}
	c.renewalUnixNanos = c.Source.GetUnixNanos() + int64(renewalInterval)
	var groups []*groupExport
	for index, described := range append([]*wire.GroupDescription{description.Control}, description.Partitions...) {
		// The rotation spreads the reads over the followers.
		candidates := slices.DeleteFunc(slices.Clone(described.GetReplicaNodes()), func(node uint32) bool { return node == described.LeaderNode })
		if offset := index % max(len(candidates), 1); offset > 0 {
			candidates = slices.Concat(candidates[offset:], candidates[:offset])
		}
		if described.GetLeaderNode() != 0 {
			candidates = append(candidates, described.LeaderNode)
		}
		added := &groupExport{GroupManifest: &backuppb.GroupManifest{Group: described.GetId()}, candidates: candidates}
		groups, c.manifest.Groups = append(groups, added), append(c.manifest.Groups, added.GroupManifest)
	}
	return groups, nil
}

func (c *creation) storeGroups(ctx context.Context, groups []*groupExport) (*Manifest, error) {
	// The control group is complete before any partition begins, so each deployment that it calls finished is in every snapshot.
	control, partitions := groups[:1], groups[1:]
	for _, phase := range []struct {
		groups []*groupExport
		run    func(context.Context, *groupExport) error
	}{{control, c.openExport}, {control, c.sealExport}, {partitions, c.openExport}, {partitions, c.sealExport}, {groups, c.storeExport}, {groups, c.confirmExport}} {
		err := runForEach(ctx, c.Concurrency, phase.groups, func(ctx context.Context, g *groupExport) error {
			if err := phase.run(ctx, g); err != nil {
				return fmt.Errorf("back up the %s: %w", formatGroup(group.ID(g.Group)), err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	encoded := wire.Marshal(c.manifest)
	manifest, err := ParseManifest(encoded)
	if err == nil {
		err = c.Store.Write(ctx, manifestPrefix+c.manifest.Name, encoded)
	}
	if err == nil {
		// The location may have changed between two writes.
		err = manifest.CheckParts(ctx, c.Store)
	}
	if err != nil {
		return nil, fmt.Errorf("store the manifest: %w", err)
	}
	return manifest, nil
}

// beginLease contacts each node once, so that one that is down delays only the first group.
func (c *creation) beginLease(ctx context.Context, node uint32) error {
	c.mutex.Lock()
	begin := c.beginLeaseByNode[node]
	if begin == nil {
		begin = sync.OnceValue(func() error {
			_, err := c.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_BEGIN})
			if err == nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.leasedNodes = append(c.leasedNodes, node)
			}
			return err
		})
		c.beginLeaseByNode[node] = begin
	}
	c.mutex.Unlock()
	return begin()
}

func (c *creation) isSilent(node uint32) bool { return c.isSilentByURL[c.nodes[node].GetUrl()] }

// openExport prefers a follower, so that the seal compares two replicas.
func (c *creation) openExport(ctx context.Context, g *groupExport) error {
	failures := []error{errors.New("no replica can take a snapshot")}
	for _, node := range sortSilentLast(g.candidates, c.isSilent) {
		c.renewLeases(ctx)
		if err := c.beginLease(ctx, node); err != nil {
			failures = append(failures, err)
			continue
		}
		response, err := c.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_OPEN, Group: g.Group})
		if err == nil {
			g.node, g.Snapshot = node, response.Position
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (c *creation) retryStep(ctx context.Context, attempt func() error) error {
	err := attempt()
	for attemptCount := 1; err != nil && ctx.Err() == nil && attemptCount < maxStepAttempts; attemptCount++ {
		c.Source.Sleep(ctx, stepRetryDelay)
		err = attempt()
	}
	return err
}

func (c *creation) sealExport(ctx context.Context, g *groupExport) error {
	leaderFirst := slices.Clone(g.candidates)
	slices.Reverse(leaderFirst)
	err := c.retryStep(ctx, func() error {
		failures := []error{errors.New("no leader confirms its commit position")}
		for _, node := range sortSilentLast(leaderFirst, c.isSilent) {
			c.renewLeases(ctx)
			response, err := c.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_COMMIT_POSITION, Group: g.Group})
			if err == nil {
				g.End = response.Position
				return nil
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
	if err == nil {
		_, err = c.sendStep(ctx, g.node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_SEAL, Group: g.Group, Position: g.End})
	}
	return err
}

func (c *creation) storeExport(ctx context.Context, g *groupExport) error {
	part := &backuppb.Part{}
	for sequence := uint64(0); ; sequence++ {
		var block *backuppb.Block
		err := c.retryStep(ctx, func() error {
			response, err := c.sendStep(ctx, g.node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_READ, Group: g.Group, Sequence: sequence})
			if block = response.GetBlock(); err == nil && block == nil {
				return errors.New("the response has no block")
			}
			return err
		})
		if err != nil {
			return err
		}
		if len(block.StateChunk) > 0 {
			g.digest.AddChunk(block.StateChunk)
		}
		if part.Blocks = append(part.Blocks, block); block.IsLast || part.SizeVT() >= c.PartBytes {
			encoded := wire.Marshal(part)
			if err := c.Store.Write(ctx, export.MakePartName(c.manifest.Name, g.Group, len(g.PartHashes)), encoded); err != nil {
				return err
			}
			partHash := sha256.Sum256(encoded)
			g.PartHashes, g.ByteCount, part.Blocks = append(g.PartHashes, partHash[:]), g.ByteCount+uint64(len(encoded)), nil
		}
		if c.finishRead(ctx, block.SizeVT()); block.IsLast {
			return nil
		}
	}
}

// confirmExport waits for the digest that a majority of the replicas has computed, and requires that the stored rows have it.
func (c *creation) confirmExport(ctx context.Context, g *groupExport) error {
	for ctx.Err() == nil {
		var response *backuppb.ExportResponse
		err := c.retryStep(ctx, func() (err error) {
			response, err = c.sendStep(ctx, g.node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_STATE_DIGEST, Group: g.Group})
			return err
		})
		switch {
		case err != nil:
			return err
		case response.StateDigest == nil:
			c.finishRead(ctx, 0)
			c.Source.Sleep(ctx, stepRetryDelay)
		case *response.StateDigest != g.digest.GetDigest():
			return fmt.Errorf("the exported rows have digest %016x, expected the majority's %016x", g.digest.GetDigest(), *response.StateDigest)
		default:
			return nil
		}
	}
	return ctx.Err()
}

// finishRead waits for the rate limit, and renews the leases of the nodes whose groups are still queued.
func (c *creation) finishRead(ctx context.Context, byteCount int) {
	c.mutex.Lock()
	now := c.Source.GetUnixNanos()
	if c.MaxBytesPerSecond > 0 {
		c.readyUnixNanos = max(c.readyUnixNanos, now) + int64(byteCount)*int64(time.Second)/c.MaxBytesPerSecond
	}
	delay := time.Duration(c.readyUnixNanos - now)
	c.mutex.Unlock()
	if c.renewLeases(ctx); delay > 0 {
		c.Source.Sleep(ctx, delay)
	}
}

// renewLeases does nothing until renewalInterval has passed.
func (c *creation) renewLeases(ctx context.Context) {
	c.mutex.Lock()
	now := c.Source.GetUnixNanos()
	isRenewalDue := now >= c.renewalUnixNanos
	if isRenewalDue {
		c.renewalUnixNanos = now + int64(renewalInterval)
	}
	c.mutex.Unlock()
	if isRenewalDue {
		c.broadcastStep(ctx, backuppb.ExportRequest_STEP_RENEW)
	}
}
