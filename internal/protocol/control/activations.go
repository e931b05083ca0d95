package control

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// listActivations describes the deployments that have begun and not completed. It runs on the leader.
func listActivations(rollouts []*rollout) *wire.ActivationList {
	list := &wire.ActivationList{}
	for _, r := range rollouts {
		activation := &wire.PendingActivation{Module: r.pending.Module, CodeHash: r.pending.CodeHash}
		if activation.WaitingPartitions = slices.Sorted(maps.Keys(r.refusals)); len(r.refusals) > 0 {
			activation.Reason = r.refusals[activation.WaitingPartitions[0]]
		}
		list.Activations = append(list.Activations, activation)
	}
	return list
}
