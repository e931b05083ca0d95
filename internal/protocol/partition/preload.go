package partition

// A version counts as staged only once a majority of replicas has compiled it.
// If it were activated sooner, their apply loops would stall on the first
// command. A rollback adds no entry to the log, so the leader asks the followers directly.

import (
	"bytes"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	compilePollInterval = 50 * time.Millisecond
	// maxPreloadReplyCount covers every follower in every deployment that can be in progress.
	maxPreloadReplyCount = 256
)

type preloadReply struct {
	node     group.NodeID
	codeHash []byte
	time     time.Duration
}

func (p *Partition) answerWhenCompiled(r *request) {
	if r.IsAnswered() {
		return
	}
	if p.leader == nil {
		p.requests.redirect(r)
		return
	}
	codeHash := r.GetStageModule().CodeHash
	isCompiled, compiledCount := p.machine.GetModules().PreloadVersion(codeHash), 0
	if !p.checkMachine() {
		return
	}
	for _, node := range p.status.Voters {
		// An older reply may precede a restart of the follower.
		isReply := func(reply preloadReply) bool {
			return reply.node == node && reply.time >= r.arrival && bytes.Equal(reply.codeHash, codeHash)
		}
		if node == p.config.NodeID || slices.ContainsFunc(p.leader.preloadReplies, isReply) {
			compiledCount++
		} else {
			p.sendPeerMessage(node, p.config.ID, &corepb.PeerMessage{PreloadRequest: codeHash})
		}
	}
	if isCompiled && 2*compiledCount > len(p.status.Voters) {
		p.holdAnswer(r, &wire.Response{})
	} else {
		p.loop.PostAfter(compilePollInterval, func() { p.answerWhenCompiled(r) })
	}
}

// receivePreloadMessage ignores any other message.
func (p *Partition) receivePreloadMessage(from group.NodeID, message *corepb.PeerMessage) {
	switch {
	case len(message.PreloadRequest) > 0 && p.machine != nil:
		if isCompiled := p.machine.GetModules().PreloadVersion(message.PreloadRequest); p.checkMachine() && isCompiled {
			p.sendPeerMessage(from, p.config.ID, &corepb.PeerMessage{PreloadReply: message.PreloadRequest})
		}
	case len(message.PreloadReply) > 0 && p.leader != nil:
		replies := p.leader.preloadReplies
		replies = append(replies, preloadReply{from, message.PreloadReply, p.loop.GetElapsed()})
		p.leader.preloadReplies = replies[max(len(replies)-maxPreloadReplyCount, 0):]
	}
}
