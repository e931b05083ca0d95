package sendqueue

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
)

// A run that would add to its module's share of a send queue at this size is not committed.
// Sent commands have a higher limit, so that a share which clients have filled can still drain.
const (
	MaxQueuedSendBytesForClients = 1 << 30
	MaxQueuedSendBytes           = 2 << 30
)

// RecordFullShares adds to attempt the queues in which the module of c, or one that it can call, has filled its share.
func (q *Queue) RecordFullShares(attempt *corepb.Attempt, c *runner.Call) {
	isFull := false
	recordModule := func(module string) {
		isFull = isFull || q.IsSendQueueFull(c.Command, module)
		attempt.FullHomes = q.AppendFullHomes(attempt.FullHomes, c.Command, module)
	}
	recordModule(c.Command.Module)
	for _, callee := range c.Linkage.ListVersions() {
		recordModule(callee.Manifest.Module)
	}
	if isFull {
		attempt.FullPartitions = append(attempt.FullPartitions, uint32(q.partition))
	}
}

// countQueuedBytes counts the sends of senderModule, and those of protocol 1, whose sender is unknown.
func (q *Queue) countQueuedBytes(senderModule string) uint64 {
	queuedBytes := q.metadata.Sends.GetQueuedBytes()
	for _, summary := range q.metadata.Sends.GetSubqueues() {
		if summary.SenderModule != senderModule && summary.SenderModule != "" {
			queuedBytes -= summary.QueuedBytes
		}
	}
	return queuedBytes
}

// IsSendQueueFull reports whether command may not add to the queued and forwarded sends of senderModule.
func (q *Queue) IsSendQueueFull(command *wire.Command, senderModule string) bool {
	queuedBytes := q.countQueuedBytes(senderModule)
	for _, forwarded := range q.metadata.ForwardedSends {
		if forwarded.SenderModule == senderModule {
			queuedBytes += forwarded.ByteCount
		}
	}
	return reachesSendLimit(command, queuedBytes)
}

func reachesSendLimit(command *wire.Command, queuedBytes uint64) bool {
	return queuedBytes >= MaxQueuedSendBytes || queuedBytes >= MaxQueuedSendBytesForClients && !state.IsSent(command.Id)
}

// LimitSends returns outcome unless it must not commit: it has a send for this partition's
// full queue, for one that attempt names or for a full home, or it is the failure of a send that will be retried. attempt may be nil.
func (q *Queue) LimitSends(c *runner.Call, outcome *corepb.Outcome, attempt *corepb.Attempt) *corepb.Outcome {
	overflows := slices.ContainsFunc(outcome.Sends, func(send *corepb.Send) bool {
		partition, senderModule := q.locator.GetPartition(send.Entity), cmp.Or(send.SenderModule, c.Command.Module)
		return partition == q.partition && q.IsSendQueueFull(c.Command, senderModule) ||
			slices.Contains(attempt.GetFullPartitions(), uint32(partition)) ||
			q.isSentToAny(q.AppendFullHomes(slices.Clip(attempt.GetFullHomes()), c.Command, senderModule), send, outcome.Writes)
	})
	switch {
	case overflows && c.Send == nil:
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL}
	case overflows:
		cause := &wire.Rejection{Code: failureQueueFull, Message: "the module's share of a send queue is full"}
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED, Rejection: cause}
	case c.Send != nil && execution.IsRuntimeRejection(outcome.Rejection.GetCode()):
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED, Rejection: outcome.Rejection}
	}
	return outcome
}
