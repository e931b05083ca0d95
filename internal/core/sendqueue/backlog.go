package sendqueue

// A home must queue every forwarded send: the send has committed, and leaving it in the channel would block transactions.
// From protocol 3, a home whose share for a module is full therefore tells each partition that forwards it more.
// That partition applies the limit to the module's sends to that home, until the home reports otherwise.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/version"
)

func matchBacklog(peer uint32, senderModule string) func(*corepb.SendBacklog) bool {
	return func(backlog *corepb.SendBacklog) bool {
		return backlog.Peer == peer && backlog.SenderModule == senderModule
	}
}

// MeasureBacklog returns SendBacklog.byte_count for senderModule.
func (q *Queue) MeasureBacklog(senderModule string) uint64 {
	switch queuedBytes := q.countQueuedBytes(senderModule); {
	case queuedBytes >= MaxQueuedSendBytes:
		return MaxQueuedSendBytes
	case queuedBytes >= MaxQueuedSendBytesForClients:
		return MaxQueuedSendBytesForClients
	}
	return 0
}

// QueueForwardedSend queues a send from peer, which from then on gets reports of a full share.
func (q *Queue) QueueForwardedSend(send *corepb.Send, peer uint32) {
	q.QueueSend(send)
	reported := &q.metadata.ReportedBacklogs
	if version.SendBacklogLimit.AppliesAt(q.metadata.Version) && q.MeasureBacklog(send.SenderModule) > 0 &&
		!slices.ContainsFunc(*reported, matchBacklog(peer, send.SenderModule)) {
		*reported = append(*reported, &corepb.SendBacklog{SenderModule: strings.Clone(send.SenderModule), Peer: peer})
	}
}

// RecordPeerBacklog replaces a peer's last report of a module's share.
func (q *Queue) RecordPeerBacklog(backlog *corepb.SendBacklog) {
	q.metadata.PeerBacklogs = slices.DeleteFunc(q.metadata.PeerBacklogs, matchBacklog(backlog.Peer, backlog.SenderModule))
	if backlog.ByteCount > 0 {
		q.metadata.PeerBacklogs = append(q.metadata.PeerBacklogs,
			&corepb.SendBacklog{SenderModule: strings.Clone(backlog.SenderModule), Peer: backlog.Peer, ByteCount: backlog.ByteCount})
	}
}

// AppendFullHomes appends the peers that have reported a share of senderModule to which command may not add.
func (q *Queue) AppendFullHomes(homes []uint32, command *wire.Command, senderModule string) []uint32 {
	for _, backlog := range q.metadata.PeerBacklogs {
		if backlog.SenderModule == senderModule && reachesSendLimit(command, backlog.ByteCount) && !slices.Contains(homes, backlog.Peer) {
			homes = append(homes, backlog.Peer)
		}
	}
	return homes
}

// isSentToAny reports whether the home of send, which a run with writes has made, is on one of partitions.
// A send that no version accepts has no home, and counts only toward the queue in which it is blocked.
func (q *Queue) isSentToAny(partitions []uint32, send *corepb.Send, writes []*corepb.Row) bool {
	if len(partitions) == 0 {
		return false
	}
	if rowKey := send.TimerRowKey; len(rowKey) > 0 {
		send = &corepb.Send{}
		index := slices.IndexFunc(writes, func(write *corepb.Row) bool { return bytes.Equal(write.Key, rowKey) })
		if index < 0 || len(writes[index].Value) == 0 {
			return false // The run has cancelled the timer.
		}
		q.store.DecodeRecord(rowKey, writes[index].Value[1:], send)
	}
	handler, err := runner.FindReceivingHandler(send.Command, q.modules.GetVersion(send.AcceptingCodeHash))
	if err != nil {
		return false
	}
	declared, err := handler.Resolve(send.Command.Payload)
	return err == nil && slices.Contains(partitions, uint32(q.locator.GetPartition(declared[0].Entity)))
}
