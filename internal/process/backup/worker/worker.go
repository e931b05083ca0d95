// Package worker is a restore on one store: it loads the replicas that the store will hold, and rolls them forward.
//
// A worker decides nothing. It commits an entry only once backup.BuildCut has said that the cut includes it, so
// whatever an interruption leaves on disk is inside the cut, and the next attempt of the same plan continues from there.
package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// maxLoadConcurrency bounds the memory of loads, each of which has four parts in flight.
const maxLoadConcurrency = 8

// Config holds the dependencies of a Worker.
type Config struct {
	// Store runs no replica.
	Store   *storage.Store
	Backups backup.ObjectStore
	// Archive is nil to load a backup alone.
	Archive backup.EntryReader
	Loader  execution.Loader
	// LoadConcurrency is the number of groups that are loaded at a time, up to maxLoadConcurrency.
	LoadConcurrency int
	// MaxUncommittedEntries bounds each partition's execution ahead of the cut; 0 selects the default.
	MaxUncommittedEntries int
}

// Worker implements backup.Worker. Steps for different groups may run at the same time.
type Worker struct {
	config Config
	// mutex is held exclusively by the steps that concern all groups.
	mutex sync.RWMutex
	// attempt is nil before a BeginStep, and after a FinishStep.
	attempt *attempt
}

// attempt lasts from one BeginStep to the next. It is immutable.
type attempt struct {
	Config
	// ctx ends the reads that go on between two steps.
	ctx      context.Context
	cancel   context.CancelFunc
	chain    backup.Chain
	manifest *backup.Manifest
	planID   []byte
	// partitionCount includes the partitions that the backup lacks.
	partitionCount int
	// replicas is in the order of the request.
	replicas    []*replica
	replicaByID map[group.ID]*replica
}

// New returns a Worker, which the caller must close before the store.
func New(config Config) *Worker { return &Worker{config: config} }

// RunStep implements backup.Worker. After an error, only a BeginStep may follow.
func (w *Worker) RunStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	switch step := request.Step.(type) {
	case *backuppb.WorkerRequest_Begin:
		return &backuppb.WorkerResponse{LoadConcurrency: uint32(min(w.config.LoadConcurrency, maxLoadConcurrency))}, w.beginAttempt(ctx, step.Begin)
	case *backuppb.WorkerRequest_Finish:
		return &backuppb.WorkerResponse{}, w.finishAttempt(step.Finish.Term)
	}
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if w.attempt == nil || w.attempt.replicaByID[group.ID(request.Group)] == nil {
		return nil, fmt.Errorf("no restore of group %d has begun on this store", request.Group)
	}
	// A caller that gives up ends the attempt, which unblocks the step.
	defer context.AfterFunc(ctx, w.attempt.cancel)()
	response, err := w.attempt.replicaByID[group.ID(request.Group)].runStep(w.attempt, request)
	w.attempt.evictIdleRows()
	return response, errors.Join(err, w.config.Store.Err())
}

// evictIdleRows skips the replicas that are in a step, which evict their own rows.
func (a *attempt) evictIdleRows() {
	for _, idle := range a.replicas {
		if !a.Store.IsRowBudgetExceeded() {
			return
		}
		if idle.mutex.TryLock() {
			idle.state.EvictRowsOffline()
			idle.mutex.Unlock()
		}
	}
}

func (w *Worker) beginAttempt(ctx context.Context, step *backuppb.BeginStep) error {
	w.Close()
	manifest, err := backup.ParseManifest(step.Manifest)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	if len(step.PlanId) == 0 {
		return errors.New("plan_id is empty")
	}
	begun := &attempt{Config: w.config, manifest: manifest, planID: bytes.Clone(step.PlanId), replicaByID: map[group.ID]*replica{}}
	begun.partitionCount = max(int(step.PartitionCount), manifest.CountPartitions())
	if begun.chain, err = backup.ReadChain(ctx, w.config.Backups, manifest); err != nil {
		return err
	}
	// A restored cluster has the newest protocol, so its dedup records go to segment files at once.
	if err := w.config.Store.UpgradeFormatOffline(); err != nil {
		return err
	}
	for _, number := range step.Groups {
		id := group.ID(number)
		if number != uint32(group.ControlID) && int(number) >= begun.partitionCount {
			return fmt.Errorf("group is %d, expected the control group or one of %d partitions", number, begun.partitionCount)
		}
		added := &replica{id: id, state: w.config.Store.OpenOfflineState(id)}
		begun.replicas, begun.replicaByID[id] = append(begun.replicas, added), added
	}
	begun.ctx, begun.cancel = context.WithCancel(context.Background())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.attempt = begun
	return nil
}

// finishAttempt gives every group term, so that its next epoch is greater than all that the restore has read.
func (w *Worker) finishAttempt(term uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.attempt == nil {
		return errors.New("no restore has begun on this store")
	}
	for _, finished := range w.attempt.replicas {
		if !finished.isSealed {
			return fmt.Errorf("group %d has not reached the cut", finished.id)
		}
		finished.state.FinishEntry(storage.Position{Index: finished.state.GetApplied().Index, Term: term})
		finished.state.Flush(nil)
	}
	w.endAttempt()
	return w.config.Store.FlushOffline()
}

// Close ends the current attempt. It keeps the loaded groups and the committed entries.
func (w *Worker) Close() {
	w.mutex.RLock()
	if w.attempt != nil {
		w.attempt.cancel()
	}
	w.mutex.RUnlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endAttempt()
}

func (w *Worker) endAttempt() {
	if w.attempt == nil {
		return
	}
	w.attempt.cancel()
	for _, ended := range w.attempt.replicas {
		ended.releaseResources()
	}
	w.attempt = nil
}

func getRecordName(id group.ID) string { return fmt.Sprintf("restore/%d", id) }

// writeRecord returns once record is durable.
func writeRecord(store *storage.Store, id group.ID, record *backuppb.WorkerRecord) error {
	store.SetNodeValue(getRecordName(id), wire.Marshal(record), nil)
	return store.FlushOffline()
}
