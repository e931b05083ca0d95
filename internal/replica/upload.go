package replica

// This file sends snapshots. Chunks travel on the bulk lane within a window.
// When acknowledgements stop, the sender probes, and resends only once the reply
// shows that the earlier chunks were lost rather than queued.
//
// A replica that installs a snapshot inherits the sender's faults, and would then
// confirm them. So the last chunk waits until a comparison has confirmed the rows.

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/storage"
)

const (
	defaultSnapshotChunkBytes = 256 << 10
	// snapshotWindowChunks bounds the chunks that have not been acknowledged.
	snapshotWindowChunks = 8
	// transferTimeoutTicks is the silence after which either side abandons a transfer.
	transferTimeoutTicks = 100
	// comparisonWarningTicks is the period of the warning that a snapshot lacks its confirmation.
	comparisonWarningTicks = 100
	// maxRetainedEntries bounds the log that is kept from compaction for a snapshot's receiver.
	maxRetainedEntries = 1 << 20
)

var (
	stepSendSnapshot    = probe.NewStep("replica.send_snapshot")
	stepConfirmSnapshot = probe.NewStep("replica.confirm_snapshot")
)

// upload is the transfer of one snapshot to one peer.
type upload struct {
	id, term uint64
	raftID   uint64
	// snapshot is nil until the apply loop has opened it. Only readLoop reads and closes it.
	snapshot *storage.Snapshot
	readLoop loop.Loop
	// readCount and hasReadEnded belong to readLoop. The latter makes it skip the reads that follow the last chunk.
	readCount    uint64
	hasReadEnded bool
	// readingCount is the number of chunks that readLoop has yet to return.
	readingCount int
	isClosed     bool
	// configuration is at least as recent as the snapshot.
	configuration *replicapb.Configuration
	// window holds the chunks after the first ackedCount.
	window     []*replicapb.SnapshotChunk
	ackedCount uint64
	hasReadAll bool
	// comparison takes this replica's digest from the chunks. heldChunk, the last one, waits for its outcome.
	comparison *comparison
	heldChunk  *replicapb.SnapshotChunk
	// isForced is true once an operator has waived the comparison.
	isForced bool
	// probeID changes with each chunk sent, which invalidates the probes in flight.
	probeID     uint64
	silentTicks int
	hasProgress bool
	// limit is nil once the upload is inactive. idleTicks counts the ticks since a chunk was acknowledged.
	limit     *UploadLimit
	idleTicks int
}

func (r *Replica) startUpload(m *member, to uint64) {
	l := m.leadership
	if l == nil {
		return
	}
	peer := l.getPeer(membership.GetNodeID(to))
	if peer == nil || peer.upload != nil && peer.upload.raftID == to {
		return
	}
	r.finishUpload(m, peer, raft.SnapshotFailure)
	stepSendSnapshot.Record()
	l.lastTransferID++
	u := &upload{id: l.lastTransferID, term: m.term, raftID: to, readLoop: r.config.SnapshotLoop, probeID: 1, comparison: r.addOwnComparison()}
	peer.upload, peer.retainedIndex = u, r.applied.Index
	u.markActive(r.config.UploadLimit)
	u.comparison.onChange = func() { r.sendHeldChunk(l, u) }
	u.comparison.onPosition = func() {
		snapshot := r.applier.openSnapshot()
		if snapshot == nil {
			return
		}
		r.config.RaftLoop.Post(func() {
			if peer.upload != u {
				u.readLoop.Post(snapshot.Close)
				return
			}
			u.snapshot, u.configuration = snapshot, m.configuration
			r.sendProbe(u)
		})
	}
	r.announcePosition(m, u.comparison)
}

func (p *peer) closeUpload() {
	if u := p.upload; u != nil {
		u.isClosed = true
		u.markInactive()
		u.comparison.releaseOwnership()
		if u.snapshot != nil {
			u.readLoop.Post(u.snapshot.Close)
		}
	}
	p.upload = nil
}

func (r *Replica) finishUpload(m *member, peer *peer, status raft.SnapshotStatus) {
	if peer.upload != nil {
		m.node.ReportSnapshot(peer.upload.raftID, status)
		peer.closeUpload()
		r.queueReady()
	}
}

func (u *upload) newChunk() *replicapb.SnapshotChunk {
	position := u.snapshot.Position
	return &replicapb.SnapshotChunk{Term: u.term, TransferId: u.id, SnapshotIndex: position.Index, SnapshotTerm: position.Term}
}

func (r *Replica) sendProbe(u *upload) {
	chunk := u.newChunk()
	chunk.Configuration, chunk.ProbeId = u.configuration, u.probeID
	r.send(u.raftID, network.LaneBulk, &replicapb.Envelope{SnapshotChunk: chunk})
}

func (r *Replica) sendChunk(u *upload, chunk *replicapb.SnapshotChunk) {
	u.probeID++
	r.send(u.raftID, network.LaneBulk, &replicapb.Envelope{SnapshotChunk: chunk})
}

func (r *Replica) tickUpload(m *member, peer *peer, isCurrent bool) {
	u := peer.upload
	hasSettled := u == nil && (isCurrent || peer.silentTicks > transferTimeoutTicks)
	if hasSettled || r.applied.Index-peer.retainedIndex > maxRetainedEntries {
		peer.retainedIndex = 0
	}
	if u == nil {
		return
	}
	if u.idleTicks++; u.idleTicks > activeUploadTicks {
		u.markInactive()
	}
	u.isForced = u.isForced || r.recovery.IsForced()
	switch outcome := r.evaluateComparison(u.comparison, m.leadership.needsSnapshot); {
	case !u.comparison.isOwned() || u.isForced:
	case outcome == outcomeMissed:
		r.finishUpload(m, peer, raft.SnapshotFailure)
		return
	case outcome == outcomeBlocked && u.comparison.ageTicks%comparisonWarningTicks == 0:
		r.logger.Warn("snapshot waits for replicas that are silent or differ", "receiver", peer.node.String(), "index", u.comparison.position.Index)
	}
	if u.snapshot == nil {
		return
	}
	if u.silentTicks++; u.silentTicks > transferTimeoutTicks || !membership.HasRaftID(m.configuration, u.raftID) {
		r.finishUpload(m, peer, raft.SnapshotFailure)
		return
	}
	if !u.hasProgress {
		r.sendProbe(u)
	}
	u.hasProgress = false
}

func (r *Replica) handleSnapshotAck(m *member, from uint64, ack *replicapb.SnapshotAck) {
	if m.leadership == nil || ack.Term != m.term {
		return
	}
	peer := m.leadership.getPeer(membership.GetNodeID(from))
	if peer == nil || peer.upload == nil || peer.upload.id != ack.TransferId || peer.upload.snapshot == nil {
		return
	}
	switch {
	case ack.Finished:
		peer.silentTicks = 0
		r.finishUpload(m, peer, raft.SnapshotFinish)
	case ack.Failed, ack.ProbeId == peer.upload.probeID && ack.ReceivedCount < peer.upload.ackedCount:
		// In the second case the receiver has restarted, and lost chunks that this sender no longer holds.
		r.finishUpload(m, peer, raft.SnapshotFailure)
	default:
		r.advanceUpload(peer.upload, ack)
	}
}

func (r *Replica) advanceUpload(u *upload, ack *replicapb.SnapshotAck) {
	u.silentTicks = 0
	for len(u.window) > 0 && u.ackedCount < ack.ReceivedCount {
		u.window[0] = nil
		u.window, u.hasProgress, u.idleTicks = u.window[1:], true, 0
		u.ackedCount++
	}
	if ack.ProbeId == u.probeID {
		for _, chunk := range u.window {
			r.sendChunk(u, chunk)
		}
	}
	r.readChunks(u)
}

// readChunks has the snapshot loop read as many chunks as the window has room for.
func (r *Replica) readChunks(u *upload) {
	for !u.hasReadAll && len(u.window)+u.readingCount < snapshotWindowChunks {
		u.readingCount++
		r.scheduleChunk(u.snapshot.Position.Index, true, func() {
			if !u.isClosed {
				u.readLoop.Post(func() { r.readNextChunk(u) })
			}
		})
	}
}

// readNextChunk runs on readLoop.
func (r *Replica) readNextChunk(u *upload) {
	if u.hasReadEnded {
		return
	}
	chunk, err := u.readChunk(r.config.SnapshotChunkBytes)
	u.hasReadEnded = chunk.IsLast || err != nil
	r.post(func() {
		if err != nil {
			r.fail(fmt.Errorf("read snapshot at index %d: %w", u.snapshot.Position.Index, err))
		} else if !u.isClosed {
			r.addChunk(u, chunk)
		}
	})
}

// readChunk runs on readLoop.
func (u *upload) readChunk(maxBytes int) (chunk *replicapb.SnapshotChunk, err error) {
	u.readCount++
	chunk = u.newChunk()
	chunk.Sequence = u.readCount
	if chunk.Data, chunk.IsLast, err = u.snapshot.ReadChunk(maxBytes); chunk.IsLast {
		chunk.StateDigest = u.snapshot.GetDigest()
	}
	if err != nil || chunk.Sequence > 1 {
		return chunk, err
	}
	keyCount, err := u.snapshot.EstimateKeyCount()
	chunk.EstimatedKeyCount = uint32(min(keyCount, math.MaxInt32))
	return chunk, err
}

func (r *Replica) addChunk(u *upload, chunk *replicapb.SnapshotChunk) {
	if u.readingCount--; chunk.IsLast {
		u.heldChunk, u.hasReadAll = chunk, true
		u.markInactive()
		r.setOwnReport(u.comparison, statusHashed, chunk.StateDigest)
		return
	}
	u.window = append(u.window, chunk)
	r.sendChunk(u, chunk)
}

// needsSnapshot reports whether node's log ends before this leader's begins, so that it can confirm no state.
func (l *leadership) needsSnapshot(node group.NodeID) bool {
	peer := l.getPeer(node)
	return peer != nil && peer.upload != nil
}

// sendHeldChunk sends the last chunk if the snapshot is confirmed, or if an operator has forced a recovery.
func (r *Replica) sendHeldChunk(l *leadership, u *upload) {
	chunk := u.heldChunk
	switch {
	case chunk == nil:
		return
	case u.isForced || r.evaluateComparison(u.comparison, l.needsSnapshot) == outcomeConfirmed:
		stepConfirmSnapshot.Record()
	case r.isConfirmedWithAbsentWitnesses(l, u.comparison):
		stepConfirmWithAbsentWitness.Record()
		r.logger.Warn("snapshot is confirmed without the silent replicas",
			"receiver", membership.GetNodeID(u.raftID).String(), "index", u.comparison.position.Index)
	default:
		return
	}
	u.comparison.releaseOwnership()
	u.window, u.heldChunk = append(u.window, chunk), nil
	r.sendChunk(u, chunk)
}
