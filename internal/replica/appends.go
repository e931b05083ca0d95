package replica

// Raft emits an append for each entry, and an empty one for each commit and each
// heartbeat response. A leader merges those to one peer, and delays the ones that
// nobody waits for. To Raft, that is only a slow network.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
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
	// last describes the newest append of this tick, whether it is pending or sent.
	last appendEnd
	// isThrottled is true while the peer catches up, and only ticks send to it.
	isThrottled bool
}

type appendEnd struct{ to, lastIndex, commitIndex uint64 }

// SelectFollowers implements group.Replica.
func (r *Replica) SelectFollowers(term uint64, nodes []group.NodeID) {
	r.config.RaftLoop.Post(func() {
		if m := r.member; m != nil && m.leadership != nil && m.term == term {
			m.leadership.selectedNodes = nodes
			r.queueReady()
		}
	})
}

// queueAppend takes a MsgApp, which sendDueAppends, the delay timer or the next tick sends.
func (r *Replica) queueAppend(m *member, q *appendQueue, message *raftpb.Message) {
	end := appendEnd{message.GetTo(), message.GetIndex() + uint64(len(message.Entries)), message.GetCommit()}
	switch {
	case len(message.Entries) == 0 && end == q.last:
		return
	case q.pending != nil && q.last.to == end.to && q.last.lastIndex == message.GetIndex():
		// Entries may share its array with Raft's log.
		q.pending.Entries, q.pending.Commit = append(slices.Clip(q.pending.Entries), message.Entries...), message.Commit
	default:
		r.sendPendingAppend(m, q) // If q is throttled, its append is lost: Raft has gone back or skipped it.
		q.pending, q.pendingBytes = message, 0
	}
	q.last = end
	for _, entry := range message.Entries {
		q.pendingBytes += len(entry.Data)
	}
	if q.pendingBytes >= maxDelayedBytes || len(q.pending.Entries) >= maxDelayedEntries {
		r.sendPendingAppend(m, q)
	}
}

func (r *Replica) sendPendingAppend(m *member, q *appendQueue) {
	if message := q.pending; message != nil && !q.isThrottled {
		q.pending, q.pendingBytes = nil, 0
		r.sendRaftMessage(m, network.LaneNormal, message)
	}
}

func (r *Replica) sendDueAppends(m *member) {
	l := m.leadership
	for _, peer := range l.peers {
		pending := peer.appends.pending
		switch isSelected := l.selectedNodes == nil || slices.Contains(l.selectedNodes, peer.node); {
		case pending == nil || peer.appends.isThrottled:
		case l.handover != nil || isSelected && !m.isDeferrableNotice(pending):
			r.sendPendingAppend(m, &peer.appends)
		case !l.isAppendTimerArmed && len(pending.Entries) > 0:
			r.armAppendTimer(m, l)
		}
	}
}

// tickAppends precedes a heartbeat, which announces the commit of the entries that p is known to hold.
func (r *Replica) tickAppends(m *member, p *peer) {
	q, budget := &p.appends, r.getCatchUpBudget(m, p)
	q.isThrottled = false
	switch {
	case q.pending == nil:
		q.last = appendEnd{} // The next empty append repairs a loss.
	case len(q.pending.Entries) == 0 && getMatchIndex(m.node, q.last.to) >= q.last.lastIndex:
		q.pending = nil
	case budget > 0 && len(q.pending.Entries) > budget:
		r.sendAppendPrefix(m, q, budget)
	default:
		r.sendPendingAppend(m, q)
	}
	q.isThrottled = budget > 0
}

// isDeferrableNotice reports whether message only announces the commit of entries that followers have already executed.
func (m *member) isDeferrableNotice(message *raftpb.Message) bool {
	commitIndex := message.GetCommit()
	return len(message.Entries) == 0 && m.speculation != nil && m.speculation.covers(commitIndex) &&
		commitIndex > m.leadership.announcedIndex
}

// AnnounceCommit implements group.Replica.
func (r *Replica) AnnounceCommit() {
	r.post(func() {
		if m := r.member; m != nil && m.leadership != nil {
			m.leadership.announcedIndex = r.config.Log.GetLastPosition().Index
			r.queueReady()
		}
	})
}

// armAppendTimer is aligned, like the tick, so that a node's groups share a write to each peer and a sync there.
func (r *Replica) armAppendTimer(m *member, l *leadership) {
	stepDelayAppend.Record()
	l.isAppendTimerArmed = true
	r.postAfter(maxAppendDelay-r.config.RaftLoop.GetElapsed()%maxAppendDelay, func() {
		if l.isAppendTimerArmed = false; m.leadership == l {
			for _, peer := range l.peers {
				if q := &peer.appends; len(q.pending.GetEntries()) >= minTimedEntries || q.last.lastIndex > m.commitIndex {
					r.sendPendingAppend(m, q)
				}
			}
		}
	})
}
