package snapshot

// This file sends snapshots. Chunks travel on the bulk lane within a window.
// When acknowledgements stop, the sender probes, and resends only once the reply
// shows that the earlier chunks were lost rather than queued.
//
// A replica that installs a snapshot inherits the sender's faults, and would then
// confirm them. So the last chunk waits until a comparison has confirmed the rows.

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/sendwindow"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// minWindowChunks and maxWindowChunks bound the window of chunks that have not been acknowledged.
	// The largest is half of the bulk lane's queue, and allows 110 MB/s at a round trip of 300 ms.
	minWindowChunks = 8
	maxWindowChunks = 128
	// transferTimeoutTicks is the silence after which either side abandons a transfer that has just begun.
	transferTimeoutTicks = 100
	// comparisonWarningTicks is the period of the warning that a snapshot lacks its confirmation.
	comparisonWarningTicks = 100
)

var (
	stepSendSnapshot    = probe.NewStep("replica.send_snapshot")
	stepConfirmSnapshot = probe.NewStep("replica.confirm_snapshot")
)

// LeaderStatus is the part of a leader's state on which its Sender depends.
type LeaderStatus struct {
	Term                                 uint64
	Configuration                        *replicapb.Configuration
	AppliedIndex, CommitIndex, LastIndex uint64
	// IsForced is true while an operator waives the comparison.
	IsForced      bool
	IsHandingOver bool
}

// Leader is the member that owns a Sender. After Sender.EndLeadership, only GetLeaderStatus is called.
type Leader interface {
	GetLeaderStatus() LeaderStatus
	// ReportSnapshot tells Raft the outcome of a transfer.
	ReportSnapshot(raftID uint64, status raft.SnapshotStatus)
	// GetMatchIndex returns the last index that node holds, and whether that covers what was committed at the last tick.
	GetMatchIndex(node group.NodeID) (matchIndex uint64, hasCaughtUp bool)
}

// Sender holds the uploads that one leader has begun in one term.
type Sender struct {
	config   *Config
	comparer *Comparer
	leader   Leader
	// peers has one element for each other machine.
	peers          []*peer
	lastTransferID uint64
	commitStall    commitStall
	// shortLogTicks holds the tick of a node's last request for admission, if its log then ended before this one's began.
	shortLogTicks map[group.NodeID]int
	// minorityTicks counts the consecutive ticks at which the current replicas were no majority.
	minorityTicks int
	// releasedIndex is the last position at which no transfer is resumed any more.
	releasedIndex uint64
	// isFormer is true after EndLeadership.
	isFormer bool
}

type peer struct {
	node   group.NodeID
	upload *upload
	// isDownloading is true while the peer receives a snapshot from a former leader.
	isDownloading bool
	// retainedIndex is the index after which the receiver of a snapshot needs the log. While it is 0, so is the rest.
	retainedIndex uint64
	permit        *UploadPermit
	// receivedBytes of the snapshot were acknowledged. idleTicks have passed since the last chunk or entry was.
	receivedBytes uint64
	idleTicks     int
}

// NewSender returns a Sender without peers.
func NewSender(comparer *Comparer, leader Leader) *Sender {
	return &Sender{shortLogTicks: map[group.NodeID]int{}, config: comparer.config, comparer: comparer, leader: leader}
}

// SetPeers ends the uploads to all other machines. With nil, it ends the Sender's work.
func (s *Sender) SetPeers(nodes []group.NodeID) {
	peers := make([]*peer, len(nodes))
	for index, node := range nodes {
		peers[index] = cmp.Or(s.getPeer(node), &peer{node: node})
	}
	for _, previous := range s.peers {
		if !slices.Contains(nodes, previous.node) {
			previous.closeUpload()
			previous.endRetention()
		}
	}
	s.peers = peers
}

func (s *Sender) getPeer(node group.NodeID) *peer {
	for _, peer := range s.peers {
		if peer.node == node {
			return peer
		}
	}
	return nil
}

// NeedsSnapshot reports whether node's log ends before this leader's begins, so that it can confirm no state.
func (s *Sender) NeedsSnapshot(node group.NodeID) bool {
	peer := s.getPeer(node)
	return peer != nil && peer.upload != nil
}

// GetProgress returns how many chunks node has acknowledged, and whether its upload has chunks left to read.
func (s *Sender) GetProgress(node group.NodeID) (ackedCount uint64, isReading bool) {
	if !s.NeedsSnapshot(node) {
		return 0, false
	}
	u := s.getPeer(node).upload
	return u.ackedCount, !u.hasReadAll
}

// HasUpload reports whether any upload is running.
func (s *Sender) HasUpload() bool {
	return slices.ContainsFunc(s.peers, func(p *peer) bool { return p.upload != nil })
}

// upload is the transfer of one snapshot to one peer.
type upload struct {
	id, term uint64
	raftID   uint64
	// snapshot is nil until the apply loop has opened it. Only readLoop reads and closes it.
	snapshot *storage.Snapshot
	readLoop loop.Loop
	// requestedCount, readCount and hasReadEnded belong to readLoop. The last
	// makes it skip the reads that follow the last chunk, or the close of snapshot.
	requestedCount, readCount uint64
	hasReadEnded              bool
	// readingCount is the number of chunks that readLoop has yet to return.
	readingCount int
	isClosed     bool
	// configuration is at least as recent as the snapshot.
	configuration *replicapb.Configuration
	// window holds the chunks after the first ackedCount.
	window     []*replicapb.SnapshotChunk
	sendWindow *sendwindow.Window
	ackedCount uint64
	hasReadAll bool
	// comparison takes this replica's digest from the chunks. heldChunk, the last one, waits for its outcome.
	comparison *comparison
	heldChunk  *replicapb.SnapshotChunk
	// checkpoint is set, before snapshot, if that reads a confirmed checkpoint. comparison is then no longer owned.
	checkpoint storage.ConfirmedCheckpoint
	// acceptsResumePoint is that of the probes. resumePoint is nil unless the chunks follow it, and must then add up to markedHash.
	acceptsResumePoint bool
	resumePoint        *replicapb.ResumePoint
	markedHash         uint64
	// isForced is true once an operator has waived the comparison.
	isForced bool
	// probeID changes with each chunk sent, which invalidates the probes in flight.
	probeID     uint64
	silence     silenceTimer
	hasProgress bool
}

// StartUpload sends a snapshot to the Raft ID to, unless one is on its way.
// If the upload must wait, Raft asks again after the next heartbeat.
func (s *Sender) StartUpload(to uint64) {
	peer, status := s.getPeer(membership.GetNodeID(to)), s.leader.GetLeaderStatus()
	if peer == nil || peer.upload != nil && peer.upload.raftID == to {
		return
	}
	s.finishUpload(peer, raft.SnapshotFailure)
	if !s.admitUpload(peer, status) {
		s.leader.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	stepSendSnapshot.Record()
	var hashComparison *replicapb.HashComparison
	if s.comparer.hasStateHashes() && !s.comparer.schedule.isDisputed {
		hashComparison = &replicapb.HashComparison{BeginsTransfer: true}
	}
	u := s.newUpload(to, s.comparer.addOwnComparison(hashComparison))
	// Until the receiver has answered, it may need the log after an earlier transfer's position.
	peer.upload, peer.retainedIndex = u, min(cmp.Or(s.findResumableIndex(), status.AppliedIndex), status.AppliedIndex)
	u.acceptsResumePoint = hashComparison != nil
	u.comparison.onChange = func() { s.sendHeldChunk(u) }
	u.comparison.onPosition = func() {
		if snapshot := s.config.Applier.OpenSnapshot(storage.Marks{IsTransfer: hashComparison != nil}); snapshot != nil {
			s.config.RaftLoop.Post(func() { s.beginTransfer(peer, u, snapshot) })
		}
	}
	s.comparer.announcePosition(u.comparison)
}

func (s *Sender) newUpload(to uint64, c *comparison) *upload {
	s.lastTransferID++
	return &upload{
		id: s.lastTransferID, term: s.leader.GetLeaderStatus().Term, raftID: to, readLoop: s.config.SnapshotLoop, probeID: 1, comparison: c,
		sendWindow: sendwindow.New(minWindowChunks*s.config.ChunkBytes, maxWindowChunks*s.config.ChunkBytes),
	}
}

func (u *upload) getNode() group.NodeID { return membership.GetNodeID(u.raftID) }

// beginTransfer closes snapshot if u has ended.
func (s *Sender) beginTransfer(peer *peer, u *upload, snapshot *storage.Snapshot) {
	if peer.upload != u {
		u.readLoop.Post(snapshot.Close)
		return
	}
	u.snapshot, u.configuration = snapshot, s.leader.GetLeaderStatus().Configuration
	s.sendProbe(u)
}

func (p *peer) closeUpload() {
	if u := p.upload; u != nil {
		u.isClosed = true
		u.comparison.releaseOwnership()
		if u.snapshot != nil {
			u.readLoop.Post(func() {
				u.hasReadEnded = true
				u.snapshot.Close()
			})
		}
	}
	p.upload = nil
}

func (s *Sender) finishUpload(peer *peer, status raft.SnapshotStatus) {
	u := peer.upload
	if u == nil {
		return
	}
	peer.closeUpload()
	if peer.idleTicks = 0; status == raft.SnapshotFailure || s.isFormer {
		peer.endRetention()
	}
	if !s.isFormer {
		s.leader.ReportSnapshot(u.raftID, status)
	}
}

func (u *upload) newChunk() *replicapb.SnapshotChunk {
	position := u.snapshot.Position
	return &replicapb.SnapshotChunk{
		Term: u.term, TransferId: u.id, SnapshotIndex: position.Index, SnapshotTerm: position.Term,
	}
}

func (s *Sender) sendProbe(u *upload) {
	chunk := u.newChunk()
	chunk.Configuration, chunk.ProbeId = u.configuration, u.probeID
	chunk.AcceptsResumePoint, chunk.ResumePoint = u.acceptsResumePoint, u.resumePoint
	s.config.sendToRaftID(u.raftID, network.LaneBulk, &replicapb.Envelope{SnapshotChunk: chunk})
}

func (s *Sender) sendChunk(u *upload, chunk *replicapb.SnapshotChunk) {
	u.probeID++
	s.config.sendToRaftID(u.raftID, network.LaneBulk, &replicapb.Envelope{SnapshotChunk: chunk})
}

// Tick takes the number of current replicas, this one included.
func (s *Sender) Tick(currentCount int) {
	if s.minorityTicks++; 2*currentCount > len(s.peers)+1 {
		s.minorityTicks = 0
	}
	for _, peer := range s.peers {
		if s.tickRetention(peer); peer.upload != nil {
			s.tickUpload(peer)
		}
	}
}

func (s *Sender) tickUpload(peer *peer) {
	u, status := peer.upload, s.leader.GetLeaderStatus()
	u.isForced = u.isForced || status.IsForced
	switch outcome := s.comparer.evaluateComparison(u.comparison, s.selectNonWitnesses(u.comparison)); {
	case !u.comparison.isOwned() || u.isForced:
	case outcome == outcomeMissed, outcome == outcomeBlocked && s.isFormer,
		u.comparison.hashComparison != nil && s.comparer.checkDispute(u.comparison):
		s.abandonUpload(peer)
		return
	case outcome == outcomeBlocked && u.resumePoint != nil:
		// The remedies need a comparison at the present position. The group may be down until then, so only a witness's restart is awaited.
		if u.hasReadAll || u.comparison.ageTicks > comparisonTimeoutTicks {
			s.abandonUpload(peer)
			return
		}
	case outcome == outcomeBlocked && s.switchToCheckpoint(peer):
		return
	case outcome == outcomeBlocked && u.comparison.ageTicks%comparisonWarningTicks == 0:
		s.config.Logger.Warn("snapshot waits for replicas that are silent or differ",
			"receiver", peer.node.String(), "index", u.comparison.position.Index)
	}
	if u.snapshot == nil {
		return
	}
	if u.silence.tickAndCheckExpiry() || s.isFormer && peer.idleTicks > StuckUploadTicks ||
		!membership.HasRaftID(status.Configuration, u.raftID) {
		s.finishUpload(peer, raft.SnapshotFailure)
		return
	}
	if !u.hasProgress {
		s.sendProbe(u)
	}
	u.hasProgress = false
}

// HandleAck ignores the acknowledgements of other Senders' uploads.
func (s *Sender) HandleAck(node group.NodeID, ack *replicapb.SnapshotAck) {
	peer := s.getPeer(node)
	if !s.NeedsSnapshot(node) || peer.upload.term != ack.Term || peer.upload.id != ack.TransferId ||
		peer.upload.snapshot == nil {
		return
	}
	switch {
	case ack.Finished:
		s.finishUpload(peer, raft.SnapshotFinish)
	case ack.ResumePoint != nil:
		s.resumeUpload(peer, ack.ResumePoint)
	case ack.Failed, ack.ProbeId == peer.upload.probeID && ack.ReceivedCount < peer.upload.ackedCount:
		// In the second case the receiver has restarted, and lost chunks that this sender no longer holds.
		s.finishUpload(peer, raft.SnapshotFailure)
	default:
		s.advanceUpload(peer, ack)
	}
}

func (s *Sender) advanceUpload(peer *peer, ack *replicapb.SnapshotAck) {
	u := peer.upload
	u.silence.observeContact()
	if u.acceptsResumePoint {
		peer.retainedIndex = max(peer.retainedIndex, u.getIndex())
	}
	u.sendWindow.ObserveAck(ack.ReceivedCount, s.config.RaftLoop.GetElapsed())
	for len(u.window) > 0 && u.ackedCount < ack.ReceivedCount {
		peer.receivedBytes += uint64(len(u.window[0].Data))
		u.window[0] = nil
		u.window, u.hasProgress, peer.idleTicks = u.window[1:], true, 0
		u.ackedCount++
		u.silence.observeProgress()
	}
	if ack.ProbeId == u.probeID {
		for _, chunk := range u.window {
			s.sendChunk(u, chunk)
		}
	}
	s.readChunks(u)
}

// readChunks has the snapshot loop read as many chunks as the window has room for.
func (s *Sender) readChunks(u *upload) {
	for !u.hasReadAll && u.readingCount*s.config.ChunkBytes < u.sendWindow.GetFreeBytes() {
		u.readingCount++
		u.readLoop.Post(func() {
			if u.requestedCount++; u.requestedCount == u.readCount+1 {
				s.scheduleRead(u)
			}
		})
	}
}

// scheduleRead runs on readLoop. One read at a time is scheduled, so an upload gets the same share as a hash.
func (s *Sender) scheduleRead(u *upload) {
	if !u.hasReadEnded && u.readCount < u.requestedCount {
		s.config.Host.ScheduleChunk(u.readLoop, u.snapshot.Position.Index, func() { s.readNextChunk(u) })
	}
}

// readNextChunk runs on readLoop.
func (s *Sender) readNextChunk(u *upload) {
	if u.hasReadEnded {
		return
	}
	chunk, err := u.readChunk(s.config.ChunkBytes)
	u.hasReadEnded = chunk.IsLast || err != nil
	rowHash, digest := u.snapshot.GetRowHash(), u.comparison.getDigestOfRows(u.snapshot)
	s.config.Host.Post(func() {
		if err != nil {
			s.config.Host.Fail(fmt.Errorf("read snapshot at index %d: %w", u.snapshot.Position.Index, err))
		} else if !u.isClosed {
			s.addChunk(u, chunk, rowHash, digest)
		}
	})
	s.scheduleRead(u)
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

// addChunk takes the storage.RowHash and the comparison's digest of the chunks so far.
func (s *Sender) addChunk(u *upload, chunk *replicapb.SnapshotChunk, rowHash, digest uint64) {
	if u.readingCount--; chunk.IsLast {
		if u.heldChunk, u.hasReadAll = chunk, true; u.checkpoint.Position.Index != 0 {
			s.finishCheckpointRead(u, rowHash)
		} else if u.resumePoint != nil && rowHash != u.markedHash {
			s.config.Logger.Error("the rows of a resumed snapshot differ from its hash", "index", u.getIndex())
			s.abandonUpload(s.getPeer(u.getNode()))
		} else {
			s.comparer.setOwnReport(u.comparison, statusHashed, digest)
		}
		return
	}
	u.window = append(u.window, chunk)
	u.sendWindow.AddMessage(chunk.Sequence, max(len(chunk.Data), s.config.ChunkBytes), s.config.RaftLoop.GetElapsed())
	s.sendChunk(u, chunk)
}

// sendHeldChunk sends the last chunk if the snapshot is confirmed, or if an operator has forced a recovery.
func (s *Sender) sendHeldChunk(u *upload) {
	switch {
	case u.heldChunk == nil:
		return
	case u.isForced || s.comparer.evaluateComparison(u.comparison, s.selectNonWitnesses(u.comparison)) == outcomeConfirmed:
		stepConfirmSnapshot.Record()
	case s.comparer.isConfirmedWithAbsentWitnesses(u.comparison, s.selectNonWitnesses(u.comparison)):
		stepConfirmWithAbsentWitness.Record()
		s.config.Logger.Warn("snapshot is confirmed without the silent replicas",
			"receiver", u.getNode().String(), "index", u.comparison.position.Index)
	default:
		return
	}
	s.releaseHeldChunk(u)
}

func (s *Sender) releaseHeldChunk(u *upload) {
	chunk := u.heldChunk
	u.comparison.releaseOwnership()
	u.window, u.heldChunk = append(u.window, chunk), nil
	s.sendChunk(u, chunk)
}
