package core

import (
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

// isSendQueueFull counts the sends of command's module, and those of protocol 1, whose sender is unknown.
func (q *SendQueue) isSendQueueFull(command *wire.Command) bool {
	queuedBytes := q.metadata.Sends.GetQueuedBytes()
	for _, summary := range q.metadata.Sends.GetSubqueues() {
		if summary.SenderModule != command.Module && summary.SenderModule != "" {
			queuedBytes -= summary.QueuedBytes
		}
	}
	return queuedBytes >= maxQueuedSendBytes || queuedBytes >= maxQueuedSendBytesForClients && !isSent(command.Id)
}

// limitSends returns outcome unless it must not commit: it has a send for this partition's
// full queue or for one of fullPartitions, or it is the failure of a send that will be retried.
func (q *SendQueue) limitSends(c *call, outcome *corepb.Outcome, fullPartitions []uint32) *corepb.Outcome {
	overflows := slices.ContainsFunc(outcome.Sends, func(send *corepb.Send) bool {
		partition := q.locator.getPartition(send.Entity)
		return partition == q.partition && q.isSendQueueFull(c.command) ||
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
