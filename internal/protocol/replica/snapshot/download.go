package snapshot

// This file receives snapshots. The old state and log stay intact until the last
// chunk has arrived. The RawNode never sees a MsgSnap: it is replaced by one that
// starts at the snapshot, which also works when the snapshot predates this Raft ID.

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var (
	stepBeginDownload   = probe.NewStep("replica.begin_download")
	stepAbortDownload   = probe.NewStep("replica.abort_download")
	stepInstallSnapshot = probe.NewStep("replica.install_snapshot")
)

// Need is a follower's verdict on a snapshot.
type Need int

const (
	// NeedUnknown leaves a chunk unanswered.
	NeedUnknown Need = iota
	// NeedDeferred means that the state is being replaced, possibly by this snapshot.
	NeedDeferred
	// NeedNone means that the log already holds the snapshot's position.
	NeedNone
	// NeedSnapshot means that the follower must install the snapshot.
	NeedSnapshot
)

// Completed is a snapshot whose chunks have all been written.
type Completed struct {
	Install  *storage.Install
	Position storage.Position
	// Configuration is at least as recent as Position.
	Configuration *replicapb.Configuration
	// SenderID is the leader of Term.
	SenderID, Term uint64
}

// Follower is the member that owns a Receiver.
type Follower interface {
	// GetNeed judges the snapshot at position, which the leader of term sends. hasBegun means that it is being received.
	GetNeed(term uint64, position storage.Position, hasBegun bool) Need
	// InstallSnapshot calls acknowledge once Raft runs on the new state, or else ends the membership.
	InstallSnapshot(completed Completed, acknowledge func())
}

// Receiver holds the download of one member, which must call Abort when it ends.
type Receiver struct {
	config   *Config
	follower Follower
	download *download
	// suspendingCount counts the installs that the snapshot loop has yet to suspend.
	suspendingCount int
}

// NewReceiver returns a Receiver without a download.
func NewReceiver(config *Config, follower Follower) *Receiver {
	return &Receiver{config: config, follower: follower}
}

// GetProgress returns the ID of the current transfer and the number of chunks written, or zeros.
func (r *Receiver) GetProgress() (transferID, receivedCount uint64) {
	if r.download == nil {
		return 0, 0
	}
	return r.download.transferID, r.download.receivedCount
}

// download is the receipt of one snapshot.
type download struct {
	term, transferID uint64
	// index is the snapshot's position.
	index         uint64
	configuration *replicapb.Configuration
	// install belongs to the snapshot loop. It is nil once the apply loop has taken it over.
	install *storage.Install
	// acceptedCount chunks were posted to the snapshot loop, which has written receivedCount of them.
	acceptedCount, receivedCount uint64
	receivedBytes                uint64
	// isWritten is true once the last chunk is among those.
	isWritten bool
	silence   silenceTimer
}

func (d *download) matchesChunk(chunk *replicapb.SnapshotChunk) bool {
	return d != nil && d.term == chunk.Term && d.transferID == chunk.TransferId
}

// Abort ends the download, if there is one. Its rows stay for a transfer that resumes it.
func (r *Receiver) Abort() {
	if d := r.download; d != nil && d.install != nil {
		stepAbortDownload.Record()
		r.suspendingCount++
		r.config.SnapshotLoop.Post(func() {
			r.config.State.SuspendInstall(d.install)
			r.config.Host.Post(func() { r.suspendingCount-- })
		})
	}
	r.download = nil
}

// Tick abandons a download that is silent, and discards the rows of one that the state has overtaken.
func (r *Receiver) Tick() {
	if index := r.config.State.GetResumePoint().Position.Index; index != 0 && index <= r.config.State.GetDurableIndex() {
		r.config.State.DiscardSuspendedInstall()
	}
	if d := r.download; d != nil && d.silence.tickAndCheckExpiry() {
		r.Abort()
	}
}

// HandleChunk takes a chunk or a probe from the Raft ID from.
func (r *Receiver) HandleChunk(from uint64, chunk *replicapb.SnapshotChunk) {
	ack := &replicapb.SnapshotAck{Term: chunk.Term, TransferId: chunk.TransferId, ProbeId: chunk.ProbeId}
	switch r.follower.GetNeed(chunk.Term, getPosition(chunk), r.download.matchesChunk(chunk)) {
	case NeedUnknown:
		return
	case NeedDeferred:
		if !r.download.matchesChunk(chunk) {
			return
		}
		ack.ReceivedCount = r.download.receivedCount
	case NeedNone:
		if r.download.matchesChunk(chunk) {
			r.Abort()
		}
		if chunk.ResumePoint != nil {
			r.config.State.DiscardSuspendedInstall()
		}
		ack.Finished = true
	case NeedSnapshot:
		if r.isNewTransfer(chunk) && !r.beginDownload(from, chunk) {
			return
		}
		ack.Failed = !r.storeChunk(from, chunk)
		if d := r.download; !ack.Failed {
			// A probe that overtakes the writes must not make the sender repeat their chunks.
			if ack.ReceivedCount = d.receivedCount; d.acceptedCount > d.receivedCount {
				ack.ProbeId = 0
			}
		}
	}
	r.sendAck(from, ack)
}

func getPosition(chunk *replicapb.SnapshotChunk) storage.Position {
	return storage.Position{Index: chunk.SnapshotIndex, Term: chunk.SnapshotTerm}
}

func (r *Receiver) sendAck(to uint64, ack *replicapb.SnapshotAck) {
	r.config.sendToRaftID(to, network.LaneUrgent, &replicapb.Envelope{SnapshotAck: ack})
}

// isNewTransfer reports whether chunk is the probe of a later transfer than the current one.
func (r *Receiver) isNewTransfer(chunk *replicapb.SnapshotChunk) bool {
	d := r.download
	return chunk.Configuration != nil && (d == nil || d.term != chunk.Term || d.transferID < chunk.TransferId)
}

// beginDownload returns false if it has offered a ResumePoint instead, or if the sender's next probe must do.
func (r *Receiver) beginDownload(from uint64, chunk *replicapb.SnapshotChunk) bool {
	state := r.config.State
	if r.Abort(); chunk.AcceptsResumePoint && r.suspendingCount > 0 {
		return false
	}
	d := &download{term: chunk.Term, transferID: chunk.TransferId, configuration: chunk.Configuration, index: chunk.SnapshotIndex}
	if chunk.ResumePoint != nil {
		d.install, d.receivedBytes = state.ResumeInstall(decodeResumePoint(chunk.ResumePoint)), chunk.ResumePoint.ByteCount
	}
	switch point := state.GetResumePoint(); {
	case chunk.ResumePoint != nil:
	case !chunk.AcceptsResumePoint || point.Position.Index == 0:
		d.install = state.BeginResumableInstall(getPosition(chunk))
	default:
		r.sendAck(from, &replicapb.SnapshotAck{Term: chunk.Term, TransferId: chunk.TransferId, ResumePoint: encodeResumePoint(point)})
		return false
	}
	if d.install != nil {
		stepBeginDownload.Record()
		r.download = d
	}
	return true
}

// storeChunk returns false if chunk's transfer cannot continue.
func (r *Receiver) storeChunk(from uint64, chunk *replicapb.SnapshotChunk) bool {
	d := r.download
	if !d.matchesChunk(chunk) {
		return false
	}
	d.silence.observeContact()
	switch {
	case d.isWritten:
		r.installSnapshot(from, getPosition(chunk))
	case chunk.Sequence == d.acceptedCount+1:
		d.acceptedCount++
		install := d.install
		r.config.SnapshotLoop.Post(func() {
			err := writeChunk(install, chunk)
			r.config.Host.Post(func() {
				if r.download == d {
					r.finishChunk(from, chunk, err)
				}
			})
		})
	}
	return true
}

// writeChunk runs on the snapshot loop.
func writeChunk(install *storage.Install, chunk *replicapb.SnapshotChunk) error {
	err := install.WriteChunk(chunk.Data)
	if err == nil && chunk.IsLast && install.GetDigest() != chunk.StateDigest {
		err = fmt.Errorf("the rows have digest %016x, expected %016x", install.GetDigest(), chunk.StateDigest)
	}
	if err != nil {
		install.Abort() // It may have a part of chunk, so it must not be resumed.
	}
	return err
}

// finishChunk follows the write of chunk. The log may have changed meanwhile,
// so it repeats the checks of chunk's arrival.
func (r *Receiver) finishChunk(from uint64, chunk *replicapb.SnapshotChunk, writeErr error) {
	if writeErr != nil {
		r.config.Logger.Warn("snapshot transfer failed", "index", chunk.SnapshotIndex, "error", writeErr)
		r.Abort()
		r.sendAck(from, &replicapb.SnapshotAck{Term: chunk.Term, TransferId: chunk.TransferId, Failed: true})
		return
	}
	r.download.receivedCount, r.download.isWritten = chunk.Sequence, chunk.IsLast
	r.download.silence.observeProgress()
	r.download.receivedBytes += uint64(len(chunk.Data))
	r.HandleChunk(from, chunk)
}

func (r *Receiver) installSnapshot(from uint64, position storage.Position) {
	stepInstallSnapshot.Record()
	d := r.download
	completed := Completed{
		Install: d.install, Position: position, Configuration: d.configuration, SenderID: from, Term: d.term,
	}
	d.install = nil
	r.follower.InstallSnapshot(completed, func() {
		r.download = nil
		r.sendAck(from, &replicapb.SnapshotAck{Term: d.term, TransferId: d.transferID, Finished: true})
	})
}
