package localcluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// Restoration makes a restored cluster one that Start can resume.
type Restoration struct {
	NodeCount, BasePort int
	// GatewayDirectory is the old stub's. The new stub shares it, so that it knows what has been paid.
	GatewayDirectory string
}

// ConfigureCluster sets the addresses of the nodes and of the gateways in options.
func (r *Restoration) ConfigureCluster(options *provision.ClusterOptions) (err error) {
	if err := (&Options{NodeCount: r.NodeCount, BasePort: r.BasePort}).validatePorts(); err != nil {
		return err
	}
	if r.GatewayDirectory, err = config.MakeAbsolutePath(r.GatewayDirectory); err == nil {
		_, err = os.Stat(filepath.Join(r.GatewayDirectory, gatewaystub.CallLogName))
	}
	if err != nil {
		return fmt.Errorf("find the gateway stub's call log: %w", err)
	}
	options.NodeURLs = nil
	for index := range r.NodeCount {
		options.NodeURLs = append(options.NodeURLs, "http://"+formatAddress(r.BasePort+index))
	}
	options.ConfigureGateway = func(gateway *config.Gateway) {
		stubURL := "http://" + formatAddress(r.BasePort-1)
		payoutsURL := stubURL + gatewaystub.PayoutsPath
		if gateway.ScopeURLs[0] == "" && gateway.URL != payoutsURL {
			// The stub keeps its keys at the new address.
			gateway.ScopeURLs = [3]string{gateway.URL, gateway.LookupURL, gateway.BulkURL}
		}
		if gateway.BulkURL != "" {
			gateway.BulkURL = stubURL + gatewaystub.BulkPath
		}
		gateway.URL, gateway.LookupURL, gateway.ListURL = payoutsURL, payoutsURL, stubURL+gatewaystub.PaymentsPath
	}
	configureNode := options.ConfigureNode
	options.ConfigureNode = func(node *config.Node) {
		if node.CacheDirectory = cacheDirectoryName; configureNode != nil {
			configureNode(node)
		}
	}
	return nil
}

// WriteFiles adds what Start needs to the restored cluster's directory.
func (r *Restoration) WriteFiles(directory, token string) error {
	if err := os.Symlink(r.GatewayDirectory, filepath.Join(directory, gatewayDirectoryName)); err != nil {
		return err
	}
	return config.WriteJSONFile(filepath.Join(directory, stateFileName), savedState{FormatVersion: stateFormatVersion, Token: token, BasePort: r.BasePort})
}
