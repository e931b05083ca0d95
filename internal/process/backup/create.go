package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

const (
	// nodeConcurrency is CreateOptions.Concurrency if the nodes write the backup.
	nodeConcurrency = 16
	renewalInterval = export.LeaseDuration / 6
	// A read, or a request for a commit position, is tried maxStepAttempts times, stepRetryDelay apart.
	maxStepAttempts = 10
	stepRetryDelay  = 200 * time.Millisecond
	cleanupTimeout  = 10 * time.Second
)

var stepLacksChanges = probe.NewStep("backup.replica_lacks_changes")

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
	// Store receives a full backup. If it is nil, the nodes write the backup to their own location.
	Store ObjectStore
	// ExportID is random, and new for each call.
	ExportID uint64
	// Concurrency is the number of groups that are read at a time. Up to 1, no goroutine is started.
	Concurrency int
	// MaxBytesPerSecond limits what Store receives; 0 is no limit.
	MaxBytesPerSecond int64
	// PartBytes is the approximate size of a stored object before compression; 0 selects the default.
	PartBytes int
	// These three apply without Store. IsScheduled returns a *NotDueError unless the interval has passed.
	// IsNewLocation accepts an empty location that has held backups.
	IsScheduled, IsFull, IsNewLocation bool
	// EpochIDs has the current epoch of each partition, or 0. A later one than that of the last backup makes a
	// scheduled backup due at once, since an accepted loss may have discarded all that are kept.
	EpochIDs []uint64
	// Meter and FailedNodes may be nil.
	Meter       *CreateMeter
	FailedNodes *FailedNodes
	// findSilentURLs, if set, says which nodes to try last, because each would cost a timeout.
	findSilentURLs func(ctx context.Context, urls []string) map[string]bool
}

// CreateMeter receives the progress of Create.
type CreateMeter struct{ GroupCount, StoredGroupCount, ByteCount atomic.Uint64 }

type creation struct {
	CreateOptions
	destination destination
	// locationURL is that of the nodes, if they write the backup.
	locationURL, clusterID string
	// groups has the control group, then the partitions.
	groups        []*groupExport
	manifest      *backuppb.Manifest
	nodes         map[uint32]*wire.NodeDescription
	isSilentByURL map[string]bool

	// mutex guards the fields below.
	mutex            sync.Mutex
	beginLeaseByNode map[uint32]func() error
	leasedNodes      []uint32
	renewalUnixNanos int64
}

// groupExport is one group's share of a creation.
type groupExport struct {
	*backuppb.GroupManifest
	// candidates are the group's nodes, with the leader last.
	candidates []uint32
	// node holds the export.
	node uint32
	// lastSnapshot is that of the nodes' last backup, if they write this one, and that has the group.
	lastSnapshot *backuppb.Position
	usesRowHash  bool
	parts        export.PartBuilder
	lastPart     *backuppb.StoredPart
}

// Create makes one attempt at a backup. After an error it deletes what it has stored, if it can.
func Create(ctx context.Context, options CreateOptions) (*Manifest, error) {
	options.PartBytes, options.Meter = cmp.Or(options.PartBytes, export.DefaultPartBytes), cmp.Or(options.Meter, &CreateMeter{})
	c := &creation{CreateOptions: options, nodes: map[uint32]*wire.NodeDescription{}, beginLeaseByNode: map[uint32]func() error{}}
	if c.destination = (&nodeDestination{creation: c}); options.Store != nil {
		c.destination = &directDestination{creation: c, limit: rateLimit{bytesPerSecond: options.MaxBytesPerSecond}}
	}
	if err := c.describeCluster(ctx); err != nil {
		return nil, err
	}
	manifest, err := c.storeBackup(ctx)

	cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err != nil {
		err = errors.Join(err, c.destination.discardObjects(cleanupContext))
	} else {
		c.FailedNodes.clearCounts()
	}
	c.broadcastStep(cleanupContext, backuppb.ExportRequest_STEP_CLOSE)
	return manifest, err
}

func (c *creation) sendStep(ctx context.Context, node uint32, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	request.Version, request.ExportId, request.LocationUrl = export.Version, c.ExportID, c.locationURL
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

func (c *creation) describeCluster(ctx context.Context) error {
	description := &wire.ClusterDescription{}
	response, err := c.sendStep(ctx, 0, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_DESCRIBE})
	if err == nil {
		err = description.UnmarshalVT(response.ClusterDescription)
	}
	if err != nil {
		return fmt.Errorf("describe the cluster: %w", err)
	}
	cutUnixNanos := cmp.Or(description.ServerUnixNanos, c.Source.GetUnixNanos())
	c.manifest = &backuppb.Manifest{
		Version: fullFormatVersion, CutUnixNanos: cutUnixNanos, ClusterConfig: response.ClusterConfig, NodeSchedule: response.Schedule,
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
	c.clusterID = description.ClusterId
	for index, described := range listBackupGroups(description) {
		// The rotation spreads the reads over the followers.
		candidates := slices.DeleteFunc(slices.Clone(described.GetReplicaNodes()), func(node uint32) bool { return node == described.LeaderNode })
		if offset := index % max(len(candidates), 1); offset > 0 {
			candidates = slices.Concat(candidates[offset:], candidates[:offset])
		}
		if described.GetLeaderNode() != 0 {
			candidates = append(candidates, described.LeaderNode)
		}
		added := &groupExport{GroupManifest: &backuppb.GroupManifest{Group: described.GetId()}, candidates: candidates}
		c.groups, c.manifest.Groups = append(c.groups, added), append(c.manifest.Groups, added.GroupManifest)
	}
	return nil
}

func (c *creation) storeBackup(ctx context.Context) (*Manifest, error) {
	if err := c.destination.prepareManifest(ctx); err != nil {
		return nil, err
	}
	c.Meter.GroupCount.Store(uint64(len(c.groups)))
	c.Meter.StoredGroupCount.Store(0)
	c.Meter.ByteCount.Store(0)
	type step = func(context.Context, *groupExport) error
	forEachGroup := func(ctx context.Context, groups []*groupExport, run step) error {
		return runForEach(ctx, c.Concurrency, groups, run)
	}
	// The control group is complete before any partition begins, so each deployment that it calls finished is in every snapshot.
	control, partitions := c.groups[:1], c.groups[1:]
	for _, phase := range []struct {
		groups  []*groupExport
		forEach func(context.Context, []*groupExport, step) error
		run     step
	}{
		{control, forEachGroup, c.openExport}, {control, forEachGroup, c.sealExport},
		{partitions, forEachGroup, c.openExport}, {partitions, forEachGroup, c.sealExport},
		{c.groups, c.destination.storeParts, c.storeExport}, {c.groups, forEachGroup, c.confirmExport},
	} {
		err := phase.forEach(ctx, phase.groups, func(ctx context.Context, g *groupExport) error {
			if err := phase.run(ctx, g); err != nil {
				return fmt.Errorf("back up the %s: %w", formatGroup(group.ID(g.Group)), err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(c.groups, func(g *groupExport) bool { return g.Base != nil }) {
		c.manifest.Version, c.manifest.ParentName = fullFormatVersion, ""
	}
	manifest, err := ParseManifest(wire.Marshal(c.manifest))
	if err == nil {
		err = c.destination.storeManifest(ctx, manifest)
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

// openExport prefers a follower, so that the seal compares two replicas. If no replica has kept the changes since the
// parent, the group gets a full image.
func (c *creation) openExport(ctx context.Context, g *groupExport) error {
	type candidate struct {
		node          uint32
		isIncremental bool
	}
	var candidates []candidate
	for _, node := range sortSilentLast(g.candidates, c.isSilent) {
		candidates = append(candidates, candidate{node, c.manifest.ParentName != "" && g.lastSnapshot != nil})
	}
	failures := []error{errors.New("no replica can take a snapshot")}
	for ; len(candidates) > 0; candidates = candidates[1:] {
		sortFailedLast(c.FailedNodes, candidates, func(other candidate) uint32 { return other.node })
		next := candidates[0]
		c.renewLeases(ctx)
		if err := c.beginLease(ctx, next.node); err != nil {
			failures = append(failures, err)
			continue
		}
		response, err := c.sendStep(ctx, next.node, &backuppb.ExportRequest{
			Step: backuppb.ExportRequest_STEP_OPEN, Group: g.Group, AcceptsRowHash: true, Position: g.lastSnapshot, IsIncremental: next.isIncremental,
		})
		switch {
		case err != nil:
			failures = append(failures, err)
		case response.LacksChanges && next.isIncremental:
			stepLacksChanges.Record()
			candidates = append(candidates, candidate{next.node, false})
		default:
			if g.node, g.Snapshot, g.usesRowHash = next.node, response.Position, response.UsesRowHash; next.isIncremental {
				g.Base = g.lastSnapshot
			}
			return nil
		}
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

func (c *creation) fetchCommitPosition(ctx context.Context, g *groupExport) (position *backuppb.Position, _ error) {
	leaderFirst := slices.Clone(g.candidates)
	slices.Reverse(leaderFirst)
	err := c.retryStep(ctx, func() error {
		failures := []error{errors.New("no leader confirms its commit position")}
		for _, node := range sortSilentLast(leaderFirst, c.isSilent) {
			c.renewLeases(ctx)
			response, err := c.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_COMMIT_POSITION, Group: g.Group})
			if err == nil {
				position = response.Position
				return nil
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
	return position, err
}

func (c *creation) sealExport(ctx context.Context, g *groupExport) (err error) {
	if g.End, err = c.fetchCommitPosition(ctx, g); err == nil {
		_, err = c.sendStep(ctx, g.node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_SEAL, Group: g.Group, Position: g.End})
	}
	return err
}

func (c *creation) storeExport(ctx context.Context, g *groupExport) (err error) {
	for !g.lastPart.GetIsLast() {
		if g.lastPart, err = c.destination.storePart(ctx, g); err != nil {
			return err
		}
		g.PartHashes, g.ByteCount = append(g.PartHashes, g.lastPart.Hash), g.ByteCount+g.lastPart.ByteCount
		c.Meter.ByteCount.Add(g.lastPart.ByteCount)
	}
	c.Meter.StoredGroupCount.Add(1)
	return nil
}

// confirmExport waits for the digest that a majority of the replicas has computed, and requires that the stored rows have it.
// Changes alone have no digest: a restore checks the state that they lead to.
func (c *creation) confirmExport(ctx context.Context, g *groupExport) error {
	actualDigest := g.lastPart.StateDigest
	if g.usesRowHash {
		actualDigest = g.lastPart.RowHash
	}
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
			c.waitAndRenew(ctx, stepRetryDelay)
		case g.Base == nil && *response.StateDigest != actualDigest:
			return fmt.Errorf("the exported rows have digest %016x, expected the majority's %016x", actualDigest, *response.StateDigest)
		default:
			if g.usesRowHash {
				g.RowHash = response.StateDigest
			}
			return nil
		}
	}
	return ctx.Err()
}

// waitAndRenew also renews the leases of the nodes whose groups are still queued.
func (c *creation) waitAndRenew(ctx context.Context, delay time.Duration) {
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
