package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/causality"
	"github.com/nivara-health/quorate/internal/process/ledger"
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
	EntryReader
	CheckEnd(ctx context.Context, end ledger.End) error
	FindAcceptedLoss(ctx context.Context, partition group.ID, epochs []*corepb.Epoch) (uint64, error)
	FindLastGap(ctx context.Context, partition group.ID) (uint64, error)
	CompareEnd(ctx context.Context, end ledger.End, cluster *config.Cluster) (ledger.Comparison, error)
	ReadLastRestore(ctx context.Context, clusterID string) (ledger.Restore, error)
	ReadKeptLineage(ctx context.Context, partition group.ID, selected *ledger.Lineage, keptEpochs []ledger.KeptEpoch) (*ledger.Lineage, error)
	ReadLineage(ctx context.Context, partition group.ID, epoch uint64) (*ledger.Lineage, error)
}

// Worker runs the steps of a restore on one store. See package worker.
type Worker interface {
	RunStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error)
}

// Target is a store that receives replicas.
type Target struct {
	// Name is empty if this is the only Target.
	Name   string
	Worker Worker
	Groups []group.ID
}

func (t *Target) runStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	response, err := t.Worker.RunStep(ctx, request)
	if err != nil && t.Name != "" {
		err = fmt.Errorf("node %s: %w", t.Name, err)
	}
	return response, err
}

// CutOptions is the argument of BuildCut.
type CutOptions struct {
	Store    ObjectStore
	Manifest *Manifest
	// PartitionCount is that of the archive. It counts only if the backup has fewer.
	PartitionCount int
	// Archive is nil to restore the backup alone.
	Archive Archive
	// ArchiveKeyFile, if it is set, decrypts the paths and queries of the logged gateways.
	ArchiveKeyFile string
	// ArchiveVersion changes with the archive's content. A restore continues an interrupted one only if it is the same.
	ArchiveVersion []byte
	// RehearsedArchive, if it is set, lets the archive grow meanwhile, and excludes what it gains. Only a rehearsal may set it.
	RehearsedArchive *ledger.Observation
	// NoRollForward uses Archive only to check the backup, and to report what is discarded.
	NoRollForward bool
	// NewArchive, with NoRollForward, accepts an Archive that cannot be read.
	NewArchive bool
	// Until, if it is set, excludes the archived entries with a later log time.
	Until time.Time
	// Targets have at least one replica of each partition.
	Targets []*Target
	// Scratch receives the control group. It may be the store of a Target without that group.
	Scratch *storage.Store
	Loader  execution.Loader
	// Concurrency is the number of requests that the archive, and each Target, gets at a time. Up to 1, no goroutine is started.
	Concurrency int
	// KeepTokens keeps the client tokens of the backup valid, except for what AccessRecords have withdrawn.
	KeepTokens    bool
	AccessRecords ledger.AccessRecords
	// Meter may be nil.
	Meter *RestoreMeter
}

// Cut is a consistent state of all groups: the partitions are on the targets, and the control group is in the scratch store.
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

	installer
}

// cutBuilder is one call of BuildCut.
type cutBuilder struct {
	CutOptions
	partitions []*restoredPartition
	frontier   *causality.Frontier
}

// BuildCut verifies a backup and rolls it forward. It writes only to options.Targets and options.Scratch.
func BuildCut(ctx context.Context, options CutOptions) (*Cut, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	b := &cutBuilder{CutOptions: options}
	b.Concurrency, b.Meter = max(b.Concurrency, 1), cmp.Or(b.Meter, &RestoreMeter{})
	if err := b.createPartitions(); err != nil {
		return nil, err
	}
	defer func() {
		for _, p := range b.partitions {
			if p.stopReading != nil {
				p.stopReading()
			}
		}
	}()
	controlEntries, err := b.loadGroups(ctx)
	if err != nil {
		return nil, fmt.Errorf("load backup %s: %w", b.Manifest.Name, err)
	}
	if err := b.advanceToCut(ctx); err != nil {
		return nil, err
	}
	if err := b.checkRevocationsAreArchived(); err != nil {
		return nil, err
	}
	cut, err := b.describeCut(ctx)
	if err == nil {
		err = describeGroupError(group.ControlID, restoreControl(controlEntries, b.listServingPartitions(), &b.CutOptions))
	}
	if readErr := checkMachines(b.partitions); readErr != nil {
		return nil, readErr
	}
	return cut, errors.Join(err, ctx.Err())
}

// checkRevocationsAreArchived refuses KeepTokens if an earlier release may have run last. After its upgrade,
// the control group's leader records what that release has withdrawn.
func (b *cutBuilder) checkRevocationsAreArchived() error {
	protocolVersion := b.Manifest.Cluster.ProtocolVersion
	for _, p := range b.partitions {
		protocolVersion = max(protocolVersion, p.machine.GetProtocolVersion())
	}
	if b.KeepTokens && !version.ArchivedRevocations.AppliesAt(protocolVersion) {
		return fmt.Errorf("the history ends below protocol %d, and earlier releases record no revocation in the archive; omit --keep-tokens", version.ArchivedRevocations)
	}
	return nil
}

func (b *cutBuilder) createPartitions() error {
	untilUnixNanos := int64(math.MaxInt64)
	if !b.Until.IsZero() {
		if b.Until.Before(b.Manifest.GetCutTime()) {
			return fmt.Errorf("until is %s, expected a time after the cut of backup %s", b.Until.Format(time.RFC3339Nano), b.Manifest.Name)
		}
		// UnixNano overflows after the year 2262.
		if b.Until.Before(time.Unix(0, math.MaxInt64)) {
			untilUnixNanos = b.Until.UnixNano()
		}
	}
	for _, id := range b.ListPartitions() {
		described := b.Manifest.GetStart(id)
		selection := &backuppb.History{LastBackupIndex: described.End.Index, ExcludesArchive: b.NoRollForward, UntilUnixNanos: untilUnixNanos}
		p := &restoredPartition{History: History{History: selection, Partition: id}, manifest: described}
		for index, target := range b.Targets {
			if slices.Contains(target.Groups, p.Partition) {
				p.replicas = append(p.replicas, &restoredReplica{id: p.Partition, target: target, workerIndex: index})
			}
		}
		if len(p.replicas) == 0 {
			return fmt.Errorf("no node has a replica of partition %d", p.Partition)
		}
		// The rotation spreads the tracing over the targets.
		offset := int(p.Partition) % len(p.replicas)
		p.replicas = slices.Concat(p.replicas[offset:], p.replicas[:offset])
		b.partitions = append(b.partitions, p)
	}
	return nil
}

// computePlanID hashes all that decides the cut.
func (b *cutBuilder) computePlanID() []byte {
	planID := sha256.Sum256(fmt.Appendf(nil, "%s %d %t %t %t %t %x",
		b.Manifest.Name, b.partitions[0].UntilUnixNanos, b.NoRollForward, b.NewArchive, b.Archive == nil, b.RehearsedArchive != nil, b.ArchiveVersion))
	return planID[:]
}

// loadGroups returns the control group's entries after its snapshot.
func (b *cutBuilder) loadGroups(ctx context.Context) ([]*backuppb.Entry, error) {
	chain, err := ReadChain(ctx, b.Store, b.Manifest)
	if err != nil {
		return nil, err
	}
	replicasByTarget, totalByteCount := map[*Target][]*restoredReplica{}, uint64(0)
	for _, p := range b.partitions {
		for _, replica := range p.replicas {
			replicasByTarget[replica.target] = append(replicasByTarget[replica.target], replica)
			totalByteCount += chain.CountBytes(p.Partition)
		}
	}
	b.Meter.beginAttempt(totalByteCount)
	if err := loadChain(ctx, b.Store, chain, group.ControlID, b.Scratch.OpenOfflineState(group.ControlID)); err != nil {
		return nil, describeGroupError(group.ControlID, err)
	}
	encodedManifest, targetConcurrency := wire.Marshal(b.Manifest.Manifest), len(b.Targets)
	if b.Concurrency == 1 {
		targetConcurrency = 1
	}
	err = runForEach(ctx, targetConcurrency, b.Targets, func(ctx context.Context, target *Target) error {
		step := &backuppb.BeginStep{Manifest: encodedManifest, PlanId: b.computePlanID(), PartitionCount: uint32(len(b.partitions))}
		if b.getRequiredArchive() != nil && b.RehearsedArchive == nil {
			step.ArchiveVersion = b.ArchiveVersion
		}
		for _, id := range target.Groups {
			step.Groups = append(step.Groups, uint32(id))
		}
		response, err := target.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Begin{Begin: step}})
		if err != nil {
			return err
		}
		return runForEach(ctx, min(int(response.LoadConcurrency), b.Concurrency), replicasByTarget[target], func(ctx context.Context, replica *restoredReplica) error {
			return replica.loadSnapshot(ctx, b.Meter)
		})
	})
	if err != nil {
		return nil, err
	}
	entries, err := ReadRecordedEntries(ctx, b.Store, b.Manifest, group.ControlID)
	return entries, describeGroupError(group.ControlID, err)
}

// getRequiredArchive returns nil if the archive may lack the backup's history.
func (b *cutBuilder) getRequiredArchive() Archive {
	if b.NoRollForward {
		return nil
	}
	return b.Archive
}

// forEachPartition gives action the caller's context, so that a read which it begins can outlast it.
func (b *cutBuilder) forEachPartition(ctx context.Context, action func(*restoredPartition) error) error {
	return runForEach(ctx, b.Concurrency, b.partitions, func(ctx context.Context, p *restoredPartition) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return action(p)
	})
}

func (b *cutBuilder) advanceToCut(ctx context.Context) error {
	b.Meter.update(func(p *RestoreProgress) { p.LoadEndTime = time.Now() })
	if err := b.forEachPartition(ctx, func(p *restoredPartition) error { return p.openHistory(ctx, &b.CutOptions) }); err != nil {
		return err
	}
	if b.getRequiredArchive() != nil && !slices.ContainsFunc(b.partitions, func(p *restoredPartition) bool { return p.lineage != nil }) {
		return fmt.Errorf("%w: %w of any partition", ErrArchive, ledger.ErrEmpty)
	}
	skippedEpochIDs := make([][]uint64, len(b.partitions))
	for index, p := range b.partitions {
		if p.lineage != nil {
			skippedEpochIDs[index] = p.lineage.SkippedEpochIDs
		}
	}
	b.frontier = causality.NewFrontier(skippedEpochIDs)
	roll := &rollForward{partitions: b.partitions, frontier: b.frontier, meter: b.Meter, concurrency: b.Concurrency}
	if err := roll.run(ctx, len(b.Targets)); err != nil {
		return err
	}
	b.Meter.update(func(p *RestoreProgress) { p.RollForwardEndTime = time.Now() })
	if err := b.forEachPartition(ctx, func(p *restoredPartition) error { return p.sealReplicas(ctx, &b.CutOptions) }); err != nil {
		return err
	}
	return compareChannels(b.partitions)
}

func (b *cutBuilder) describeCut(ctx context.Context) (*Cut, error) {
	cut := &Cut{ArchiveEnds: make([]ledger.End, len(b.partitions)), GatewaysWithScope: findGatewaysWithScope(b.partitions)}
	err := b.forEachPartition(ctx, func(p *restoredPartition) (err error) {
		cut.ArchiveEnds[p.Partition], err = p.readArchiveEnd(ctx, b.getRequiredArchive())
		return err
	})
	if err != nil {
		return nil, err
	}
	if cut.Gateways, err = readCurrentGateways(b.Manifest, b.listServingPartitions(), b.ArchiveKeyFile); err != nil {
		return nil, err
	}
	cut.RequestTimeout = findLongestRequestTimeout(cut.Gateways, b.Manifest.Cluster, b.listServingPartitions())
	if cut.Restore.HoldCauses, err = b.listHoldCauses(ctx, cut.Gateways); err != nil {
		return nil, err
	}
	if cut.Report, err = b.buildReport(ctx); err != nil {
		return nil, err
	}
	cut.Report.HoldCauses, cut.scratch = cut.Restore.HoldCauses, b.Scratch
	for _, p := range b.partitions {
		cut.LogUnixNanos = max(cut.LogUnixNanos, p.machine.GetStatus().LogUnixNanos, 1)
	}
	for _, described := range b.Manifest.Groups {
		cut.term = max(cut.term, described.End.Term)
	}
	for _, partition := range cut.Report.Partitions {
		cut.Restore.KeptEpochs = append(cut.Restore.KeptEpochs, partition.KeptEpochs)
		cut.term = max(cut.term, replica.GetFirstTerm(partition.newestEpoch))
	}
	return cut, nil
}
