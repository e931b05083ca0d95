package sim

// Every restore is repeated on one store for each node, with interruptions, and must give the same cut.
// That has its own scheduler and random source, so it changes nothing of the simulation.

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/worker"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	maxInterruptionCount      = 4
	counterRestoreInterrupted = "fault.restore_interrupted"
)

var errInterrupted = errors.New("the restore was interrupted")

// restoredNode implements backup.Worker.
type restoredNode struct {
	*worker.Worker
	disk    *simdisk.Disk
	process *simloop.Process
	store   *storage.Store
	// beforeStep may interrupt the restore.
	beforeStep func(*backuppb.WorkerRequest) error
}

func (n *restoredNode) RunStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	if err := n.beforeStep(request); err != nil {
		return nil, err
	}
	response, err := n.Worker.RunStep(ctx, request.CloneVT())
	return response.CloneVT(), err
}

// nodeRestore is one restore on all nodes.
type nodeRestore struct {
	*simulation
	options   backup.CutOptions
	scheduler *simloop.Scheduler
	random    *rand.Rand
	nodes     []*restoredNode
	// The attempt ends before step number remainingStepCount of the type interruptedStep.
	interruptedStep    reflect.Type
	remainingStepCount int
}

func (r *nodeRestore) openStore(disk *simdisk.Disk) (*simloop.Process, *storage.Store) {
	process := r.scheduler.NewProcess()
	store, err := storage.Open(storage.Options{Disk: disk, Runtime: process, Limits: storage.GetSmallLimits()})
	r.require(err == nil, "open the store of a restore: %v", err)
	return process, store
}

// startWorker first cuts the power of a running node.
func (r *nodeRestore) startWorker(n *restoredNode) {
	if n.Worker != nil {
		n.process.Kill()
		n.disk.LosePower()
		survivor := n.disk.Clone()
		n.Close() // It only ends the readers.
		n.disk = survivor
	}
	n.process, n.store = r.openStore(n.disk)
	n.Worker = worker.New(worker.Config{
		Store: n.store, Backups: r.options.Store, Archive: r.options.Archive, Loader: r.module,
		LoadConcurrency: 1, MaxUncommittedEntries: drawElement(r.random, 1, 7, 50),
	})
}

func (r *nodeRestore) interruptStep(request *backuppb.WorkerRequest) error {
	if reflect.TypeOf(request.Step) != r.interruptedStep {
		return nil
	}
	if r.remainingStepCount--; r.remainingStepCount < 0 {
		return errInterrupted
	}
	return nil
}

func (r *nodeRestore) planInterruption() {
	request := drawElement(r.random,
		&backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Load{}}, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Open{}},
		&backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Advance{}}, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Advance{}},
		&backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Seal{}}, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Read{}},
		&backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Install{}}, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Finish{}})
	r.interruptedStep, r.remainingStepCount = reflect.TypeOf(request.Step), r.random.IntN(drawElement(r.random, 3, 10, 100))
}

func (r *nodeRestore) runAttempt() (*backup.Cut, error) {
	ctx := context.Background()
	cut, err := backup.BuildCut(ctx, r.options)
	for index := 0; err == nil && index < len(r.nodes); index++ {
		err = cut.FinishTarget(ctx, r.options.Targets[index], &backuppb.FinishStep{})
	}
	return cut, err
}

func (s *simulation) verifyRestoreOnNodes(prepared *preparedRestore) {
	r := &nodeRestore{simulation: s, options: prepared.options, scheduler: simloop.NewScheduler(0)}
	r.random = rand.New(rand.NewPCG(uint64(s.GetElapsed()), 0))
	_, r.options.Scratch = r.openStore(simdisk.New(r.scheduler))
	r.options.Targets = nil
	for _, m := range s.machines {
		added := &restoredNode{disk: simdisk.New(r.scheduler), beforeStep: r.interruptStep}
		r.startWorker(added)
		r.nodes = append(r.nodes, added)
		r.options.Targets = append(r.options.Targets, &backup.Target{Name: m.id.String(), Worker: added, Groups: prepared.layout.ListHostedGroups(m.id)})
	}
	for attemptCount := 0; ; attemptCount++ {
		if r.interruptedStep = nil; attemptCount < maxInterruptionCount {
			r.planInterruption()
		}
		cut, err := r.runAttempt()
		if !errors.Is(err, errInterrupted) {
			s.require(err == nil, "restore on the nodes: %v", err)
			r.compareCuts(cut, prepared)
			return
		}
		s.counts[counterRestoreInterrupted]++
		for _, n := range r.nodes {
			if r.random.IntN(2) == 0 {
				r.startWorker(n)
			}
		}
	}
}

func (r *nodeRestore) compareCuts(actual *backup.Cut, prepared *preparedRestore) {
	r.require(reflect.DeepEqual(actual.Report, prepared.cut.Report) && reflect.DeepEqual(actual.Gateways, prepared.cut.Gateways),
		"the restore on the nodes reports %+v, expected %+v", actual.Report, prepared.cut.Report)
	_, expectedStore := r.openStore(simdisk.New(r.scheduler))
	err := prepared.cut.Install(context.Background(), expectedStore, append(r.options.ListPartitions(), group.ControlID))
	r.require(err == nil, "copy the cut: %v", err)
	for index, n := range r.nodes {
		r.startWorker(n)
		for _, id := range r.options.Targets[index].Groups {
			actualPosition, actualDigest := r.hashState(n.store, id)
			expectedPosition, expectedDigest := r.hashState(expectedStore, id)
			r.require(actualPosition == expectedPosition && actualDigest == expectedDigest, "node %d has restored group %d to %+v with digest %x, expected %+v with %x",
				index+1, id, actualPosition, actualDigest, expectedPosition, expectedDigest)
		}
	}
}

func (r *nodeRestore) hashState(store *storage.Store, id group.ID) (storage.Position, uint64) {
	snapshot, err := store.OpenOfflineState(id).NewSnapshot()
	for isLast := false; !isLast && err == nil; {
		isLast, err = snapshot.SkipChunk(1 << 20)
	}
	r.require(err == nil, "read a restored group: %v", err)
	defer snapshot.Close()
	return snapshot.Position, snapshot.GetDigest()
}
