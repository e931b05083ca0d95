package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// restoredReplica is one group on one worker.
type restoredReplica struct {
	id          group.ID
	target      *Target
	workerIndex int
	// snapshot is set once the replica is loaded.
	snapshot *backuppb.LoadedSnapshot
	// commitIndex is that of the last AdvanceStep, and hasMore its answer. isScheduled is set from the queue to that answer.
	commitIndex          uint64
	hasMore, isScheduled bool
}

func (r *restoredReplica) runStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	request.Group = uint32(r.id)
	response, err := r.target.runStep(ctx, request)
	return response, describeGroupError(r.id, err)
}

func (r *restoredReplica) loadSnapshot(ctx context.Context, meter *RestoreMeter) error {
	for loadedByteCount := uint64(0); r.snapshot == nil; {
		response, err := r.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Load{Load: &backuppb.LoadStep{}}})
		if err != nil {
			return err
		}
		meter.update(func(p *RestoreProgress) { p.LoadedByteCount += response.LoadedByteCount - loadedByteCount })
		r.snapshot, loadedByteCount = response.Snapshot, response.LoadedByteCount
	}
	return nil
}

// restoredPartition is used by one goroutine at a time.
type restoredPartition struct {
	History
	manifest *backuppb.GroupManifest
	// replicas begins with the one that traces the entries, and answers the reads.
	replicas   []*restoredReplica
	startTrace *backuppb.Trace
	// lineage is the archive's current history, or nil if it has none.
	lineage *ledger.Lineage

	// The remaining fields describe the cut.
	machine *core.Machine
	modules stagedModules
	// next is the entry after the cut, or nil. readEntry continues after it.
	next        *HistoryEntry
	readEntry   func() (*HistoryEntry, error, bool)
	stopReading func()
	// isArchiveUnreadable may be true only if the archived entries are excluded.
	isArchiveUnreadable bool
}

// openHistory selects the entries that follow the snapshot, and tells the replicas.
func (p *restoredPartition) openHistory(ctx context.Context, options *CutOptions) (err error) {
	if logTime := convertTime(p.replicas[0].snapshot.LogUnixNanos); !options.Until.IsZero() && options.Until.Before(logTime) {
		return describeGroupError(p.Partition, fmt.Errorf("until is %s, expected a time after its snapshot at %s, or an earlier backup",
			options.Until.Format(time.RFC3339Nano), logTime.Format(time.RFC3339Nano)))
	}
	err = p.LoadRecorded(ctx, options.Store, options.Manifest)
	if err == nil && options.Archive != nil {
		err = p.selectLineage(ctx, options)
	}
	if err != nil {
		return describeGroupError(p.Partition, err)
	}
	for index, replica := range p.replicas {
		response, err := replica.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Open{Open: p.History.History}})
		if err != nil {
			return err
		}
		if index == 0 {
			p.startTrace = response.Trace
		}
	}
	return nil
}

// sealReplicas requires that all replicas have the same position and rows, and opens the partition there. Reads end with ctx.
func (p *restoredPartition) sealReplicas(ctx context.Context, options *CutOptions) error {
	var sealed *backuppb.SealedPartition
	for _, replica := range p.replicas {
		response, err := replica.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Seal{Seal: &backuppb.SealStep{}}})
		if err != nil {
			return err
		}
		if sealed == nil {
			sealed = response.Sealed
		}
		if actual, expected := describeSealed(response.Sealed), describeSealed(sealed); actual != expected {
			return describeGroupError(p.Partition, fmt.Errorf("the replica on %s has %s, expected %s as on %s; "+
				"delete both data directories, and repeat the restore", replica.target.Name, actual, expected, p.replicas[0].target.Name))
		}
	}
	machine, err := core.Open(core.Config{
		Partition: p.Partition, Placement: &options.Manifest.Cluster.Placement, Store: &workerStore{ctx: ctx, replica: p.replicas[0]}, Loader: options.Loader,
	}, sealed.Position.Index)
	if err != nil {
		return err
	}
	p.machine, p.modules = machine, stagedModules{machine.GetModules(), sealed.Stagings}
	if sealed.IsAtEnd {
		return nil
	}
	after := ledger.Position{Index: sealed.Position.Index, TreeSize: sealed.Position.TreeSize}
	p.readEntry, p.stopReading = iter.Pull2(p.ListEntries(ctx, options.Archive, after))
	if p.next, err, _ = p.readEntry(); p.ExcludesArchive && errors.Is(err, ErrArchive) {
		p.isArchiveUnreadable, err = true, nil
	}
	return describeGroupError(p.Partition, err)
}

func describeSealed(sealed *backuppb.SealedPartition) string {
	return fmt.Sprintf("index %d, root %x and row hash %016x", sealed.GetPosition().GetIndex(), sealed.GetPosition().GetAuditRoot(), sealed.GetRowHash())
}

// compareChannels requires that both ends of every channel agree.
func compareChannels(partitions []*restoredPartition) error {
	for _, p := range partitions {
		for _, peer := range partitions {
			if peer == p || !peer.machine.GetChannels().IsMismatch(p.machine.BuildChannelBatch(peer.Partition, 0, 0, 0)) {
				continue
			}
			if err := checkMachines(partitions); err != nil {
				return err
			}
			return fmt.Errorf("%w: partitions %d and %d disagree about their channel", ErrNoConsistentCut, p.Partition, peer.Partition)
		}
	}
	return nil
}

// checkMachines returns the first failed read. After one, nothing that was derived from a machine may be used.
func checkMachines(partitions []*restoredPartition) error {
	for _, p := range partitions {
		if err := p.machine.Err(); err != nil {
			return err
		}
	}
	return nil
}

// readArchiveEnd returns how far the restored partition counts as archived. An
// archive that is not nil must reach as far, or it is truncated or an old copy.
func (p *restoredPartition) readArchiveEnd(ctx context.Context, archive Archive) (ledger.End, error) {
	end, err := ledger.ReadEnd(p.Partition, p.machine)
	if err != nil {
		return end, describeGroupError(p.Partition, errors.Join(p.machine.Err(), err))
	}
	if archive != nil && end.Index > 0 {
		if err := archive.CheckEnd(ctx, end); err != nil {
			return end, fmt.Errorf("%w: %w", ErrArchive, err)
		}
	}
	return end, nil
}

func describeGroupError(id group.ID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", formatGroup(id), err)
}
