package readiness

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// GetFenceUnixNanos returns the deduplication fence. It is safe for concurrent use.
func (g *Gate) GetFenceUnixNanos() int64 { return g.fenceUnixNanos.Load() }

// PublishFence follows each change of the status or the fence.
func (g *Gate) PublishFence() {
	if g.GetMachine() != nil {
		g.fenceUnixNanos.Store(g.GetMachine().GetDedup().GetFenceUnixNanos())
	}
	if !g.IsLeading() {
		g.leaderFence.Store(nil)
	} else {
		g.leaderFence.Store(new(g.GetFenceUnixNanos()))
	}
}

// RefuseRenewableID is safe for concurrent use, and returns nil if message may go on to the apply loop. After a cold
// start, that loop may be compiling a module for seconds. A timeout there would keep an ID before the fence from being renewed.
func (g *Gate) RefuseRenewableID(message *wire.Request) *wire.Response {
	if !message.HasRenewableId {
		return nil
	}
	switch fence := g.leaderFence.Load(); {
	case fence == nil:
		return wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, "this replica does not lead partition %d", g.ID)
	case state.IsIDBefore(message.GetCommand().GetId(), *fence):
		return g.NewFenceRefusal()
	}
	return nil
}

// NewFenceRefusal replaces too_old, which does not tell the client that its command never ran.
func (g *Gate) NewFenceRefusal() *wire.Response {
	return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "partition %d: the command ID may precede the fence of a cold start; renew it", g.ID)
}
