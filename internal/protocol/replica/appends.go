package replica

// Raft emits an append for each entry, and an empty one for each commit and each
// heartbeat response. A leader merges those to one peer, and delays the ones that
// nobody waits for. To Raft, that is only a slow network.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// maxAppendDelay, maxDelayedBytes and maxDelayedEntries bound how far a follower
	// that is not selected trails, and so the time that it needs to replace one that is.
	maxAppendDelay    = 25 * time.Millisecond
	maxDelayedBytes   = 32 << 10
	maxDelayedEntries = maxInflightAppends / 4
	// Fewer than minTimedEntries entries, if they are committed, wait for the next tick instead.
	minTimedEntries = 4
)

var stepDelayAppend = probe.NewStep("replica.delay_append")

// appendQueue holds the unsent appends to one peer, merged into one message.
type appendQueue struct {
	pending      *raftpb.Message
	pendingBytes int
	send         func(*raftpb.Message)
	// last describes the newest append of this tick, whether it is pending or sent.
	last appendEnd
}

// appendScheduler decides when a leader sends each appendQueue.
type appendScheduler struct {
	member *member
	tasks  *guardedLoop
	send   func(*raftpb.Message)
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
	case q.pending != nil && q.last.to == end.to && q.last.lastIndex == message.GetIndex():
		// Entries may share its array with Raft's log.
		q.pending.Entries = append(slices.Clip(q.pending.Entries), message.Entries...)
		q.pending.Commit = message.Commit
	default:
		q.sendPending()
		q.pending, q.pendingBytes = message, 0
	}
	q.last = end
	for _, entry := range message.Entries {
		q.pendingBytes += len(entry.Data)
	}
	if q.pendingBytes >= maxDelayedBytes || len(q.pending.Entries) >= maxDelayedEntries {
		q.sendPending()
	}
}

func (q *appendQueue) sendPending() {
	if message := q.pending; message != nil {
		q.pending, q.pendingBytes = nil, 0
		q.send(message)
	}
}

func (s *appendScheduler) sendDue() {
	l := s.member.leadership
	for _, peer := range l.peers {
		pending := peer.appends.pending
		switch isSelected := s.selectedNodes == nil || slices.Contains(s.selectedNodes, peer.node); {
		case pending == nil:
		case l.handover != nil || isSelected && !s.isDeferrableNotice(pending):
			peer.appends.sendPending()
		case !s.isTimerArmed && len(pending.Entries) > 0:
			s.armTimer(l)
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

// armTimer is aligned, like the tick, so that a node's groups share a write to each peer and a sync there.
func (s *appendScheduler) armTimer(l *leadership) {
	m := s.member
	stepDelayAppend.Record()
	s.isTimerArmed = true
	s.tasks.postAfter(maxAppendDelay-s.tasks.loop.GetElapsed()%maxAppendDelay, func() {
		if s.isTimerArmed = false; m.leadership == l {
			for _, peer := range l.peers {
				q := &peer.appends
				if len(q.pending.GetEntries()) >= minTimedEntries || q.last.lastIndex > m.commitIndex {
					q.sendPending()
				}
			}
		}
	})
}
