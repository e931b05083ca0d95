package localcluster

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// addModuleGateways appends the stub under each name that initialArtifact has and gateways lacks, and adds the secret of ACH mode.
func (c *Cluster) addModuleGateways(gateways []config.Gateway) ([]config.Gateway, error) {
	manifest := &wire.Manifest{}
	if err := manifest.UnmarshalVT(c.initialArtifact.GetManifest()); err != nil {
		return nil, fmt.Errorf("decode the module's manifest: %w", err)
	}
	for _, effect := range manifest.Effects {
		if !slices.ContainsFunc(gateways, func(gateway config.Gateway) bool { return gateway.Name == effect.Gateway }) {
			added := c.makeStubGateway()
			added.Name = effect.Gateway
			gateways = append(gateways, added)
		}
	}
	c.addWebhookSecret(gateways)
	return gateways, nil
}

func (c *Cluster) makeStubGateway() config.Gateway {
	gateway, stubURL := c.options.Gateway, c.GetGatewayURL()
	gateway.URL = stubURL + gatewaystub.PayoutsPath
	gateway.LookupURL, gateway.ListURL = gateway.URL, stubURL+gatewaystub.PaymentsPath
	if gateway.BulkURL = ""; c.options.UseBulkCalls {
		gateway.BulkURL = stubURL + gatewaystub.BulkPath
	}
	return CompleteGateway(gateway)
}
