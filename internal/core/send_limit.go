package core

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/wire"
)

// A run that would add to its module's share of a send queue at this size is not committed.
// Sent commands have a higher limit, so that a share which clients have filled can still drain.
const (
	maxQueuedSendBytesForClients = 1 << 30
	maxQueuedSendBytes           = 2 << 30
)

// isAnySendShareFull reports whether the module of c, or one that it can call, has filled its share.
func (q *SendQueue) isAnySendShareFull(c *call) bool {
	return q.isSendQueueFull(c.command, c.command.Module) ||
		slices.ContainsFunc(c.linkage.listVersions(), func(version *moduleVersion) bool {
			return q.isSendQueueFull(c.command, version.Manifest.Module)
		})
}

// countQueuedBytes counts the sends of senderModule, and those of protocol 1, whose sender is unknown.
func (q *SendQueue) countQueuedBytes(senderModule string) uint64 {
	queuedBytes := q.metadata.Sends.GetQueuedBytes()
	for _, summary := range q.metadata.Sends.GetSubqueues() {
		if summary.SenderModule != senderModule && summary.SenderModule != "" {
			queuedBytes -= summary.QueuedBytes
		}
	}
	return queuedBytes
}

func (q *SendQueue) isSendQueueFull(command *wire.Command, senderModule string) bool {
	queuedBytes := q.countQueuedBytes(senderModule)
	for _, forwarded := range q.metadata.ForwardedSends {
		if forwarded.SenderModule == senderModule {
			queuedBytes += forwarded.ByteCount
		}
	}
	for _, backlog := range q.metadata.PeerBacklogs {
		if backlog.SenderModule == senderModule {
			queuedBytes = max(queuedBytes, backlog.ByteCount)
		}
	}
	return queuedBytes >= maxQueuedSendBytes || queuedBytes >= maxQueuedSendBytesForClients && !isSent(command.Id)
}

// limitSends returns outcome unless it must not commit: it has a send for this partition's
// full queue or for one of fullPartitions, or it is the failure of a send that will be retried.
func (q *SendQueue) limitSends(c *call, outcome *corepb.Outcome, fullPartitions []uint32) *corepb.Outcome {
	overflows := slices.ContainsFunc(outcome.Sends, func(send *corepb.Send) bool {
		partition, senderModule := q.locator.getPartition(send.Entity), cmp.Or(send.SenderModule, c.command.Module)
		return partition == q.partition && q.isSendQueueFull(c.command, senderModule) ||
			slices.Contains(fullPartitions, uint32(partition))
	})
	switch {
	case overflows && c.send == nil:
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL}
	case overflows:
		cause := &wire.Rejection{Code: failureQueueFull, Message: "the module's share of a send queue is full"}
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED, Rejection: cause}
	case c.send != nil && execution.IsRuntimeRejection(outcome.Rejection.GetCode()):
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED, Rejection: outcome.Rejection}
	}
	return outcome
}
