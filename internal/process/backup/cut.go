package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var (
	// ErrArchive means that the archive cannot be read, or does not continue the backup.
	ErrArchive = errors.New("cannot roll forward from the archive")
	// ErrNoConsistentCut means that the entries belong to different histories.
	ErrNoConsistentCut = errors.New("found no consistent cut")
)

// Archive is the part of ledger.Archive that a restore uses.
type Archive interface {
	CheckEnd(ctx context.Context, end ledger.End) error
	FindAcceptedLoss(ctx context.Context, partition group.ID, epochs []*corepb.Epoch) (uint64, error)
	FindLastGap(ctx context.Context, partition group.ID) (uint64, error)
	ListTails(ctx context.Context, end ledger.End, cluster *config.Cluster) ([]ledger.Tail, error)
	ReadLastRestore(ctx context.Context, clusterID string) (ledger.Restore, error)
	ReadKeptLineage(ctx context.Context, partition group.ID, selected *ledger.Lineage, keptEpochs []ledger.KeptEpoch) (*ledger.Lineage, error)
	ReadLineage(ctx context.Context, partition group.ID, epoch uint64) (*ledger.Lineage, error)
	ReadEntries(ctx context.Context, partition group.ID, epoch uint64, after ledger.Position) iter.Seq2[*ledger.Entry, error]
}

// CutOptions is the argument of BuildCut.
type CutOptions struct {
	Store    ObjectStore
	Manifest *Manifest
	// Archive is nil to restore the backup alone.
	Archive Archive
	// NoRollForward uses Archive only to check the backup, and to report what is discarded.
	NoRollForward bool
	// NewArchive, with NoRollForward, accepts an Archive that cannot be read.
	NewArchive bool
	// Until, if it is set, excludes the archived entries with a later log time.
	Until time.Time
	// Scratch is an empty store, which receives one copy of every group.
	Scratch *storage.Store
	Loader  execution.Loader
	// Concurrency is the number of groups that are processed at a time.
	Concurrency int
	// KeepTokens keeps the client tokens of the backup valid, even those that were revoked after it.
	KeepTokens bool
}

// Cut is a consistent state of all groups, in the scratch store.
type Cut struct {
	Report *Report
	// ArchiveEnds has, for each partition, where the restored cluster continues the archive.
	ArchiveEnds []ledger.End
	// Gateways are those that were in force at the cut.
	Gateways []config.Gateway
	// GatewaysWithScope names those for which a partition shows the key scope of its payments.
	GatewaysWithScope map[string]bool
	// RequestTimeout is the longest that the configs give a call which may be in flight.
	RequestTimeout config.Duration
	// Restore is what the restored nodes record in the archive.
	Restore ledger.Restore
	// LogUnixNanos is the latest log time of the partitions.
	LogUnixNanos int64

	// mutex guards the states of groups.
	mutex  sync.Mutex
	groups map[group.ID]*loadedGroup
	// term is at least every term and epoch that was read, so that each group's next epoch is greater.
	term uint64
}

// BuildCut verifies a backup and rolls it forward. It writes only to options.Scratch.
func BuildCut(ctx context.Context, options CutOptions) (*Cut, error) {
	manifest, untilUnixNanos := options.Manifest, int64(math.MaxInt64)
	if !options.Until.IsZero() {
		if options.Until.Before(manifest.GetCutTime()) {
			return nil, fmt.Errorf("until is %s, expected a time after the cut of backup %s", options.Until.Format(time.RFC3339Nano), manifest.Name)
		}
		// UnixNano overflows after the year 2262.
		if options.Until.Before(time.Unix(0, math.MaxInt64)) {
			untilUnixNanos = options.Until.UnixNano()
		}
	}
	cut := &Cut{groups: map[group.ID]*loadedGroup{}}
	var groups []*loadedGroup
	for _, described := range manifest.Groups {
		id := group.ID(described.Group)
		cut.groups[id] = &loadedGroup{id: id, manifest: described, state: options.Scratch.OpenOfflineState(id)}
		groups, cut.term = append(groups, cut.groups[id]), max(cut.term, described.End.Term)
	}
	err := runForEach(ctx, options.Concurrency, groups, func(ctx context.Context, g *loadedGroup) error {
		return describeGroupError(g.id, g.load(ctx, options.Store, manifest.Name))
	})
	if err != nil {
		return nil, fmt.Errorf("load backup %s: %w", manifest.Name, err)
	}

	var partitions []*partitionReplay
	for _, g := range groups[1:] {
		p, err := openPartition(ctx, g, &options)
		if err != nil {
			return nil, describeGroupError(g.id, err)
		}
		var stopReading func()
		p.readEntry, stopReading = iter.Pull2(p.listEntries(ctx, options.Archive))
		defer stopReading()
		partitions = append(partitions, p)
	}
	var requiredArchive Archive
	if !options.NoRollForward {
		requiredArchive = options.Archive
	}
	if requiredArchive != nil && !slices.ContainsFunc(partitions, func(p *partitionReplay) bool { return p.lineage != nil }) {
		return nil, fmt.Errorf("%w: %w of any partition", ErrArchive, ledger.ErrEmpty)
	}
	if err := rollForward(ctx, partitions, untilUnixNanos, options.Concurrency); err != nil {
		return nil, err
	}
	if cut.ArchiveEnds, err = checkArchiveEnds(ctx, partitions, requiredArchive); err != nil {
		return nil, err
	}
	if cut.Gateways, err = readCurrentGateways(manifest, partitions); err != nil {
		return nil, err
	}
	cut.GatewaysWithScope = findGatewaysWithScope(partitions)
	cut.RequestTimeout = findLongestRequestTimeout(cut.Gateways, manifest.Cluster, partitions)
	if cut.Restore.HoldCauses, err = listHoldCauses(ctx, partitions, cut.Gateways, &options); err != nil {
		return nil, err
	}
	cut.Report = buildReport(manifest, partitions)
	cut.Report.HoldCauses = cut.Restore.HoldCauses
	for _, p := range partitions {
		cut.LogUnixNanos = max(cut.LogUnixNanos, p.machine.GetStatus().LogUnixNanos, 1)
	}
	for _, partition := range cut.Report.Partitions {
		cut.Restore.KeptEpochs = append(cut.Restore.KeptEpochs, partition.KeptEpochs)
		cut.term = max(cut.term, replica.GetFirstTerm(partition.newestEpoch))
	}
	return cut, errors.Join(describeGroupError(group.ControlID, restoreControl(groups[0], partitions, &options)), ctx.Err())
}

func openPartition(ctx context.Context, g *loadedGroup, options *CutOptions) (*partitionReplay, error) {
	placement := &options.Manifest.Cluster.Placement
	machine, err := core.Open(core.Config{Partition: g.id, Placement: placement, Store: g.state, Loader: options.Loader}, g.manifest.Snapshot.Index)
	if err != nil {
		return nil, err
	}
	if logTime := convertTime(machine.GetStatus().LogUnixNanos); !options.Until.IsZero() && options.Until.Before(logTime) {
		return nil, fmt.Errorf("until is %s, expected a time after its snapshot at %s, or an earlier backup",
			options.Until.Format(time.RFC3339Nano), logTime.Format(time.RFC3339Nano))
	}
	p := &partitionReplay{loadedGroup: g, machine: machine, channels: make([]channelProgress, placement.PartitionCount)}
	p.isArchiveExcluded, p.modules.Table = options.NoRollForward, machine.GetModules()
	p.epoch.Store(machine.GetLineage().GetEpoch())
	for peer := range p.channels {
		p.publishChannel(group.ID(peer))
	}
	if options.Archive != nil {
		if err := p.selectLineage(ctx, options); err != nil {
			return nil, err
		}
	}
	return p, p.checkRoot(g.manifest.Snapshot)
}

func restoreControl(g *loadedGroup, partitions []*partitionReplay, options *CutOptions) error {
	restore := control.RestoreOptions{Store: g.state, UnixNanos: options.Manifest.CutUnixNanos, KeepTokens: options.KeepTokens}
	restore.Until = options.Until
	for _, entry := range g.entries {
		restore.Entries = append(restore.Entries, convertEntry(entry))
	}
	for _, p := range partitions {
		restore.Partitions = append(restore.Partitions, &p.modules)
	}
	if err := control.RestoreState(restore); err != nil {
		return err
	}
	g.state.FinishEntry(storage.Position{Index: g.manifest.End.Index, Term: g.manifest.End.Term})
	for _, p := range partitions {
		if err := p.machine.Err(); err != nil {
			return err
		}
	}
	return nil
}

// Install copies groups into the empty store of a new node, whose Close makes
// them durable. The replicas then begin a new epoch with a cold start. Install
// is safe for concurrent use.
func (c *Cut) Install(ctx context.Context, store *storage.Store, groups []group.ID) error {
	// A restored cluster has the newest protocol, so its dedup records go to segment files at once.
	if err := store.UpgradeFormatOffline(); err != nil {
		return err
	}
	return runForEach(ctx, 1, groups, func(ctx context.Context, id group.ID) error {
		c.mutex.Lock()
		snapshot, err := c.groups[id].state.NewSnapshot()
		c.mutex.Unlock()
		if err == nil {
			defer snapshot.Close()
			err = store.OpenOfflineState(id).CopySnapshot(snapshot, storage.Position{Index: snapshot.Position.Index, Term: c.term})
		}
		return describeGroupError(id, errors.Join(err, ctx.Err()))
	})
}
