package daemon

import "os"

// UnchangedScopeSuffix names the file beside a node's config that sets config.Gateway.AssumeUnchangedScope.
const UnchangedScopeSuffix = ".unchanged-scope"

func (i *instance) openGateways() error {
	_, err := os.Stat(i.configPath + UnchangedScopeSuffix)
	gateways := i.config.Cluster.Gateways
	for index := range gateways {
		gateways[index].AssumeUnchangedScope = err == nil
	}
	return i.gatewayClient.AddGateways(gateways, i.logger)
}
