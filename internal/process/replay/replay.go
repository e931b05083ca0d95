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

// Run replays partitions in parallel, each from its first entry to the end of the archive or to its first error.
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
			reports[index] = r.replayOnLoop(ctx, partition)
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
	lineage, err := options.Archive.ReadLineage(ctx, 0, 0)
	if err != nil {
		return nil, err
	}
	partitions := make([]group.ID, lineage.Placement.PartitionCount)
	for index := range partitions {
		partitions[index] = group.ID(index)
	}
	return partitions, nil
}

// replayOnLoop runs the replay as one task of the loop that owns the partition's state.
func (r *replayer) replayOnLoop(ctx context.Context, partition group.ID) Report {
	stateLoop, done := r.runtime.NewLoop(fmt.Sprintf("replay-%d", partition)), make(chan Report)
	stateLoop.Post(func() {
		_, state := r.store.OpenGroup(partition, stateLoop, stateLoop)
		report := Report{Partition: partition, Versions: map[execution.CodeHash]VersionUse{}}
		report.Err = r.replayPartition(ctx, state, &report)
		state.Wipe(nil)
		done <- report
	})
	return <-done
}

func (r *replayer) replayPartition(ctx context.Context, state *storage.State, report *Report) error {
	lineage, err := r.Archive.ReadLineage(ctx, report.Partition, r.EpochID)
	if err == nil {
		err = lineage.CheckEpoch(r.RequiredEnds[report.Partition])
	}
	if err != nil {
		return err
	}
	machine, err := core.Open(core.Config{Partition: report.Partition, Placement: &lineage.Placement, Store: state, Loader: r.Loader}, 0)
	if err == nil && r.Candidate != nil {
		err = machine.GetRunner().SetCandidate(r.Candidate, func(comparison *runner.Comparison) { r.recordComparison(report, comparison) })
	}
	if err != nil {
		return err
	}
	checkpoints := &checkpointChecker{machine: machine}
	report.HasRecordedEnd = lineage.LastIndex > 0
	for entry, err := range r.Archive.ReadEntries(ctx, report.Partition, lineage.Epochs[len(lineage.Epochs)-1].Id, ledger.Position{}) {
		if err == nil {
			_, err = Apply(machine, entry)
		}
		if err == nil {
			err = checkpoints.compareRoot(entry.Index)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		state.FinishEntry(storage.Position{Index: entry.Index})
		report.countVersions(machine.GetModules(), entry.Leaves)
		report.CheckpointTreeSize = checkpoints.matchedTreeSize
		report.Epoch, report.LogIndex = machine.GetLineage().GetEpoch(), entry.Index
		report.TreeSize, report.AuditRoot = entry.TreeSize, machine.GetTree().GetRoot()
	}
	if requiredIndex := max(r.RequiredEnds[report.Partition].Index, 1); report.LogIndex < requiredIndex {
		return fmt.Errorf("%w: it ends at log index %d, expected at least %d",
			ledger.ErrGap, report.LogIndex, requiredIndex)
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
	report.SignedTreeSize, err = checkpoints.verifySignatures(r.TrustRoot, report.Partition, foundingMemberships)
	return err
}
