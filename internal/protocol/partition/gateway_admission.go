package partition

// The configs of a partition's replicas differ while a gateway is added or removed, and the next leader may call one that this leader lacks.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func (p *Partition) hasGateway(name string) bool {
	return slices.ContainsFunc(p.config.Cluster.Gateways, func(gateway config.Gateway) bool { return gateway.Name == name })
}

// knowsGateway reports whether the config, an outbox or a staged version has name.
func (l *leader) knowsGateway(name string) bool {
	return l.hasGateway(name) || l.findOutbox(name) != nil ||
		slices.ContainsFunc(l.machine.GetModules().ListStagedVersions(), func(staged *wire.ModuleVersion) bool {
			return slices.ContainsFunc(staged.Manifest.Effects, func(effect *wire.Effect) bool { return effect.Gateway == name })
		})
}

// refuseUnconfiguredGateway reports whether it has refused r.
func (l *leader) refuseUnconfiguredGateway(r *request.Request) bool {
	operation := r.GetEffectOperation()
	if operation == nil || operation.Action >= wire.EffectAction_EFFECT_ACTION_RECORD || l.hasGateway(operation.Gateway) {
		return false
	}
	code, isRefused := wire.Code_CODE_NOT_FOUND, true
	switch action := operation.Action; {
	case action == wire.EffectAction_EFFECT_ACTION_PAUSE || action == wire.EffectAction_EFFECT_ACTION_RESUME:
		isRefused = !l.knowsGateway(operation.Gateway)
	case needsStableAnswer(action):
		// The not_found of a resolution confirms any earlier one, so only a stable entry may give it.
		code = wire.Code_CODE_INVALID_REQUEST
		isRefused = l.machine.GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key) != nil
	}
	if isRefused {
		l.requests.Refuse(r, code, "gateway is not configured on the leader, %s", l.config.NodeID)
	}
	return isRefused
}
