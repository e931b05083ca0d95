package effects

// The configs of a partition's replicas differ while a gateway is added or removed, and the next leader may call one that this leader lacks.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func (d *Driver) hasGateway(name string) bool {
	return slices.ContainsFunc(d.Cluster.Gateways, func(gateway config.Gateway) bool { return gateway.Name == name })
}

// KnowsGateway reports whether the config, an outbox or a staged version has name, or name is the placeholder of a cluster without a gateway.
func (d *Driver) KnowsGateway(name string) bool {
	return d.hasGateway(name) || d.findOutbox(name) != nil || name == config.PlaceholderGateway && d.Cluster.HasPlaceholderGateway() ||
		slices.ContainsFunc(d.GetMachine().GetModules().ListStagedVersions(), func(staged *wire.ModuleVersion) bool {
			return slices.ContainsFunc(staged.Manifest.Effects, func(effect *wire.Effect) bool { return effect.Gateway == name })
		})
}

// refuseUnconfiguredGateway reports whether it has refused r.
func (d *Driver) refuseUnconfiguredGateway(r *request.Request) bool {
	operation := r.GetEffectOperation()
	if operation == nil || operation.Action >= wire.EffectAction_EFFECT_ACTION_RECORD || d.hasGateway(operation.Gateway) {
		return false
	}
	code, isRefused := wire.Code_CODE_NOT_FOUND, true
	switch action := operation.Action; {
	case action == wire.EffectAction_EFFECT_ACTION_PAUSE || action == wire.EffectAction_EFFECT_ACTION_RESUME:
		isRefused = !d.KnowsGateway(operation.Gateway)
	case action == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION && operation.Gateway == config.PlaceholderGateway:
		isRefused = d.findOutbox(operation.Gateway) == nil
	case policy.GetOperatorDecision(action).IsStable:
		// The not_found of a resolution confirms any earlier one, so only a stable entry may give it.
		code = wire.Code_CODE_INVALID_REQUEST
		isRefused = d.GetMachine().GetOutboxes().FindIntent(operation.Gateway, operation.Sequence, operation.Key) != nil
	}
	if isRefused {
		d.Requests.Refuse(r, code, "gateway is not configured on the leader, %s", d.NodeID)
	}
	return isRefused
}
