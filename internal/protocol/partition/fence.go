package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// GetFenceUnixNanos returns the deduplication fence. It is safe for concurrent use.
func (p *Partition) GetFenceUnixNanos() int64 { return p.fenceUnixNanos.Load() }

// publishFence follows each change of the status or the fence.
func (p *Partition) publishFence() {
	if p.machine != nil {
		p.fenceUnixNanos.Store(p.machine.GetDedup().GetFenceUnixNanos())
	}
	if p.leader == nil {
		p.leaderFence.Store(nil)
	} else {
		p.leaderFence.Store(new(p.GetFenceUnixNanos()))
	}
}

// refuseRenewableID is safe for concurrent use, and returns nil if message may go on to the apply loop. After a cold
// start, that loop may be compiling a module for seconds. A timeout there would keep an ID before the fence from being renewed.
func (p *Partition) refuseRenewableID(message *wire.Request) *wire.Response {
	if !message.HasRenewableId {
		return nil
	}
	switch fence := p.leaderFence.Load(); {
	case fence == nil:
		return wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, "this replica does not lead partition %d", p.config.ID)
	case state.IsIDBefore(message.GetCommand().GetId(), *fence):
		return p.newFenceRefusal()
	}
	return nil
}

// newFenceRefusal replaces too_old, which does not tell the client that its command never ran.
func (p *Partition) newFenceRefusal() *wire.Response {
	return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "partition %d: the command ID may precede the fence of a cold start; renew it", p.config.ID)
}
