package executor

import (
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

// delegate makes the sends that one other node has decided on (delegator.go). It keeps the contract of
// Client.StartCall for that node, although the network may delay and duplicate requests: a send is transmitted
// at most once, only in its scope, and only while a trusted clock shows that the decision is recent.
type delegate struct {
	dispatcher *Dispatcher
	leader     group.NodeID
	// lastID belongs to the dispatcher's loop. It outlives the leader's process.
	lastID  uint64
	replies *batcher[addressedReply]
}

type addressedReply struct {
	*budgetpb.DelegatedReply
	leaderIncarnation uint64
}

// ReceiveDelegation accepts the payload of a network.KindDelegation message.
func (d *Dispatcher) ReceiveDelegation(from group.NodeID, payload []byte) error {
	message := &budgetpb.DelegationMessage{}
	if err := message.UnmarshalVT(payload); err != nil || d.config.Loop.GetQueueLength() >= maxQueuedTasks {
		return err
	}
	d.config.Loop.Post(func() {
		if request := message.GetRequest(); request != nil {
			d.getDelegate(from).handleRequest(message.LeaderIncarnation, request)
		} else if response := message.GetResponse(); response != nil && message.LeaderIncarnation == d.incarnation {
			d.delegator.handleResponse(from, response)
		}
	})
	return nil
}

func (d *Dispatcher) getDelegate(leader group.NodeID) *delegate {
	if d.delegates[leader] == nil {
		created := &delegate{dispatcher: d, leader: leader}
		created.replies = &batcher[addressedReply]{loop: d.config.Loop, sendBatch: created.sendReplies}
		d.delegates[leader] = created
	}
	return d.delegates[leader]
}

func (d *Dispatcher) sendDelegation(to group.NodeID, message *budgetpb.DelegationMessage) bool {
	encoded := network.Message{Kind: network.KindDelegation, Payload: wire.Marshal(message)}
	return d.config.Network.Send(to, network.LaneNormal, encoded)
}

// listScopes returns the current scope of each gateway.
func (d *Dispatcher) listScopes() (scopes []uint64) {
	for _, target := range d.limiters {
		scopes = append(scopes, d.config.Client.GetScope(target.gateway))
	}
	return scopes
}

func (g *delegate) handleRequest(leaderIncarnation uint64, request *budgetpb.DelegationRequest) {
	if len(request.Sends) == 0 || request.DelegateIncarnation != g.dispatcher.incarnation {
		g.sendResponse(leaderIncarnation, nil)
		return
	}
	for _, send := range request.Sends {
		// A lower ID gets no refusal, because it may be the duplicate of a send that was made.
		if send.Id > g.lastID {
			g.lastID = send.Id
			g.startSend(leaderIncarnation, send)
		}
	}
}

func (g *delegate) startSend(leaderIncarnation uint64, send *budgetpb.DelegatedSend) {
	config, target := &g.dispatcher.config, g.dispatcher.getLimiter(send.Gateway)
	timeout := time.Duration(send.TimeoutNanos)
	remaining := time.Duration(send.NotAfterUnixNanos - config.Loop.GetUnixNanos())
	isRecent := remaining > 0 && (timeout-remaining).Abs() <= stallThreshold && config.IsClockTrusted()
	if !isRecent || target == nil || send.Scope != config.Client.GetScope(target.gateway) {
		stepDelegationRefused.Record()
		g.replies.addItem(addressedReply{&budgetpb.DelegatedReply{Id: send.Id, Refused: true}, leaderIncarnation}, 0)
		return
	}
	config.Client.StartCall(Call{
		Gateway: target.gateway, Scope: send.Scope, Key: send.Key, Body: send.Body, Traceparent: send.Traceparent,
		NotAfterUnixNanos: send.NotAfterUnixNanos, SendByUnixNanos: send.SendByUnixNanos,
		Timeout: min(remaining, timeout),
	}, func(reply Reply) {
		encoded := &budgetpb.DelegatedReply{
			Id: send.Id, Status: uint32(reply.Status), NotSent: reply.NotSent, Replayed: reply.Replayed,
			RetryAfterNanos: int64(reply.RetryAfter), Body: reply.Body,
			Refused: errors.Is(reply.Err, ErrSendLeaseExpired),
		}
		if reply.IsUnattributed {
			encoded.Status, encoded.UnattributedStatus = 0, encoded.Status
		}
		if reply.Err != nil {
			encoded.Error = reply.Err.Error()
		}
		g.replies.addItem(addressedReply{encoded, leaderIncarnation}, encoded.SizeVT())
	})
}

// sendReplies discards the replies to an earlier process of the leader, whose outcomes are unknown to its successor.
func (g *delegate) sendReplies(batch []addressedReply) {
	newest := batch[0]
	for _, reply := range batch {
		if reply.Id > newest.Id {
			newest = reply
		}
	}
	replies := make([]*budgetpb.DelegatedReply, 0, len(batch))
	for _, reply := range batch {
		if reply.leaderIncarnation == newest.leaderIncarnation {
			replies = append(replies, reply.DelegatedReply)
		}
	}
	g.sendResponse(newest.leaderIncarnation, replies)
}

func (g *delegate) sendResponse(leaderIncarnation uint64, replies []*budgetpb.DelegatedReply) {
	d := g.dispatcher
	response := &budgetpb.DelegationResponse{DelegateIncarnation: d.incarnation, LastId: g.lastID, Replies: replies}
	if d.config.GetBusyShare != nil && d.config.IsClockTrusted() {
		response.BusyShare, response.Scopes = d.config.GetBusyShare(), d.listScopes()
	}
	d.sendDelegation(g.leader, &budgetpb.DelegationMessage{
		LeaderIncarnation: leaderIncarnation, Content: &budgetpb.DelegationMessage_Response{Response: response},
	})
}
