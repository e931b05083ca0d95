package partition

import "github.com/nivara-health/quorate/internal/library/config"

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
