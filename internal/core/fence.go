package core

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// IsIDBefore reports whether id has the length of a command ID, and is stamped before unixNanos.
func IsIDBefore(id []byte, unixNanos int64) bool {
	return len(id) == commandIDBytes && isStampedBefore(id, unixNanos)
}

// MayMeetFence reports whether the ID of command is before this partition's fence, or may be before that of
// another partition that it needs. The result may differ between replicas, so no entry may depend on it.
func (m *Machine) MayMeetFence(command *wire.Command) bool {
	switch {
	case IsIDBefore(command.GetId(), m.metadata.FenceUnixNanos):
		return true
	case !IsIDBefore(command.GetId(), m.channels.maxPeerFenceUnixNanos):
		return false
	}
	resolved, refusal := m.modules.resolveActiveCall(&schema.Resolver{}, command)
	return refusal.Code == wire.Code_CODE_OK && !resolved.isAllLocal
}

// estimatePeerFence takes a batch before channel records its epoch. That epoch began before the current entry.
func (t *ChannelTable) estimatePeerFence(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	if batch.SenderEpoch > channel.PeerEpoch && batch.ComparisonRequested {
		t.maxPeerFenceUnixNanos = t.metadata.LogUnixNanos + MaxClockSkewNanos + fenceMarginNanos
	}
}
