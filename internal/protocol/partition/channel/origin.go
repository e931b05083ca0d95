package channel

// A restore keeps a logged batch only if it keeps the entry that built it, even if the batch has no message.
// Every batch therefore names that entry and its causes. It does so under every protocol version,
// because a partition that has not logged an upgrade yet can pass on a dependency on one that has.

import (
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/session"
)

// batchOrigin describes the released entry from which a batch was built.
type batchOrigin struct {
	positions         []byte
	index, rootPrefix uint64
}

func (o *batchOrigin) addToBatch(batch *corepb.ChannelBatch) {
	batch.Positions, batch.SenderIndex, batch.SenderRootPrefix = o.positions, o.index, o.rootPrefix
}

// copyFromBatch overwrites the bytes of o.positions.
func (o *batchOrigin) copyFromBatch(batch *corepb.ChannelBatch) {
	*o = batchOrigin{append(o.positions[:0], batch.Positions...), batch.SenderIndex, batch.SenderRootPrefix}
}

func (t *Table) getOrigin() *batchOrigin {
	if t.origin.positions == nil {
		t.origin.positions = t.released.EncodePositions()
		if t.released.Archive.HasOutputCommit {
			t.origin.index, t.origin.rootPrefix = t.released.TokenPosition.Index, core.GetRootPrefix(t.released.AuditRoot)
		}
	}
	return &t.origin
}

// OmitKnownPositions takes the items of the next entry, and leaves each batch only the positions that it advances.
// That entry can commit only after all that the machine has executed, so every replica has the others.
func (t *Table) OmitKnownPositions(items []*corepb.Item) {
	for _, item := range items {
		if batch := item.GetChannelBatch(); batch != nil {
			batch.Positions = t.machine.GetChannels().OmitKnownPositions(batch.Positions)
		}
	}
}

// copyAcknowledgement returns the acknowledgement, with its origin, for the log.
func (c *peerChannel) copyAcknowledgement() *corepb.ChannelBatch {
	a := c.acknowledgement
	batch := &corepb.ChannelBatch{
		Sender: uint32(c.peer), SenderEpoch: a.senderEpoch, Received: a.received, Mismatch: a.isMismatch, DecidedReferenceVersion: a.decidedReferenceVersion,
	}
	c.acknowledgementOrigin.addToBatch(batch)
	return batch.CloneVT()
}

// dropUnusedPositions frees the positions of channel's acknowledgement if ProposeAcknowledgements can never log that.
// Each leader would otherwise keep a copy for every peer, and the cluster's memory would grow with the cube of the partitions.
func (t *Table) dropUnusedPositions(channel *peerChannel) {
	table := t.machine.GetChannels()
	if channel.getAcknowledgedSequence() <= table.GetChannel(channel.peer).GetAcknowledged().GetSequence() &&
		table.CoversPosition(session.Position{Partition: channel.peer, Epoch: channel.epoch}) {
		channel.acknowledgementOrigin.positions = nil
	}
}
