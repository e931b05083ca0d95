package partition

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	defaultListedEffects = 100
	maxListedEffects     = 1000
	maxListedEffectBytes = 4 << 20
)

// runWhenCurrent calls read once this replica has applied everything that was acknowledged before r arrived.
func (p *Partition) runWhenCurrent(r *request, read func()) {
	if p.leader == nil {
		p.requests.redirect(r)
		return
	}
	p.config.Replica.ConfirmRead(func(confirmed bool) {
		if !confirmed {
			p.requests.redirect(r)
		} else if !r.IsAnswered() {
			read()
		}
	})
}

// requestCommit makes the leader send this follower the entry at index and its commit, if it has delayed them.
func (p *Partition) requestCommit(index uint64) {
	leaderNode := p.status.Leader
	if leaderNode != 0 && leaderNode != p.config.NodeID && index != p.outputs.requestedIndex {
		p.outputs.requestedIndex = index
		p.sendPeerMessage(leaderNode, p.config.ID, &corepb.PeerMessage{CommitRequested: true})
	}
}

func (p *Partition) serveEffectList(r *request, operation *wire.ListEffectsRequest) {
	if operation.Scan != nil {
		p.serveMatchingScan(r, operation)
		return
	}
	if operation.Limit > maxListedEffects {
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"limit is %d, expected at most %d", operation.Limit, maxListedEffects)
		return
	}
	limit := int(operation.Limit)
	if limit == 0 {
		limit = defaultListedEffects
	}
	p.runWhenCurrent(r, func() {
		list, byteCount := &wire.EffectList{}, 0
		outboxes, firstSequence := p.machine.GetOutboxes(), operation.FirstSequence
		outboxes.ScanIntents(operation.Gateway, operation.Pending, firstSequence, func(intent *wire.Intent) bool {
			list.Intents = append(list.Intents, intent)
			byteCount += len(intent.Payload)
			return len(list.Intents) < limit && byteCount < maxListedEffectBytes
		})
		if p.checkMachine() {
			p.holdAnswer(r, &wire.Response{Detail: &wire.Response_Effects{Effects: list}})
		}
	})
}
