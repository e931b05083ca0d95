package replica

// Raft emits an append for each entry, and an empty one for each commit and each heartbeat response. A leader merges
// those to one peer. A follower that is not selected trails: it gets committed entries in batches, which cause
// no frame, no sync and no turn ahead of awaited work on either node. To Raft, that is only a slow network.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

const (
	// trailingBatchEntries or trailingBatchBytes of committed entries form a batch. A smaller one leaves with the next heartbeat.
	trailingBatchEntries = 8
	trailingBatchBytes   = 32 << 10
	// maxAppendDelay is how long an entry stays uncommitted at most, beyond its round trip, before all followers get it.
	maxAppendDelay = health.ProcessProbePeriod
)

var stepDelayAppend = probe.NewStep("replica.delay_append")

// appendQueue holds the unsent appends to one peer, merged into one message.
type appendQueue struct {
	pending      *raftpb.Message
	pendingBytes int
	send         func(message *raftpb.Message, isTrailing bool)
	// last describes the newest append of this tick, whether it is pending or sent.
	last appendEnd
	// catchUpIndex is the entry before the newest append of this tick, if that had committed entries, or else 0.
	catchUpIndex uint64
	// merged is the memory of pending.Entries once that has more than Raft's own slice, which may share its array with the log.
	merged []*raftpb.Entry
}

// appendScheduler decides when a leader sends each appendQueue.
type appendScheduler struct {
	member *member
	tasks  *guardedLoop
	send   func(message *raftpb.Message, isTrailing bool)
	// selectedNodes is the last argument of SelectFollowers.
	selectedNodes []group.NodeID
	// announcedIndex is the last commit index that the application has asked to be announced.
	announcedIndex uint64
	isTimerArmed   bool
}

type appendEnd struct{ to, lastIndex, commitIndex uint64 }

// SelectFollowers implements group.Replica.
func (r *Replica) SelectFollowers(term uint64, nodes []group.NodeID) {
	r.config.RaftLoop.Post(func() {
		if m := r.member; m != nil && m.leadership != nil && m.term == term {
			m.leadership.appends.selectedNodes = nodes
			r.queueReady()
		}
	})
}

// addAppend takes a MsgApp, which sendDue, the delay timer or the next tick sends.
func (q *appendQueue) addAppend(message *raftpb.Message) {
	end := appendEnd{message.GetTo(), message.GetIndex() + uint64(len(message.Entries)), message.GetCommit()}
	switch {
	case len(message.Entries) == 0 && end == q.last:
		return
	case q.catchUpIndex != 0 && q.catchUpIndex == message.GetIndex() && end.to == q.last.to && end.lastIndex == q.last.lastIndex:
		// Raft repeats a probe for each heartbeat response, of which a follower that was paused sends dozens at once.
		return
	case q.pending != nil && q.last.to == end.to && q.last.lastIndex == message.GetIndex():
		if q.pending.Commit = message.Commit; len(message.Entries) > 0 {
			q.merged = append(append(q.merged[:0], q.pending.Entries...), message.Entries...)
			q.pending.Entries = q.merged
		}
	default:
		q.sendPending()
		q.pending = message
	}
	q.last, q.pendingBytes = end, q.pendingBytes+countDataBytes(message.Entries)
	// A follower that is catching up gets its next entries only for its acknowledgement.
	if q.catchUpIndex = 0; message.GetIndex() < min(end.lastIndex, end.commitIndex) {
		q.catchUpIndex = message.GetIndex()
		q.sendPending()
	} else if q.pendingBytes >= maxAppendBytes {
		q.sendPending()
	}
}

func countDataBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func (q *appendQueue) sendPending() {
	if message := q.pending; message != nil {
		q.pending, q.pendingBytes = nil, 0
		q.send(message, false)
		clear(q.merged)
	}
}

// listCommitted returns the pending entries that have committed.
func (q *appendQueue) listCommitted() []*raftpb.Entry {
	previousIndex := q.pending.GetIndex()
	return q.pending.Entries[:min(max(q.pending.GetCommit(), previousIndex), q.last.lastIndex)-previousIndex]
}

// sendTrailing sends the result of listCommitted, which is not empty, and keeps the other entries.
func (q *appendQueue) sendTrailing(committed []*raftpb.Entry) {
	message, uncommitted := q.pending, q.pending.Entries[len(committed):]
	message.Entries = committed
	q.send(message, true)
	if q.pendingBytes = countDataBytes(uncommitted); len(uncommitted) == 0 {
		q.pending = nil
		clear(q.merged)
		return
	}
	last := committed[len(committed)-1]
	message.Index, message.LogTerm, message.Entries = last.Index, last.Term, uncommitted
}

func (s *appendScheduler) isSelected(p *peer) bool {
	return s.selectedNodes == nil || slices.Contains(s.selectedNodes, p.node)
}

func (s *appendScheduler) sendDue() {
	l := s.member.leadership
	for _, peer := range l.peers {
		switch q := &peer.appends; {
		case q.pending == nil:
		case l.handover != nil || s.isSelected(peer) && !s.isDeferrableNotice(q.pending):
			q.sendPending()
		case len(q.pending.Entries) > 0:
			committed := q.listCommitted()
			if !s.isTimerArmed && len(committed) < len(q.pending.Entries) {
				s.armTimer(l, q.last.lastIndex)
			}
			if len(committed) >= trailingBatchEntries || q.pendingBytes >= trailingBatchBytes && countDataBytes(committed) >= trailingBatchBytes {
				q.sendTrailing(committed)
			}
		}
	}
}

// tickPeer precedes a heartbeat, which announces the commit of the entries that p is known to hold.
func (s *appendScheduler) tickPeer(p *peer) {
	switch m, q := s.member, &p.appends; {
	case q.pending == nil:
		q.last = appendEnd{} // The next empty append repairs a loss.
	case len(q.pending.Entries) == 0 && getMatchIndex(m.node, q.last.to) >= q.last.lastIndex:
		q.pending = nil
	case !s.isSelected(p) && len(q.listCommitted()) > 0:
		q.sendTrailing(q.listCommitted())
	default:
		q.sendPending()
	}
}

// isDeferrableNotice reports whether message only announces
// the commit of entries that followers have already executed.
func (s *appendScheduler) isDeferrableNotice(message *raftpb.Message) bool {
	m, commitIndex := s.member, message.GetCommit()
	return len(message.Entries) == 0 && m.speculation != nil && m.speculation.covers(commitIndex) &&
		commitIndex > s.announcedIndex
}

// AnnounceCommit implements group.Replica.
func (r *Replica) AnnounceCommit() {
	r.tasks.post(func() {
		if m := r.member; m != nil && m.leadership != nil {
			m.leadership.appends.announcedIndex = r.config.Log.GetLastPosition().Index
			r.queueReady()
		}
	})
}

// armTimer sends every follower what it lacks unless the entry at index commits first. The timer falls on a wake-up of the node.
func (s *appendScheduler) armTimer(l *leadership, index uint64) {
	m := s.member
	stepDelayAppend.Record()
	s.isTimerArmed = true
	roundTrip := m.roundTrips.GetQuorumRoundTrip(m.voterNodes)
	if roundTrip > 0 {
		roundTrip += maxAppendDelay // The next wake-up could precede an acknowledgement that is on time.
	}
	s.tasks.postAfter(roundTrip+maxAppendDelay-(s.tasks.loop.GetElapsed()+roundTrip)%maxAppendDelay, func() {
		if s.isTimerArmed = false; m.leadership != l {
			return
		}
		if m.commitIndex < index {
			for _, peer := range l.peers {
				peer.appends.sendPending()
			}
		}
		s.sendDue()
	})
}
