package replica

// This file receives snapshots. The old state and log stay intact until the last
// chunk has arrived. The RawNode never sees a MsgSnap: it is replaced by one that
// starts at the snapshot, which also works when the snapshot predates this Raft ID.

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/storage"
)

var (
	stepBeginDownload   = probe.NewStep("replica.begin_download")
	stepAbortDownload   = probe.NewStep("replica.abort_download")
	stepInstallSnapshot = probe.NewStep("replica.install_snapshot")
)

// download is the receipt of one snapshot.
type download struct {
	term, transferID uint64
	configuration    *replicapb.Configuration
	// install belongs to the snapshot loop. It is nil once the apply loop has taken it over.
	install *storage.Install
	// acceptedCount chunks were posted to the snapshot loop, which has written receivedCount of them.
	acceptedCount, receivedCount uint64
	// isWritten is true once the last chunk is among those.
	isWritten   bool
	silentTicks int
}

func (d *download) matchesChunk(chunk *replicapb.SnapshotChunk) bool {
	return d != nil && d.term == chunk.Term && d.transferID == chunk.TransferId
}

func (r *Replica) abortDownload(m *member) {
	if m.download != nil && m.download.install != nil {
		stepAbortDownload.Record()
		r.config.SnapshotLoop.Post(m.download.install.Abort)
	}
	m.download = nil
}

func (r *Replica) tickDownload(m *member) {
	if d := m.download; d != nil {
		if d.silentTicks++; d.silentTicks > transferTimeoutTicks || d.term != m.term {
			r.abortDownload(m)
		}
	}
}

func (r *Replica) handleSnapshotChunk(m *member, from uint64, chunk *replicapb.SnapshotChunk) {
	ack := &replicapb.SnapshotAck{Term: chunk.Term, TransferId: chunk.TransferId, ProbeId: chunk.ProbeId}
	// The checks below read the log, so it must hold all that the RawNode has accepted.
	r.drainReady(m)
	switch {
	case r.member != m:
		return
	case m.node == nil:
		if !m.download.matchesChunk(chunk) {
			return
		}
		ack.ReceivedCount = m.download.receivedCount
	case chunk.Term != m.term:
		// The sender is deposed, or its heartbeat has yet to arrive and it will probe again.
		return
	case !r.verifyPrefix(m, chunk.SnapshotIndex, chunk.SnapshotTerm):
		return
	case chunk.SnapshotIndex <= m.commitIndex || r.hasEntry(chunk.SnapshotIndex, chunk.SnapshotTerm):
		// Installing would drop later entries that this replica may have acknowledged.
		if m.download.matchesChunk(chunk) {
			r.abortDownload(m)
		}
		ack.Finished = true
	default:
		ack.Failed = !r.storeChunk(m, from, chunk)
		if d := m.download; !ack.Failed {
			// A probe that overtakes the writes must not make the sender repeat their chunks.
			if ack.ReceivedCount = d.receivedCount; d.acceptedCount > d.receivedCount {
				ack.ProbeId = 0
			}
		}
	}
	r.send(from, network.LaneUrgent, &replicapb.Envelope{SnapshotAck: ack})
}

// storeChunk returns false if chunk's transfer cannot continue.
func (r *Replica) storeChunk(m *member, from uint64, chunk *replicapb.SnapshotChunk) bool {
	if d := m.download; !d.matchesChunk(chunk) {
		isStale := d != nil && d.term == chunk.Term && d.transferID > chunk.TransferId
		if isStale || chunk.Configuration == nil {
			return false
		}
		r.abortDownload(m)
		stepBeginDownload.Record()
		m.download = &download{term: chunk.Term, transferID: chunk.TransferId, configuration: chunk.Configuration, install: r.config.State.BeginInstall()}
	}
	d := m.download
	d.silentTicks = 0
	switch {
	case d.isWritten:
		r.installSnapshot(m, from, storage.Position{Index: chunk.SnapshotIndex, Term: chunk.SnapshotTerm})
	case chunk.Sequence == d.acceptedCount+1:
		d.acceptedCount++
		install := d.install
		r.config.SnapshotLoop.Post(func() {
			err := writeChunk(install, chunk)
			r.post(func() {
				if r.member == m && m.download == d {
					r.finishChunk(m, from, chunk, err)
				}
			})
		})
	}
	return true
}

// writeChunk runs on the snapshot loop.
func writeChunk(install *storage.Install, chunk *replicapb.SnapshotChunk) error {
	if chunk.Sequence == 1 {
		install.ExpectKeys(int(chunk.EstimatedKeyCount))
	}
	err := install.WriteChunk(chunk.Data)
	if err == nil && chunk.IsLast && install.GetDigest() != chunk.StateDigest {
		return fmt.Errorf("the rows have digest %016x, expected %016x", install.GetDigest(), chunk.StateDigest)
	}
	return err
}

// finishChunk follows the write of chunk. The log may have changed meanwhile, so it repeats the checks of chunk's arrival.
func (r *Replica) finishChunk(m *member, from uint64, chunk *replicapb.SnapshotChunk, writeErr error) {
	if writeErr != nil {
		r.logger.Warn("snapshot transfer failed", "index", chunk.SnapshotIndex, "error", writeErr)
		r.abortDownload(m)
		r.send(from, network.LaneUrgent, &replicapb.Envelope{SnapshotAck: &replicapb.SnapshotAck{Term: chunk.Term, TransferId: chunk.TransferId, Failed: true}})
		return
	}
	m.download.receivedCount, m.download.isWritten = chunk.Sequence, chunk.IsLast
	r.handleSnapshotChunk(m, from, chunk)
}

func (r *Replica) installSnapshot(m *member, from uint64, position storage.Position) {
	stepInstallSnapshot.Record()
	d := m.download
	install := d.install
	d.install = nil
	r.suspendNode()
	r.recovery.LearnConfiguration(d.configuration)
	r.replaceState(position, func(done func()) { r.config.State.FinishInstall(install, position, done) }, func() {
		r.logger.Info("installed snapshot", "index", position.Index)
		if r.member != m {
			return
		}
		m.download, m.isPrefixVerified = nil, true
		if d.configuration.Index > m.configuration.Index {
			m.setConfiguration(d.configuration)
		}
		if !membership.HasRaftID(m.configuration, r.recovery.GetRaftID()) {
			r.recovery.LeaveObsoleteEpoch()
			return
		}
		r.startNode()
		r.send(from, network.LaneUrgent, &replicapb.Envelope{SnapshotAck: &replicapb.SnapshotAck{Term: d.term, TransferId: d.transferID, Finished: true}})
		// This is what Raft itself answers to a MsgSnap; the leader resumes replication at once.
		r.sendRaftMessages(m, []*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), To: &from, Term: &d.term, Index: &position.Index}})
	})
}
