// Package replay executes an archived ledger again, and compares the outcome with the record.
// It sends nothing: the partitions' messages to each other and the gateways' answers are in their entries.
package replay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// Options is the argument of Run.
type Options struct {
	Archive *ledger.Archive
	Loader  execution.Loader
	// Partitions is empty for all.
	Partitions []group.ID
	// EpochID selects the history that ends with that epoch; 0 selects the newest.
	EpochID uint64
	// Backups, if not empty, replace the entries before them. Each partition begins at the first that suits it.
	Backups []Backup
	// Since and Until bound the period by the entries' stamps, unless they are zero. Earlier entries are
	// executed and compared too, but are neither counted nor given to Candidate.
	Since, Until time.Time
	// RequiredEnds has what the partitions are known to have archived.
	RequiredEnds map[group.ID]ledger.RequiredEnd
	// WorkDirectory receives a temporary directory for the state, which may exceed memory. Empty selects the system's.
	WorkDirectory string
	// TrustRoot, if set, must verify each partition's last checkpoint.
	TrustRoot *audit.TrustRoot
	// Candidate, if set, runs beside the recorded versions of its module. OnChange
	// then receives each run that it would change, one at a time.
	Candidate *wire.Artifact
	OnChange  func(*Change)
}

// Report describes the replay of one partition.
type Report struct {
	Partition group.ID
	// BackupName is empty if the replay has begun at the first entry.
	BackupName string
	// LeafCount counts the replayed leaves of the period.
	LeafCount uint64
	// The last entry that matched the archive, and the tree there.
	Epoch, LogIndex, TreeSize uint64
	AuditRoot                 []byte
	// CheckpointTreeSize is the size of the last checkpoint whose root matched, or 0.
	CheckpointTreeSize uint64
	// HasRecordedEnd is false for an archive that does not say how far it reaches, so that a lost end is not detected.
	HasRecordedEnd bool
	// SignedTreeSize is the size of the checkpoint that Options.TrustRoot has verified.
	SignedTreeSize uint64
	// Versions has each module version that a replayed run names, as the handler's own or as a callee.
	Versions map[execution.CodeHash]VersionUse
	// Err is a *Difference, or why the archive could not be read to its end, or nil.
	Err error
	// Counts of handler runs with a candidate: all, those with another outcome, and those without any.
	ComparedCount, ChangedCount, UndeterminedCount uint64
}

type replayer struct {
	Options
	runtime *systemloop.Runtime
	store   *storage.Store
	// candidateHash is the code hash of Candidate.
	candidateHash execution.CodeHash
	// changeMutex serializes OnChange.
	changeMutex sync.Mutex
}

// Run replays partitions in parallel, each to the end of the period or of the archive, or to its first error.
func Run(ctx context.Context, options Options) (reports []Report, err error) {
	if options.Partitions, err = listPartitions(ctx, options); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.WorkDirectory, "quorate-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	disk, err := osdisk.Open(directory, osdisk.Options{IsScratch: true})
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	r := &replayer{Options: options, runtime: systemloop.New()}
	if r.Candidate != nil {
		r.candidateHash = execution.ComputeCodeHash(r.Candidate)
		r.Loader = candidateLoader{r.Loader, r.candidateHash, r.Candidate}
	}
	if r.store, err = storage.Open(storage.Options{Disk: disk, Runtime: r.runtime}); err != nil {
		r.runtime.Stop()
		return nil, err
	}
	reports = make([]Report, len(r.Partitions))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, partition := range r.Partitions {
		workers.Go(func() error {
			reports[index] = r.replayInScratchState(ctx, partition)
			return nil
		})
	}
	err = workers.Wait()
	r.runtime.Stop()
	return reports, errors.Join(err, ctx.Err(), r.store.Close())
}

func listPartitions(ctx context.Context, options Options) ([]group.ID, error) {
	if len(options.Partitions) > 0 {
		return options.Partitions, nil
	}
	return options.Archive.ListBegunPartitions(ctx)
}

func (r *replayer) replayInScratchState(ctx context.Context, partition group.ID) Report {
	state, report := r.store.OpenOfflineState(partition), Report{Partition: partition, Versions: map[execution.CodeHash]VersionUse{}}
	report.Err = r.replayPartition(ctx, state, &report)
	state.Wipe(nil)
	return report
}

// partitionReplay is the state of one partition's replay.
type partitionReplay struct {
	*replayer
	state       *storage.State
	machine     *core.Machine
	checkpoints checkpointChecker
	report      *Report
	isInPeriod  bool
}

// recordProgress follows the start, and each entry.
func (p *partitionReplay) recordProgress() error {
	summary, report := p.machine.Summarize(), p.report
	if err := p.checkpoints.compareRoot(summary.Position.Index); err != nil {
		return err
	}
	report.CheckpointTreeSize = p.checkpoints.matchedTreeSize
	report.Epoch, report.LogIndex = summary.Position.Epoch, summary.Position.Index
	report.TreeSize, report.AuditRoot = summary.TreeSize, summary.AuditRoot
	return nil
}

// replayEntry applies nothing if entry is after the period.
func (p *partitionReplay) replayEntry(entry *ledger.Entry) (isAfterPeriod bool, err error) {
	var stamp time.Time
	if !p.Until.IsZero() || !p.isInPeriod {
		if stamp, err = readEntryTime(entry); err != nil || !p.Until.IsZero() && stamp.After(p.Until) {
			return true, err
		}
	}
	if !p.isInPeriod && !stamp.Before(p.Since) {
		if p.isInPeriod = true; p.Candidate != nil {
			err = p.machine.GetRunner().SetCandidate(p.Candidate, func(comparison *runner.Comparison) { p.recordComparison(p.report, comparison) })
		}
	}
	if err == nil {
		_, err = Apply(p.machine, entry)
	}
	if err == nil {
		err = p.recordProgress()
	}
	if err != nil {
		return false, err
	}
	p.state.FinishEntry(storage.Position{Index: entry.Index})
	if p.isInPeriod {
		p.report.countVersions(p.machine.GetModules(), entry.Leaves)
		p.report.LeafCount += uint64(len(entry.Leaves))
	}
	return false, nil
}

// replayEntries begins at the last entry that the machine counts as archived, so that a backup's tree is compared too.
func (p *partitionReplay) replayEntries(ctx context.Context, epochID uint64) error {
	partition := p.report.Partition
	end, err := ledger.ReadEnd(partition, p.machine)
	if err == nil && end.Index > 0 {
		err = p.Archive.CheckEnd(ctx, end)
	}
	if err == nil && p.report.BackupName != "" {
		err = p.recordProgress()
	}
	if err != nil {
		return err
	}
	reached, startIndex := end.Position, p.report.LogIndex
	for entry, err := range p.Archive.ReadEntries(ctx, partition, epochID, end.Position) {
		isAfterPeriod := false
		if err == nil && entry.Index <= startIndex {
			err = compareBackupRoot(p.machine, entry)
		} else if err == nil {
			isAfterPeriod, err = p.replayEntry(entry)
		}
		if err = errors.Join(err, ctx.Err()); err != nil || isAfterPeriod {
			return err
		}
		reached = ledger.Position{Index: entry.Index, TreeSize: entry.TreeSize}
	}
	if requiredIndex := max(p.RequiredEnds[partition].Index, 1); reached.Index < requiredIndex {
		return fmt.Errorf("%w: it ends at log index %d, expected at least %d", ledger.ErrGap, reached.Index, requiredIndex)
	} else if reached.TreeSize < p.report.TreeSize {
		return fmt.Errorf("%w: it ends at tree size %d, and backup %s at %d", ledger.ErrGap, reached.TreeSize, p.report.BackupName, p.report.TreeSize)
	}
	return nil
}

func (r *replayer) replayPartition(ctx context.Context, state *storage.State, report *Report) error {
	lineage, err := r.Archive.ReadLineage(ctx, report.Partition, r.EpochID)
	if err == nil {
		err = lineage.CheckEpoch(r.RequiredEnds[report.Partition])
	}
	if err != nil {
		return err
	}
	report.HasRecordedEnd = lineage.LastIndex > 0
	machine, err := r.openStart(ctx, state, lineage, report)
	if err != nil {
		return err
	}
	p := &partitionReplay{replayer: r, state: state, machine: machine, checkpoints: checkpointChecker{machine: machine}, report: report}
	if err := p.replayEntries(ctx, lineage.GetEpochID()); err != nil {
		return err
	}
	if r.TrustRoot == nil {
		return nil
	}
	// A restored cluster has new founders, and its predecessor may have signed the last checkpoint.
	var foundingMemberships []string
	for _, epoch := range lineage.Epochs {
		if ancestor, err := r.Archive.ReadLineage(ctx, report.Partition, epoch.Id); err == nil {
			foundingMemberships = append(foundingMemberships, ancestor.FoundingMembership)
		} else if !errors.Is(err, blobstore.ErrNotFound) {
			return err
		}
	}
	report.SignedTreeSize, err = p.checkpoints.verifySignatures(r.TrustRoot, report.Partition, foundingMemberships)
	return err
}
