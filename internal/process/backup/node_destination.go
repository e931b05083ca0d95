package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
)

const (
	// uploadsPerNode groups of each node are stored at a time.
	uploadsPerNode = 4
	// maxChainLength bounds the manifests that a restore reads, whatever the schedule says.
	maxChainLength = 2000
	// maxBucketListingAttempts is low, because the S3 client repeats each request too.
	maxBucketListingAttempts = 3
)

// errUnlisted means that the nodes may not list their bucket, or that its listings fail.
var errUnlisted = errors.New("the location cannot be listed")

// NotDueError is the result of a scheduled creation that has found a recent or a running backup.
type NotDueError struct {
	// DueTime is zero if another backup is running.
	DueTime time.Time
}

func (e *NotDueError) Error() string { return "no backup is due" }

// nodeDestination lets each node store its own exports. The backup continues the chain that the nodes remember, if it may.
type nodeDestination struct {
	*creation
	schedule config.Backup
	// lastChain is that of the last complete backup, or nil.
	lastChain *backuppb.Chain
	// writerNode writes the manifest, and checks that it sees the parts of all others.
	writerNode uint32
	// hasListingFailed accompanies isUnlisted unless the permission is missing.
	isUnlisted, hasListingFailed atomic.Bool
	limitByNode                  map[uint32]*rateLimit
	// keyFiles has the key IDs of each node that may write.
	keyFiles [][]string
}

func (d *nodeDestination) listAnsweringNodes() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.nodes)), d.isSilent)
}

func (d *nodeDestination) prepareManifest(ctx context.Context) error {
	isBackupRunning, err := d.findLastChain(ctx)
	if err != nil {
		return err
	}
	dueTime := convertTime(d.lastChain.GetLastCutUnixNanos()).Add(d.schedule.GetInterval())
	if d.IsScheduled && d.manifest.CutUnixNanos < dueTime.UnixNano() && !d.hasLaterEpoch() {
		return &NotDueError{dueTime}
	} else if d.IsScheduled && isBackupRunning {
		return &NotDueError{}
	}
	d.locationURL, d.limitByNode = d.schedule.URL, map[uint32]*rateLimit{}
	for node := range d.nodes {
		d.limitByNode[node] = &rateLimit{bytesPerSecond: d.schedule.GetMaxBytesPerSecond()}
	}
	if err := d.beginLease(ctx, d.writerNode); err != nil {
		return err
	}
	isChainListed, err := d.checkLocation(ctx)
	if err != nil || d.lastChain == nil {
		return d.FailedNodes.recordResult(ctx, d.writerNode, err)
	}
	for index := range min(len(d.groups), len(d.lastChain.Snapshots)) {
		d.groups[index].lastSnapshot = d.lastChain.Snapshots[index]
	}
	chainAge := time.Duration(d.manifest.CutUnixNanos - d.lastChain.FirstCutUnixNanos)
	names := d.lastChain.BackupNames
	if !isChainListed || d.IsFull || chainAge >= d.schedule.GetFullInterval() || len(names) >= maxChainLength {
		return nil
	}
	if d.isUnlisted.Load() {
		if mayBeOutdated, err := d.mayChainBeOutdated(ctx); mayBeOutdated || err != nil {
			return err
		}
	}
	d.manifest.Version, d.manifest.ParentName = incrementalFormatVersion, names[len(names)-1]
	return nil
}

// mayChainBeOutdated reports whether a group has begun an epoch since the last backup. The disks may then be old ones,
// whose chain a prune has deleted. It asks the leaders, since EpochIDs is optional and can lag.
func (d *nodeDestination) mayChainBeOutdated(ctx context.Context) (bool, error) {
	var hasNewEpoch atomic.Bool
	err := runForEach(ctx, d.Concurrency, d.groups, func(ctx context.Context, g *groupExport) error {
		position, err := d.fetchCommitPosition(ctx, g)
		if g.lastSnapshot != nil && recovery.GetEpochID(position.GetTerm()) != recovery.GetEpochID(g.lastSnapshot.Term) {
			hasNewEpoch.Store(true)
		}
		return describeGroupError(group.ID(g.Group), err)
	})
	return hasNewEpoch.Load(), err
}

// hasLaterEpoch reports whether a partition has begun an epoch since the last backup.
func (d *nodeDestination) hasLaterEpoch() bool {
	for index, snapshot := range d.lastChain.GetSnapshots() {
		// The first snapshot is the control group's.
		if index > 0 && index <= len(d.EpochIDs) && d.EpochIDs[index-1] > recovery.GetEpochID(snapshot.Term) {
			return true
		}
	}
	return false
}

// findLastChain takes the schedule of the first node that has one. A node that has missed a backup knows an earlier chain.
func (d *nodeDestination) findLastChain(ctx context.Context) (isBackupRunning bool, _ error) {
	nodes := d.listAnsweringNodes()
	sortFailedLast(d.FailedNodes, nodes, func(node uint32) uint32 { return node })
	responses, failures := make([]*backuppb.ExportResponse, len(nodes)), make([]error, len(nodes))
	_ = runForEach(ctx, d.Concurrency, nodes, func(ctx context.Context, node uint32) error {
		index := slices.Index(nodes, node)
		responses[index], failures[index] = d.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_CHAIN})
		return nil
	})
	for index, response := range responses {
		var schedule config.Backup
		if failures[index] != nil || json.Unmarshal(response.GetSchedule(), &schedule) != nil {
			responses[index] = nil
			continue
		}
		if d.manifest.Schedule == nil {
			d.schedule, d.manifest.Schedule = schedule, response.Schedule
		}
		isBackupRunning = isBackupRunning || response.IsBackupRunning
		if chain := response.Chain; d.canContinue(chain) && chain.LastCutUnixNanos > d.lastChain.GetLastCutUnixNanos() {
			d.lastChain = chain
		}
	}
	if failures = append(failures, d.selectWriters(nodes, responses)); d.writerNode == 0 {
		return false, errors.Join(append([]error{errors.New("no node can write a backup")}, failures...)...)
	}
	return isBackupRunning, nil
}

// canContinue is false for a chain that a wrong clock has dated after this backup.
func (d *nodeDestination) canContinue(chain *backuppb.Chain) bool {
	names := chain.GetBackupNames()
	return len(names) > 0 && names[len(names)-1] < d.manifest.Name && chain.ClusterId == d.clusterID && chain.LocationUrl == d.schedule.URL
}

// checkLocation reports whether the location has every backup of the last chain, as far as the nodes may know.
func (d *nodeDestination) checkLocation(ctx context.Context) (isChainListed bool, _ error) {
	err := CheckLocation(ctx, d)
	switch {
	case errors.Is(err, errUnlisted):
		return !d.hasListingFailed.Load(), nil
	case errors.Is(err, ErrNoLocation) && d.lastChain != nil && !d.IsNewLocation:
		return false, fmt.Errorf("%s has held backups and is now empty: mount it, or run 'quorate backup create --on-nodes --new-location'", d.schedule.URL)
	case errors.Is(err, ErrNoLocation):
		return false, d.writeObject(ctx, identityName, nil)
	case err != nil:
		return false, err
	}
	names, err := listNamesUnder(ctx, d, manifestPrefix)
	if errors.Is(err, errUnlisted) {
		return !d.hasListingFailed.Load(), nil
	}
	return !slices.ContainsFunc(d.lastChain.GetBackupNames(), func(name string) bool { return !slices.Contains(names, name) }), err
}

// List implements Lister.
func (d *nodeDestination) List(ctx context.Context, prefix string) ([]string, error) {
	if d.isUnlisted.Load() {
		return nil, errUnlisted
	}
	var response *backuppb.ExportResponse
	failureCount := 0
	err := d.retryStep(ctx, func() (err error) {
		response, err = d.sendStep(ctx, d.writerNode, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_LIST_OBJECTS, ObjectName: prefix})
		// A bucket that takes writes still gets a backup, but a full one: its chain may lack a parent.
		if response.GetError() != "" && d.schedule.IsS3() {
			if failureCount++; failureCount == maxBucketListingAttempts {
				d.hasListingFailed.Store(true)
				return nil
			}
		}
		return err
	})
	if err == nil && !response.IsListed {
		d.isUnlisted.Store(true)
		return nil, errUnlisted
	}
	return response.GetObjectNames(), err
}

func (d *nodeDestination) writeObject(ctx context.Context, name string, content []byte) error {
	return d.retryStep(ctx, func() error {
		_, err := d.sendStep(ctx, d.writerNode, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_WRITE_OBJECT, ObjectName: name, Content: content})
		return err
	})
}

func (d *nodeDestination) storeParts(ctx context.Context, groups []*groupExport, storeGroup func(context.Context, *groupExport) error) error {
	groupsByNode := map[uint32][]*groupExport{}
	for _, g := range groups {
		groupsByNode[g.node] = append(groupsByNode[g.node], g)
	}
	nodeConcurrency, groupConcurrency := len(groupsByNode), uploadsPerNode
	if d.Concurrency <= 1 {
		nodeConcurrency, groupConcurrency = 1, 1
	}
	return runForEach(ctx, nodeConcurrency, slices.Sorted(maps.Keys(groupsByNode)), func(ctx context.Context, node uint32) error {
		return runForEach(ctx, groupConcurrency, groupsByNode[node], storeGroup)
	})
}

func (d *nodeDestination) storePart(ctx context.Context, g *groupExport) (stored *backuppb.StoredPart, _ error) {
	startUnixNanos := d.Source.GetUnixNanos()
	err := d.retryStep(ctx, func() error {
		d.renewLeases(ctx)
		response, err := d.sendStep(ctx, g.node, &backuppb.ExportRequest{
			Step: backuppb.ExportRequest_STEP_STORE_PART, Group: g.Group, BackupName: d.manifest.Name, Sequence: uint64(len(g.PartHashes)),
		})
		if stored = response.GetPart(); err == nil && stored == nil {
			return errors.New("the response has no part")
		}
		return err
	})
	d.waitAndRenew(ctx, d.limitByNode[g.node].addBytes(stored.GetByteCount(), startUnixNanos, d.Source.GetUnixNanos()))
	return stored, d.FailedNodes.recordResult(ctx, g.node, err)
}

func (d *nodeDestination) storeManifest(ctx context.Context, manifest *Manifest) error {
	// A node's mount may be missing. One listing of all parts could outlast a step.
	err := runForEach(ctx, d.Concurrency, d.groups, func(ctx context.Context, g *groupExport) error {
		d.renewLeases(ctx)
		if err := checkParts(ctx, d, fmt.Sprintf("%s%s/%05d/", partPrefix, manifest.Name, g.Group), manifest.Name, g.GroupManifest); !errors.Is(err, errUnlisted) {
			return d.FailedNodes.recordResult(ctx, g.node, err)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("node n%d does not see what all nodes have written to %s: %w", d.writerNode, d.schedule.URL, err)
	}
	chain := &backuppb.Chain{ClusterId: d.clusterID, FirstCutUnixNanos: manifest.CutUnixNanos, LastCutUnixNanos: manifest.CutUnixNanos}
	if d.isUnlisted.Load() {
		manifest.WriterKeyIds, chain.KeyIds = summarizeKeyFiles(d.keyFiles, d.lastChain.GetKeyIds())
	}
	if err := d.writeObject(ctx, manifestPrefix+manifest.Name, wire.Marshal(manifest.Manifest)); err != nil {
		return d.FailedNodes.recordResult(ctx, d.writerNode, err)
	}
	if manifest.ParentName != "" {
		chain.FirstCutUnixNanos, chain.BackupNames = d.lastChain.FirstCutUnixNanos, d.lastChain.BackupNames
	}
	chain.BackupNames = append(chain.BackupNames, manifest.Name)
	for _, described := range manifest.Groups {
		chain.Snapshots = append(chain.Snapshots, &backuppb.Position{Index: described.Snapshot.Index, Term: described.Snapshot.Term})
	}
	// If no node learns of this backup, the next one continues its parent.
	_ = runForEach(ctx, d.Concurrency, d.listAnsweringNodes(), func(ctx context.Context, node uint32) error {
		_, _ = d.sendStep(ctx, node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_SET_CHAIN, Chain: chain, UnixNanos: d.Source.GetUnixNanos()})
		return nil
	})
	return nil
}

// discardObjects leaves them to Prune, because nodes delete nothing.
func (d *nodeDestination) discardObjects(context.Context) error { return nil }
