package export

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// maxRecordedBytes bounds the entries that one export records between its snapshot and its seal.
const maxRecordedBytes = 64 << 20

// Replica is the part of replica.Replica that a Recorder uses.
type Replica interface {
	GetStatus() group.Status
	ConfirmRead(done func(confirmed bool))
	CompareState(onPosition func(), done func(digest uint64, err error))
	CompareHash(baseIndex uint64, onPosition func(), done func(hash uint64, err error))
}

// RecorderConfig describes one replica.
type RecorderConfig struct {
	// Loop is the group's apply loop.
	Loop    loop.Loop
	State   *storage.State
	Replica Replica
	// GetPartitionStatus is nil for the control group. It returns nil if the partition has no usable state.
	GetPartitionStatus func() *wire.PartitionStatus
}

// Recorder is a replica.Observer that keeps the entries after an export's snapshot. It runs on the apply loop.
type Recorder struct {
	config     RecorderConfig
	recordings []*recording
}

// recording belongs to the apply loop.
type recording struct {
	start     *backuppb.Position
	entries   []*backuppb.Entry
	byteCount int
	err       error
	// end and onSealed are set once a seal waits for the replica to reach end.
	end      *backuppb.Position
	onSealed func([]*backuppb.Entry, error)
}

// NewRecorder returns a Recorder without recordings.
func NewRecorder(config RecorderConfig) *Recorder { return &Recorder{config: config} }

// ObserveRestore implements replica.Observer.
func (r *Recorder) ObserveRestore() {
	for _, active := range slices.Clone(r.recordings) {
		r.endRecording(active, errors.New("the replica's state was replaced"))
	}
}

// ObserveEntry implements replica.Observer.
func (r *Recorder) ObserveEntry(entry group.Entry) {
	if len(r.recordings) == 0 {
		return
	}
	position, err := r.describePosition(storage.Position{Index: entry.Index, Term: entry.Term})
	recorded := &backuppb.Entry{Position: position, Data: bytes.Clone(entry.Data)}
	if epoch := entry.Epoch; epoch != nil {
		recorded.Epoch = &backuppb.Epoch{Id: epoch.ID, UnixNanos: epoch.UnixNanos, Genesis: epoch.Genesis, Forced: epoch.Forced}
	}
	for _, active := range slices.Clone(r.recordings) {
		active.entries = append(active.entries, recorded)
		active.byteCount += recorded.SizeVT()
		switch {
		case err != nil:
			r.endRecording(active, err)
		case active.byteCount > maxRecordedBytes:
			r.endRecording(active, fmt.Errorf("the entries after the snapshot exceed %d bytes", maxRecordedBytes))
		default:
			r.finishSeal(active)
		}
	}
}

// describePosition requires that applied is the position of the application's state.
func (r *Recorder) describePosition(applied storage.Position) (*backuppb.Position, error) {
	position := &backuppb.Position{Index: applied.Index, Term: applied.Term}
	if !r.config.Replica.GetStatus().CaughtUp {
		return nil, errors.New("the replica has not caught up")
	}
	if r.config.GetPartitionStatus == nil {
		return position, nil
	}
	status := r.config.GetPartitionStatus()
	switch {
	case status == nil:
		return nil, errors.New("the replica has stopped")
	case status.HaltReason != "":
		return nil, errors.New(status.HaltReason)
	}
	position.TreeSize, position.AuditRoot = status.TreeSize, status.AuditRoot
	return position, nil
}

// beginRecording returns a snapshot that the caller must close.
func (r *Recorder) beginRecording(added *recording) (*storage.Snapshot, error) {
	var err error
	if added.start, err = r.describePosition(r.config.State.GetApplied()); err != nil {
		return nil, err
	}
	snapshot, err := r.config.State.NewSnapshot()
	if err == nil {
		r.recordings = append(r.recordings, added)
	}
	return snapshot, err
}

// endRecording reports err, or else the entries, to a seal that waits.
func (r *Recorder) endRecording(ended *recording, err error) {
	r.recordings = slices.DeleteFunc(r.recordings, func(active *recording) bool { return active == ended })
	entries, onSealed := ended.entries, ended.onSealed
	ended.entries, ended.onSealed, ended.err = nil, nil, err
	if onSealed != nil {
		onSealed(entries, err)
	}
}

func (r *Recorder) sealRecording(active *recording, end *backuppb.Position, onSealed func([]*backuppb.Entry, error)) {
	if active.err != nil {
		onSealed(nil, active.err)
		return
	}
	active.end, active.onSealed = end, onSealed
	r.finishSeal(active)
}

// finishSeal compares the replica with the leader, so that a diverged replica is never exported.
func (r *Recorder) finishSeal(active *recording) {
	if active.end == nil {
		return
	}
	if active.end.Index < active.start.Index {
		r.endRecording(active, fmt.Errorf("position has index %d, expected at least %d", active.end.Index, active.start.Index))
		return
	}
	entryCount := active.end.Index - active.start.Index
	if entryCount > uint64(len(active.entries)) {
		return
	}
	actual := active.start
	if active.entries = active.entries[:entryCount]; entryCount > 0 {
		actual = active.entries[entryCount-1].Position
	}
	var err error
	if !bytes.Equal(wire.Marshal(actual), wire.Marshal(active.end)) {
		err = fmt.Errorf("the replica's term or audit root at index %d differs from the leader's", actual.Index)
	}
	r.endRecording(active, err)
}

func (r *Recorder) getCommitPosition(done func(*backuppb.Position, error)) {
	r.config.Replica.ConfirmRead(func(confirmed bool) {
		if !confirmed {
			done(nil, errors.New("the replica does not lead"))
			return
		}
		done(r.describePosition(r.config.State.GetApplied()))
	})
}
