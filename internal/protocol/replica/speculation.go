package replica

// Execution on append. Every replica executes an entry while its log syncs, and a
// follower's acknowledgement carries the resulting digest. Commit waits for execution for
// two ticks of the node at most: a digest that misses its acknowledgement travels alone.
//
// Only entries of the current leader are executed early, and only after one of its
// entries has committed. No log is truncated under one leader, so it is enough to roll
// back whenever the term changes. A follower that only suspects its leader keeps the entries for a while:
// load causes false suspicions, and a rollback for each would add to that load.

import (
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// maxUncommittedEntries bounds the undo logs of the state. A follower that is further behind executes at commit.
// It exceeds the entries that a leader with a distant quorum has in flight.
const maxUncommittedEntries = 40

var (
	stepExecuteOnAppend = probe.NewStep("replica.execute_on_append")
	stepDeferExecution  = probe.NewStep("replica.defer_execution")
	stepRollBack        = probe.NewStep("replica.roll_back")
)

// speculation is the state of execution on append under one leader in one term.
type speculation struct {
	term uint64
	// The entries from firstIndex to postedIndex were posted for execution before their commit.
	// These belong to the raft loop.
	firstIndex, postedIndex uint64
	leaderlessTicks         int

	// mutex guards the fields below, which pass a follower's digest from the apply loop to its acknowledgement.
	mutex                 sync.Mutex
	executedIndex, digest uint64
	// finishedIndex is the last posted entry that the apply loop has executed or skipped.
	finishedIndex uint64
	// sentIndex is that of the last digest sent, and acknowledgedIndex that of the last acknowledgement.
	sentIndex, acknowledgedIndex uint64
}

func (s *speculation) covers(index uint64) bool {
	return s.firstIndex <= index && index <= s.postedIndex
}

// storeDigest follows the task for the entries up to postedIndex, which has executed those up to index, or none
// if that is 0. It reports whether an acknowledgement has left without its digest.
func (s *speculation) storeDigest(postedIndex, index, digest uint64) (isLate bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLate, s.finishedIndex = s.acknowledgedIndex > s.finishedIndex, postedIndex
	if index != 0 {
		s.executedIndex, s.digest = index, digest
	}
	return isLate
}

// takeDigest returns the newest digest in memory, or nil if it has been sent. isExecuting
// is true if it confirms nothing new, and a call of sendLateDigest will follow.
func (s *speculation) takeDigest(acknowledgedIndex uint64, memory *replicapb.ExecutedEntry) (executed *replicapb.ExecutedEntry, isExecuting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgedIndex = max(s.acknowledgedIndex, acknowledgedIndex)
	if s.sentIndex == s.executedIndex {
		return nil, s.covers(acknowledgedIndex) && acknowledgedIndex > s.finishedIndex
	}
	s.sentIndex = s.executedIndex
	memory.Term, memory.Index, memory.Digest = s.term, s.executedIndex, s.digest
	return memory, false
}

// executeAppended posts the appended entries to the apply loop, up to the first change of configuration.
func (r *Replica) executeAppended(m *member) {
	firstIndex, lastIndex := r.dispatched.Index+1, r.config.Log.GetLastPosition().Index
	if m.speculation != nil {
		firstIndex = max(firstIndex, m.speculation.postedIndex+1)
	}
	// A follower that trails the commit index is not awaited, and saves the undo record of each write.
	isTrailing := firstIndex < m.commitIndex || m.isTrailing
	if firstIndex > lastIndex || isTrailing || lastIndex-r.dispatched.Index > maxUncommittedEntries ||
		m.node == nil || m.leaderID == 0 || !m.isCaughtUp || r.dispatched.Term != m.term ||
		r.speculator == nil {
		return
	}
	entries, _ := raftStorage{r.config.Log, r}.Entries(firstIndex, lastIndex+1, math.MaxUint64) // None is compacted.
	index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
	if index >= 0 {
		entries = entries[:index]
	}
	if len(entries) == 0 {
		return
	}
	stepExecuteOnAppend.Record()
	if m.speculation == nil {
		m.speculation = &speculation{term: m.term}
	}
	s, postedIndex, isFollower := m.speculation, entries[len(entries)-1].GetIndex(), m.leadership == nil
	if s.postedIndex+1 != firstIndex {
		s.firstIndex = firstIndex
	}
	s.postedIndex = postedIndex
	r.applier.mayYield.Store(false)
	r.config.ApplyLoop.Post(func() {
		executedIndex, digest := r.applier.executeEntries(entries)
		if isFollower && s.storeDigest(postedIndex, executedIndex, digest) {
			r.tasks.post(func() { r.sendLateDigest(m, s) })
		}
	})
}

func (r *Replica) sendLateDigest(m *member, s *speculation) {
	if m.speculation != s || m.leaderID == 0 {
		return
	}
	if executed, _ := s.takeDigest(0, &replicapb.ExecutedEntry{}); executed != nil {
		r.send(m.leaderID, network.LaneNormal, &replicapb.Envelope{ExecutedEntry: executed})
	} else {
		r.config.Ticker.Flush(membership.GetNodeID(m.leaderID))
	}
}

// tickSpeculation runs at each tick of a follower. Without a leader nothing commits, and session reads need the committed state.
func (r *Replica) tickSpeculation(m *member) {
	switch s := m.speculation; {
	case s == nil:
	case m.leaderID != 0:
		s.leaderlessTicks = 0
	case s.leaderlessTicks < health.LeaseTicks:
		s.leaderlessTicks++
	default:
		r.endSpeculation(m)
	}
}

// endSpeculation must precede the dispatch of any entry of another leader.
func (r *Replica) endSpeculation(m *member) {
	if m.speculation != nil {
		m.speculation = nil
		r.config.ApplyLoop.Post(r.applier.rollBack)
	}
}

// postDigests passes the followers' digests to a leader's application. Unless isForced, it
// wakes the apply loop only if a committed entry lacks a majority's digests.
func (r *Replica) postDigests(m *member, isForced bool) {
	l := m.leadership
	if l == nil || len(l.digests) == 0 || r.speculator == nil {
		return
	}
	reportedCount := 1
	for _, peer := range l.peers {
		if peer.postedDigestIndex >= r.dispatched.Index && slices.Contains(m.voterNodes, peer.node) {
			reportedCount++
		}
	}
	if !isForced && reportedCount > len(m.voterNodes)/2 {
		return
	}
	term, digests := m.term, l.digests
	l.digests = nil
	for _, digest := range digests {
		if peer := l.getPeer(digest.Node); peer != nil {
			peer.postedDigestIndex = max(peer.postedDigestIndex, digest.Index)
		}
	}
	r.config.ApplyLoop.Post(func() { r.speculator.ReceiveDigests(term, digests) })
}
