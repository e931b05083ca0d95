package readcheck

// This file repeats the reads of other replicas' checks. See checker.go.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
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

// Witness reads at the requested entry, or at a later committed one if it has passed that.
//
// A strong read names its leader's term, which is that of the entry too. An executed entry with that index and term is
// therefore the leader's, whether or not it commits, and the leader answers only after the commit.
type Witness struct {
	Config
	waiting      []waitingCheck
	waitingBytes int
}

// ReceiveRequest replies now, or once this replica has reached the requested entry.
func (w *Witness) ReceiveRequest(from group.NodeID, message *corepb.ReadCheckRequest) {
	if !w.Floor.AdmitReadCheck(message, w.Loop.GetElapsed()) {
		return
	}
	w.AnnounceCommit()
	check := waitingCheck{message, from, w.Loop.GetElapsed(), message.SizeVT()}
	if !w.replyIfReached(check) && len(w.waiting) < maxWaitingCheckCount && w.waitingBytes < maxWaitingCheckBytes {
		w.waiting, w.waitingBytes = append(w.waiting, check), w.waitingBytes+check.byteCount
	}
}

// ServeWaiting follows each execution, each commit and each idle tick.
func (w *Witness) ServeWaiting() {
	if len(w.waiting) == 0 {
		return
	}
	now := w.Loop.GetElapsed()
	w.waiting = slices.DeleteFunc(w.waiting, func(check waitingCheck) bool {
		isDone := now-check.arrival >= request.Timeout || w.replyIfReached(check)
		if isDone {
			w.waitingBytes -= check.byteCount
		}
		return isDone
	})
}

// replyIfReached returns false if check must wait.
func (w *Witness) replyIfReached(check waitingCheck) bool {
	committed, store := w.Committed, w.GetCommittedStore()
	if w.GetMachine() == nil || committed.Position.Epoch != check.Epoch {
		return false
	}
	if committed.Position.Index < check.Index {
		if store = w.FindExecutedStore(check.Index, check.Term); store == nil {
			return false
		}
	}
	reply := &corepb.ReadCheckReply{Id: check.Id, Digest: state.RepeatReads(store, check.ReadSet)}
	if committed.Position.Index > check.Index {
		reply.SessionToken = committed.EncodePositions()
	}
	if store.Err() == nil { // The next entry or tick reports the fault.
		w.SendPeerMessage(check.from, w.ID, &corepb.PeerMessage{ReadCheckReply: reply})
	}
	return true
}
