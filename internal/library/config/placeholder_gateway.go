package config

import (
	"slices"

	"github.com/nivara-health/quorate/internal/library/version"
)

// PlaceholderGateway names the hold of a cluster without a gateway. Nothing calls it, and it has no listing.
const PlaceholderGateway = "no-gateway"

// HasPlaceholderGateway is true for a cluster without a gateway that was restored to an earlier cut. Its jobs must wait
// for an operator, since the cut may omit a cancellation. One that an earlier release has restored is not held by an upgrade.
func (c *Cluster) HasPlaceholderGateway() bool {
	return len(c.Gateways) == 0 && slices.Contains(c.HoldCauses, HoldCauseEarlierCut) && version.HoldsWithoutGateway.AppliesAt(c.ProtocolVersion)
}

// ListMatchedGateways returns the gateways that have a hold after a cold start or a restore.
func (c *Cluster) ListMatchedGateways() []Gateway {
	if c.HasPlaceholderGateway() {
		return []Gateway{{Name: PlaceholderGateway}}
	}
	return c.Gateways
}
