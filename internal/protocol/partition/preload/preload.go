// Package preload answers the staging of a module version.
package preload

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
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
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

// Preloader asks the followers whether they have compiled a version, and answers as one.
type Preloader struct {
	*view.Replica
	// HoldAnswer answers a request once the last executed entry may leave.
	HoldAnswer func(*request.Request, *wire.Response)

	// replies are the newest replies in this term of leadership.
	replies []preloadReply
}

// EndTerm follows the end of leadership.
func (p *Preloader) EndTerm() { p.replies = nil }

// AnswerWhenCompiled takes a request for a version that is stored already.
func (p *Preloader) AnswerWhenCompiled(r *request.Request) {
	if r.IsAnswered() {
		return
	}
	if !p.IsLeading() {
		p.Requests.Redirect(r)
		return
	}
	codeHash := r.GetStageModule().CodeHash
	isCompiled, compiledCount := p.GetMachine().GetModules().PreloadVersion(codeHash), 0
	if !p.CheckMachine() {
		return
	}
	for _, node := range p.Status.Voters {
		// An older reply may precede a restart of the follower.
		isReply := func(reply preloadReply) bool {
			return reply.node == node && reply.time >= r.Arrival && bytes.Equal(reply.codeHash, codeHash)
		}
		if node == p.NodeID || slices.ContainsFunc(p.replies, isReply) {
			compiledCount++
		} else {
			p.SendPeerMessage(node, p.ID, &corepb.PeerMessage{PreloadRequest: codeHash})
		}
	}
	if isCompiled && 2*compiledCount > len(p.Status.Voters) {
		p.HoldAnswer(r, &wire.Response{})
	} else {
		p.Loop.PostAfter(compilePollInterval, func() { p.AnswerWhenCompiled(r) })
	}
}

// ReceivePreloadMessage ignores any other message.
func (p *Preloader) ReceivePreloadMessage(from group.NodeID, message *corepb.PeerMessage) {
	switch {
	case len(message.PreloadRequest) > 0 && p.GetMachine() != nil:
		if isCompiled := p.GetMachine().GetModules().PreloadVersion(message.PreloadRequest); p.CheckMachine() && isCompiled {
			p.SendPeerMessage(from, p.ID, &corepb.PeerMessage{PreloadReply: message.PreloadRequest})
		}
	case len(message.PreloadReply) > 0 && p.IsLeading():
		replies := p.replies
		replies = append(replies, preloadReply{from, message.PreloadReply, p.Loop.GetElapsed()})
		p.replies = replies[max(len(replies)-maxPreloadReplyCount, 0):]
	}
}
