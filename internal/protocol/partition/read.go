package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// requestCommit makes the leader send this follower the entry at index and its commit, if it has delayed them.
func (p *Partition) requestCommit(index uint64) {
	if leaderNode := p.status.Leader; leaderNode != 0 && leaderNode != p.config.NodeID && index != p.outputs.requestedIndex {
		p.outputs.requestedIndex = index
		p.view.SendPeerMessage(leaderNode, p.config.ID, &corepb.PeerMessage{CommitRequested: true})
	}
}

// addRead holds response, which was read from the machine after r arrived, until a later round shows that this replica led.
func (l *leader) addRead(r *request.Request, response *wire.Response) {
	l.reads = append(l.reads, request.HeldAnswer{Request: r, Response: response, Index: l.outputs.getExecutedIndex()})
	l.triggerPropose()
}

// confirmReads begins a ReadIndex round for the reads that no entry will confirm soon.
func (l *leader) confirmReads() {
	reads := l.reads
	if l.reads = nil; len(reads) == 0 {
		return
	}
	l.config.Replica.ConfirmRead(func(isConfirmed bool) {
		if isConfirmed && !l.isStopped() {
			l.holdAnswers(reads...)
		} else {
			l.requests.RedirectReads(reads)
		}
	})
}
