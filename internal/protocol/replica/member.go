package replica

// This file drives the RawNode.

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/election"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// maxAppendBytes bounds the entries of one message; a larger entry travels alone.
	maxAppendBytes = maxInflightBytes / 4
	// maxInflightAppends and maxInflightBytes bound what a follower has not acknowledged. The appends
	// of one that catches up share the leader's link with new entries, and delay them by their length.
	maxInflightAppends = 256
	maxInflightBytes   = 1 << 20
	// maxApplyingBytes bounds the entries queued on the apply loop.
	maxApplyingBytes = 4 << 20
	// maxHeldResponses bounds the messages that wait for one log write.
	maxHeldResponses = 4 * maxInflightAppends
)

// member is the state of one Raft ID in one epoch.
type member struct {
	raftID, epoch uint64
	// admissionIndex is the index of an entry that was appended after this ID was
	// chosen. Everything that the machine acknowledged under older IDs precedes it.
	admissionIndex uint64
	// configuration entries at or below configuration.Index are ignored.
	configuration    *replicapb.Configuration
	voterNodes       []group.NodeID
	isReplacingVoter bool
	// isPrefixVerified is true once the applied entries are known to be a prefix of the leader's log.
	isPrefixVerified bool
	isCaughtUp       bool

	// node is nil while the state is being replaced.
	node                  *raft.RawNode
	term, vote            uint64
	leaderID, commitIndex uint64
	// commitIndexAtTicks begins with the last tick's.
	commitIndexAtTicks [maxLagTicks]uint64
	roundTrips         *roundtrip.Table
	// votes have been granted in one term, and describe their senders' logs.
	votes []*raftpb.Message
	// isApplyCurrent is true if the apply loop was at most one tick behind at the last tick.
	isApplyCurrent bool
	// isTrailing is true if the last append of the current leader was a batch that no client waits for.
	isTrailing bool
	// lastAckTerm and lastAckIndex are those of the last acknowledgement sent since a heartbeat.
	lastAckTerm, lastAckIndex uint64

	election   *election.Timer
	leadership *leadership // Set while node is the leader.
	takeover   takeover
	receiver   *snapshot.Receiver
	transfers  transferState
	recorder   recovery.Recorder
	// catchUp is nil unless the member was resumed.
	catchUp *recovery.CatchUp
	// speculation is nil until an entry of this term and leader is executed on append.
	speculation *speculation
}

// newMember returns the member of the current Raft ID. resumed is its restart record, or nil.
func newMember(r *Replica, configuration *replicapb.Configuration, resumed *replicapb.RestartRecord) *member {
	m := &member{raftID: r.recovery.GetRaftID(), roundTrips: r.config.RoundTrips}
	m.recorder = r.recovery.NewRecorder(resumed)
	m.election = election.NewTimer(r.config.NodeID, r.config.RaftLoop, &r.health, m.roundTrips, electionHost{r, m})
	m.receiver = snapshot.NewReceiver(&r.snapshotConfig, transferHost{r, m})
	m.transfers.retention.Config = &r.snapshotConfig
	m.transfers.retention.ReleaseLog()
	m.setConfiguration(configuration)
	return m
}

// startNode creates a RawNode over the log. Its commit index is the last dispatched entry.
func (r *Replica) startNode() {
	m := r.member
	errorLogger := slog.NewLogLogger(r.logger.Handler(), slog.LevelError)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        m.raftID,
		ElectionTick:              health.LeaseTicks,
		HeartbeatTick:             1,
		Storage:                   nodeStorage{raftStorage{Log: r.config.Log, replica: r}},
		Applied:                   r.dispatched.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(min(maxAppendBytes, r.config.SnapshotChunkBytes)),
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: errorLogger}},
	})
	if err != nil {
		r.fail(fmt.Errorf("start Raft: %w", err))
		return
	}
	m.node, m.commitIndex = node, r.dispatched.Index
	m.election.Reset()
	r.queueReady()
}

// suspendNode drops the RawNode but keeps its term and vote. To its peers this
// equals a crash and restart with an intact disk.
func (r *Replica) suspendNode() {
	m := r.member
	m.recorder.EraseRecord()
	if m.node != nil {
		status := m.node.BasicStatus()
		m.term, m.vote = status.GetTerm(), status.GetVote()
	}
	r.endLeadership()
	m.transfers.endUploads()
	m.transfers.replay = replayState{}
	m.transfers.retention.ReleaseLog()
	r.endSpeculation(m)
	m.election.Reset()
	m.node, m.leaderID, m.isCaughtUp = nil, 0, false
	r.publishStatus()
}

// processReady submits queued work to Raft and carries out what Raft asks for.
func (r *Replica) processReady() {
	r.collectApplied()
	m := r.member
	if m == nil || m.node == nil {
		return
	}
	if m.leadership != nil {
		m.submitWork()
	}
	r.releaseHeldAck(m)
	r.advanceTakeover(m)
	r.drainReady(m)
	if m.leadership != nil {
		r.changeConfiguration(m)
	}
	if m.leadership != nil {
		r.advanceHandover(m)
		r.drainReady(m)
	}
	if m.leadership != nil {
		m.leadership.appends.sendDue()
	}
	// The last Ready may have dispatched a configuration entry. A replica that reports ready must be able to resume.
	if m.node != nil {
		m.updateRestartRecord(r.dispatched.Index, false)
	}
	r.publishStatus()
	r.executeAppended(m)
	r.postDigests(m, false)
}

func (r *Replica) drainReady(m *member) {
	for m.node != nil && m.node.HasReady() {
		ready := m.node.Ready()
		r.observeRole(m, &ready)
		m.observeRestartState(&ready, r.health.GetTickCount(), r.dispatched.Index)
		r.sendRaftMessages(m, ready.Messages)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.persistEntries(m.node, message)
			case raftpb.MsgStorageApply:
				r.dispatchEntries(m, message)
			default:
			}
		}
		if l := m.leadership; l != nil {
			l.reads.releaseReads(ready.ReadStates, r.dispatched.Index)
			l.reads.startRound(m.node)
		}
	}
}

// observeRole publishes a change of term or leader before the entries of the same Ready.
func (r *Replica) observeRole(m *member, ready *raft.Ready) {
	term, leaderID := m.term, m.leaderID
	if ready.HardState != nil {
		term, m.commitIndex = ready.GetTerm(), ready.GetCommit()
		r.writes.markCommitted(m.commitIndex, r.config.RaftLoop)
	}
	if ready.SoftState != nil {
		leaderID = ready.Lead
	}
	if term == m.term && leaderID == m.leaderID {
		return
	}
	if m.leadership != nil && term == m.term {
		r.announceResignation(m)
	}
	isSameLog := term == m.term && m.leadership == nil
	if r.endLeadership(); !isSameLog {
		r.endSpeculation(m)
	}
	m.term, m.leaderID, m.isTrailing = term, leaderID, false
	if leaderID == m.raftID {
		r.beginLeadership(m)
	}
	r.publishStatus()
	r.shutdown.finishIfDue(r.member, r.health.GetTickCount())
}

// persistEntries writes the entries of request. Its responses wait for every earlier write too.
func (r *Replica) persistEntries(node *raft.RawNode, request *raftpb.Message) {
	count := len(request.Entries)
	switch {
	case count == 0 && len(r.writes) == 0:
		r.deliverResponses(node, request.Responses)
	case count == 0 && r.writes[len(r.writes)-1].node == node:
		if write := &r.writes[len(r.writes)-1]; len(write.responses) < maxHeldResponses {
			write.responses = append(write.responses, request.Responses...)
		}
	default:
		if err := r.recovery.LearnFromEntries(request.Entries); err != nil {
			panic(logFault{err})
		}
		update := storage.Update{Entries: request.Entries}
		if count > 0 && r.markCompleteAt(request.Entries[count-1].GetIndex()) {
			update.Metadata = r.recovery.EncodeMetadata()
		}
		write := r.writeLog(update, nil)
		write.node, write.responses = node, request.Responses
	}
}

// deliverResponses releases what node produced, unless it has been dropped since.
func (r *Replica) deliverResponses(node *raft.RawNode, responses []*raftpb.Message) {
	m := r.member
	if m == nil || m.node != node || len(responses) == 0 {
		return
	}
	for _, response := range responses {
		if response.GetTo() == m.raftID {
			_ = node.Step(response) // Fails only for a sender outside the configuration.
		}
	}
	r.sendRaftMessages(m, responses)
	r.queueReady()
}

// raftStorage adapts the log to raft.Storage.
type raftStorage struct {
	*storage.Log
	replica *Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	m := s.replica.member
	hardState := &raftpb.HardState{Term: new(m.term), Vote: new(m.vote), Commit: new(s.replica.dispatched.Index)}
	return hardState, getConfState(m.configuration), nil
}

// Snapshot returns only a position. The resulting MsgSnap starts an upload.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	position := s.replica.dispatched
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term}}, nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		panic(logFault{err})
	}
	return entries, err
}

// raftLogger keeps the Raft library's errors and panics, and drops its narration of each vote.
type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

// verifyPrefix checks the applied entries against the position (index, term) of
// a leader's log. It returns false if they have diverged and are being discarded.
//
// Raft assumes that committed entries match. They may not if every disk was rolled
// back while this one was away. No (index, term) pair is ever used twice, so one
// match at or after the applied index proves the whole prefix. A leader whose log
// holds that prefix never probes below it.
func (r *Replica) verifyPrefix(m *member, index, term uint64) bool {
	if m.isPrefixVerified {
		return true
	}
	m.isPrefixVerified = index >= r.dispatched.Index && hasEntry(r.config.Log, index, term)
	if !m.isPrefixVerified && index <= r.dispatched.Index {
		r.discardDivergedData()
		return false
	}
	return true
}

func (r *Replica) discardDivergedData() {
	r.logger.Error("applied entries are not in the group's history; rebuilding",
		"applied_index", r.dispatched.Index, "applied_term", r.dispatched.Term, "epoch", r.member.epoch)
	r.wipeData()
}

func (r *Replica) tickMember() {
	m := r.member
	if m.leadership != nil {
		r.tickLeader(m)
	} else {
		m.receiver.Tick()
		m.election.Tick()
		r.tickSpeculation(m)
	}
	r.tickTransfers(m)
	if m.leaderID != 0 {
		r.config.Log.AllowCompaction(r.compactionLimit.observeLeaderTick(r.applied.Index))
	}
	m.isApplyCurrent = r.applied.Index >= m.commitIndexAtTicks[0]
	copy(m.commitIndexAtTicks[1:], m.commitIndexAtTicks[:])
	m.commitIndexAtTicks[0] = m.commitIndex
}

func (m *member) submitWork() {
	l := m.leadership
	// Raft drops proposals during a transfer and after a loss of leadership. They
	// stay queued, in order, until the transfer fails or the term's end is reported.
	if len(l.proposals) > 0 &&
		m.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &m.raftID, Entries: l.proposals}) == nil {
		l.proposals = nil
	}
	l.reads.startRound(m.node)
}

func hasEntry(log *storage.Log, index, term uint64) bool {
	storedTerm, err := log.Term(index)
	return err == nil && storedTerm == term
}
