package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

// needsKnownGateways reports whether operation, which may be nil, can end a reconciliation.
func needsKnownGateways(operation *wire.EffectOperation, protocolVersion uint32) bool {
	return operation.GetAction() == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION && version.LeaderObservations.AppliesAt(protocolVersion) ||
		operation.GetMatching().GetRelease() != nil && version.ReleaseLimitsReconciliation.AppliesAt(protocolVersion)
}

// listKnownGateways returns corepb.Item.KnownGateways. The config of a
// restored cluster is that of its backup, so its lost history may have had others.
func listKnownGateways(cluster *config.Cluster) (names []string) {
	if cluster.IsRestored {
		return nil
	}
	for index := range cluster.Gateways {
		names = append(names, cluster.Gateways[index].Name)
	}
	return names
}
