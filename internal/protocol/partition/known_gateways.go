package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// listKnownGateways returns corepb.Item.KnownGateways for operation, which may be nil, as may listOthers.
func listKnownGateways(cluster *config.Cluster, listOthers func() []string, operation *wire.EffectOperation) (names []string) {
	isResume := operation.GetAction() == wire.EffectAction_EFFECT_ACTION_RESUME
	// The config of a restored cluster is that of its backup, so its lost history may have had others.
	if !isResume && (cluster.IsRestored || !canEndReconciliation(operation)) {
		return nil
	}
	for index := range cluster.Gateways {
		names = append(names, cluster.Gateways[index].Name)
	}
	if isResume && listOthers != nil {
		names = append(names, listOthers()...)
	}
	return names
}

func canEndReconciliation(operation *wire.EffectOperation) bool {
	return operation.GetAction() == wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION || operation.GetMatching().GetRelease() != nil
}
