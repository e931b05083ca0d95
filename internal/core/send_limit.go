package core

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/wire"
)

// A run that would add to a send queue of this size is not committed. Sent commands have
// a higher limit, so that a queue which clients have filled can still drain.
const (
	maxQueuedSendBytesForClients = 1 << 30
	maxQueuedSendBytes           = 2 << 30
)

func (m *Machine) isSendQueueFull(command *wire.Command) bool {
	queuedBytes := m.metadata.Sends.GetQueuedBytes()
	return queuedBytes >= maxQueuedSendBytes || queuedBytes >= maxQueuedSendBytesForClients && !isSent(command.Id)
}

// limitSends returns outcome, or a refusal if it has a send for this partition's full queue or for one of fullPartitions.
func (m *Machine) limitSends(c *call, outcome *corepb.Outcome, fullPartitions []uint32) *corepb.Outcome {
	for _, send := range outcome.Sends {
		partition := m.getPartition(send.Entity)
		if partition == m.config.Partition && m.isSendQueueFull(c.command) || slices.Contains(fullPartitions, uint32(partition)) {
			return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL}
		}
	}
	return outcome
}

func makeDiscardKey(target string) []byte { return append([]byte{discardPrefix}, target...) }

// discardBlockedSends marks the sends to target, "module/handler", that are due by now.
// Each is dropped if its next try is blocked too, so no entry has to scan the queue.
func (m *Machine) discardBlockedSends(target string) Result {
	if m.metadata.Sends.GetBlockedCount() == 0 {
		return refuse(wire.Code_CODE_NOT_FOUND, "partition %d has no blocked send", m.config.Partition)
	}
	m.store.Set(makeDiscardKey(target), binary.BigEndian.AppendUint64(nil, uint64(m.metadata.LogUnixNanos)))
	return Result{}
}

func (m *Machine) isDiscarded(command *wire.Command) bool {
	stored := m.store.Get(makeDiscardKey(command.Module + "/" + command.Handler))
	return len(stored) == 8 && getIDMillis(command.Id)*nanosPerMillisecond <= int64(binary.BigEndian.Uint64(stored))
}
