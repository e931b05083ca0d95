package worker

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// A ReadStep returns at most maxReadRowCount rows, and ends with the one that exceeds maxReadBytes.
const (
	maxReadRowCount = 256
	maxReadBytes    = 1 << 20
)

var stepResumeGroup = probe.NewStep("backup.resume_group")

// replica is one group in one attempt. A partition is loaded, rolled forward and sealed; the control group is installed.
type replica struct {
	mutex sync.Mutex
	id    group.ID
	state *storage.State
	// loader is set while the group is being loaded, and record afterwards.
	loader *backup.GroupLoader
	record *backuppb.WorkerRecord
	// replay is set from the History until the seal.
	replay   *replay
	install  *storage.Install
	isSealed bool
}

func (r *replica) runStep(a *attempt, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isPartition := r.id != group.ControlID
	switch {
	case request.GetLoad() != nil && isPartition && r.record == nil:
		return r.loadPart(a)
	case request.GetOpen() != nil && r.record != nil && r.replay == nil && !r.isSealed:
		var err error
		if r.replay, err = openReplay(a, r.id, r.state, r.record, request.GetOpen()); err != nil {
			return nil, err
		}
		return &backuppb.WorkerResponse{Trace: r.replay.traceStart()}, nil
	case request.GetAdvance() != nil && r.replay != nil:
		return r.replay.advance(request.GetAdvance())
	case request.GetSeal() != nil && r.replay != nil:
		sealed := r.replay.describeCommitted()
		r.releaseResources()
		var err error
		sealed.RowHash, err = r.state.GetHash()
		r.isSealed = err == nil
		return &backuppb.WorkerResponse{Sealed: sealed}, err
	case request.GetRead() != nil && r.isSealed:
		return r.readRows(request.GetRead()), nil
	case request.GetInstall() != nil && !isPartition && !r.isSealed:
		return &backuppb.WorkerResponse{}, r.installChunk(request.GetInstall())
	}
	return nil, fmt.Errorf("step %T of group %d is out of order", request.Step, r.id)
}

func (r *replica) releaseResources() {
	if r.loader != nil {
		r.loader.Close()
	}
	if r.replay != nil {
		r.replay.stopReading()
		r.state.GetOverlay().RollBack()
	}
	if r.install != nil {
		r.install.Abort()
	}
	r.loader, r.replay, r.install = nil, nil, nil
}

// loadPart keeps what an earlier attempt has loaded.
func (r *replica) loadPart(a *attempt) (*backuppb.WorkerResponse, error) {
	if r.loader == nil {
		record := &backuppb.WorkerRecord{}
		encoded, err := a.Store.GetNodeValue(getRecordName(r.id))
		switch err = errors.Join(err, record.UnmarshalVT(encoded)); {
		case err != nil:
			return nil, err
		case bytes.Equal(record.PlanId, a.planID):
			stepResumeGroup.Record()
			r.record = record
			return &backuppb.WorkerResponse{LoadedByteCount: a.chain.CountBytes(r.id), Snapshot: record.Snapshot}, nil
		case len(encoded) > 0:
			return nil, errors.New("the store belongs to a restore with another cut")
		case a.manifest.GetGroup(r.id) == nil:
			start := a.manifest.GetStart(r.id).Snapshot
			r.state.FinishEntry(storage.Position{Index: start.Index, Term: start.Term})
			err = r.recordLoad(a)
			return &backuppb.WorkerResponse{Snapshot: r.record.GetSnapshot()}, err
		}
		r.loader = backup.NewGroupLoader(a.Backups, a.chain, r.id, r.state)
	}
	isComplete, err := r.loader.LoadPart(a.ctx)
	response := &backuppb.WorkerResponse{LoadedByteCount: r.loader.LoadedByteCount}
	if err == nil && isComplete {
		r.releaseResources()
		err = r.recordLoad(a)
		response.Snapshot = r.record.GetSnapshot()
	}
	return response, err
}

// recordLoad checks the snapshot's audit root. The record becomes durable after the rows.
func (r *replica) recordLoad(a *attempt) error {
	machine, err := a.openMachine(r.id, r.state, r.state.GetApplied().Index)
	if err != nil {
		return err
	}
	if described := a.manifest.GetGroup(r.id); described != nil {
		if err := checkRoot(machine, described.Snapshot); err != nil {
			return err
		}
	}
	status := machine.GetStatus()
	snapshot := &backuppb.LoadedSnapshot{Epoch: status.Epoch, ArchivedIndex: status.ArchivedIndex, LogUnixNanos: status.LogUnixNanos}
	if epochs := machine.GetLineage().ListEpochs(); len(epochs) > 0 {
		snapshot.FirstEpoch = epochs[0].Id
	}
	r.state.Flush(nil)
	if err := a.Store.FlushOffline(); err != nil {
		return err
	}
	r.record = &backuppb.WorkerRecord{PlanId: a.planID, Snapshot: snapshot, EpochStarts: []*backuppb.TracedEntry{
		{Index: status.AppliedIndex, Epoch: status.Epoch, Channels: a.describeAllChannels(machine)},
	}}
	return writeRecord(a.Store, r.id, r.record)
}

func (a *attempt) openMachine(id group.ID, store kv.Store, appliedIndex uint64) (*core.Machine, error) {
	return core.Open(core.Config{Partition: id, Placement: &a.manifest.Cluster.Placement, Store: store, Loader: a.Loader}, appliedIndex)
}

func checkRoot(machine *core.Machine, expected *backuppb.Position) error {
	if tree := machine.GetTree(); tree.GetSize() != expected.TreeSize || !bytes.Equal(tree.GetRoot(), expected.AuditRoot) {
		return fmt.Errorf("the audit root at index %d is %x with %d leaves, expected %x with %d",
			expected.Index, tree.GetRoot(), tree.GetSize(), expected.AuditRoot, expected.TreeSize)
	}
	return nil
}

func (r *replica) readRows(step *backuppb.ReadStep) *backuppb.WorkerResponse {
	response := &backuppb.WorkerResponse{}
	if len(step.End) == 0 {
		if value := r.state.Get(step.Start); value != nil {
			response.Values = [][]byte{value}
		}
		return response
	}
	byteCount := 0
	r.state.Scan(step.Start, step.End, func(key, value []byte) bool {
		if response.HasMore = len(response.Keys) == maxReadRowCount || byteCount > maxReadBytes; !response.HasMore {
			response.Keys, response.Values = append(response.Keys, bytes.Clone(key)), append(response.Values, bytes.Clone(value))
			byteCount += len(key) + len(value)
		}
		return !response.HasMore
	})
	return response
}

func (r *replica) installChunk(step *backuppb.InstallStep) error {
	if r.install == nil {
		r.install = r.state.BeginInstall()
	}
	if err := r.install.WriteChunk(step.StateChunk); err != nil || !r.install.IsComplete() {
		return err
	}
	r.state.FinishInstall(r.install, storage.Position{Index: step.Index}, nil)
	r.install, r.isSealed = nil, true
	return nil
}
