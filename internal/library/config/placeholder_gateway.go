package config

import (
	"slices"

	"github.com/nivara-health/quorate/internal/library/version"
)

// PlaceholderGateway names the hold of a cluster without a gateway. Nothing calls it, and it has no listing.
// It is held only after a known loss of history, which may include a job's cancellation or a deployment.
const PlaceholderGateway = "no-gateway"

// HasPlaceholderGateway is true for a cluster without a gateway.
func (c *Cluster) HasPlaceholderGateway() bool { return len(c.Gateways) == 0 }

// DoesRestoreHoldPlaceholder reports whether the restore that has created the cluster begins a hold of
// PlaceholderGateway. An upgrade must not hold a cluster that an earlier release has restored without one.
func (c *Cluster) DoesRestoreHoldPlaceholder() bool {
	if version.NewArchiveHoldsWithoutGateway.AppliesAt(c.ProtocolVersion) {
		return slices.ContainsFunc(c.HoldCauses, HoldCause.DiscardsHistory)
	}
	return version.HoldsWithoutGateway.AppliesAt(c.ProtocolVersion) && slices.Contains(c.HoldCauses, HoldCauseEarlierCut)
}

// ListMatchedGateways returns the gateways that can have a hold after a cold start or a restore.
func (c *Cluster) ListMatchedGateways() []Gateway { return AddPlaceholderGateway(c.Gateways) }

// placeholderGateways is read-only.
var placeholderGateways = []Gateway{{Name: PlaceholderGateway}}

// AddPlaceholderGateway returns gateways, or only PlaceholderGateway if that is empty. The caller must not modify the result.
func AddPlaceholderGateway(gateways []Gateway) []Gateway {
	if len(gateways) == 0 {
		return placeholderGateways
	}
	return gateways
}
