package daemon

import (
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestRequestTimeoutOfHoursIsAccepted(t *testing.T) {
	node := createNodes(t, 1, func(node *config.Node) {
		node.Cluster.Gateways = []config.Gateway{{
			Name: "bank", URL: node.Cluster.Nodes[0].URL, KeyRetention: config.Duration(48 * time.Hour),
			RequestTimeout: config.Duration(10 * time.Hour), RequestsPerSecond: 1, MaxConcurrency: 1,
		}}
	})[0]
	node.start()
	node.waitForMetric("quorate_ready 1")
}
