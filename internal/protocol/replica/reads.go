package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxReadRounds bounds the ReadIndex rounds in flight; later reads share the next one.
const maxReadRounds = 2

// readRound is a batch of reads that share one ReadIndex request.
type readRound struct {
	id    uint64
	reads []func(confirmed bool)
	// index is the commit index that a quorum confirmed, or 0.
	index uint64
}

// readQueue holds a leader's reads, oldest first.
type readQueue struct {
	waiting     []func(confirmed bool)
	rounds      []readRound
	lastRoundID uint64
	// finish posts reads to the apply loop.
	finish func(reads []func(confirmed bool), confirmed bool)
}

func (r *Replica) enqueueReads(reads []func(confirmed bool)) {
	// Raft answers for a single voter even before it has committed an entry of its term.
	if m := r.member; m != nil && m.leadership != nil && r.dispatched.Term == m.term {
		m.leadership.reads.waiting = append(m.leadership.reads.waiting, reads...)
		r.queueReady()
		return
	}
	r.finishReads(reads, false)
}

func (r *Replica) finishReads(reads []func(confirmed bool), confirmed bool) {
	if len(reads) > 0 {
		r.config.ApplyLoop.Post(func() { r.applier.finishReads(reads, confirmed) })
	}
}

func (q *readQueue) startRound(node *raft.RawNode) {
	if len(q.waiting) == 0 || len(q.rounds) >= maxReadRounds {
		return
	}
	q.lastRoundID++
	q.rounds = append(q.rounds, readRound{id: q.lastRoundID, reads: q.waiting})
	q.waiting = nil
	node.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.lastRoundID))
}

// releaseReads records states, and posts the confirmed reads behind the entries that they must see.
func (q *readQueue) releaseReads(states []raft.ReadState, dispatchedIndex uint64) {
	for _, state := range states {
		for index := range q.rounds {
			if q.rounds[index].id == binary.LittleEndian.Uint64(state.RequestCtx) {
				q.rounds[index].index = state.Index
			}
		}
	}
	for len(q.rounds) > 0 && q.rounds[0].index != 0 && q.rounds[0].index <= dispatchedIndex {
		q.finish(q.rounds[0].reads, true)
		q.rounds = q.rounds[1:]
	}
}

// requeueRounds gives the reads of all rounds to the next one. Raft completes a pending round only on a
// heartbeat response, which a leader that has become the only replica never gets.
func (q *readQueue) requeueRounds() {
	var reads []func(confirmed bool)
	for _, round := range q.rounds {
		reads = append(reads, round.reads...)
	}
	q.waiting, q.rounds = append(reads, q.waiting...), nil
}

func (q *readQueue) refuseReads() {
	for _, round := range q.rounds {
		q.finish(round.reads, false)
	}
	q.finish(q.waiting, false)
}
