package partition

// This file repeats the reads of other replicas' checks. See read_check.go.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// Past these bounds on the requests that wait for a commit, a request is dropped, and its sender repeats it.
const (
	maxWaitingCheckCount = 4096
	maxWaitingCheckBytes = 4 << 20
)

type waitingCheck struct {
	*corepb.ReadCheckRequest
	from      group.NodeID
	arrival   time.Duration
	byteCount int
}

// readWitness reads committed state only, and at the requested entry unless it has passed that one.
type readWitness struct {
	partition    *Partition
	waiting      []waitingCheck
	waitingBytes int
}

func (w *readWitness) receiveRequest(from group.NodeID, message *corepb.ReadCheckRequest) {
	p := w.partition
	if !p.timeFloor.admitReadCheck(message, p.loop.GetElapsed()) {
		return
	}
	p.announceCommit()
	check := waitingCheck{message, from, p.loop.GetElapsed(), message.SizeVT()}
	if !w.replyIfCommitted(check) && len(w.waiting) < maxWaitingCheckCount && w.waitingBytes < maxWaitingCheckBytes {
		w.waiting, w.waitingBytes = append(w.waiting, check), w.waitingBytes+check.byteCount
	}
}

// serveWaiting follows each commit and each idle tick.
func (w *readWitness) serveWaiting() {
	if len(w.waiting) == 0 {
		return
	}
	now := w.partition.loop.GetElapsed()
	w.waiting = slices.DeleteFunc(w.waiting, func(check waitingCheck) bool {
		isDone := now-check.arrival >= requestTimeout || w.replyIfCommitted(check)
		if isDone {
			w.waitingBytes -= check.byteCount
		}
		return isDone
	})
}

// replyIfCommitted returns false if check must wait.
func (w *readWitness) replyIfCommitted(check waitingCheck) bool {
	p := w.partition
	committed, store := &p.outputs.committed, p.config.Store
	if p.machine == nil || committed.Position.Epoch != check.Epoch || committed.Position.Index < check.Index {
		return false
	}
	if len(p.outputs.uncommitted) > 0 {
		store = p.config.CommittedStore
	}
	reply := &corepb.ReadCheckReply{Id: check.Id, Digest: state.RepeatReads(store, check.ReadSet)}
	if committed.Position.Index > check.Index {
		reply.SessionToken = committed.EncodePositions()
	}
	if store.Err() == nil { // The next entry or tick reports the fault.
		p.sendPeerMessage(check.from, p.config.ID, &corepb.PeerMessage{ReadCheckReply: reply})
	}
	return true
}

// announceCommit keeps a leader from delaying the commit index for which the followers' replies wait.
func (p *Partition) announceCommit() {
	if p.leader != nil {
		p.config.Replica.AnnounceCommit()
	}
}
