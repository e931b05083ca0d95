package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestPartitionListFollowsAHotProviderThatTwoGeneratorsShare(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--nodes", "3", "--partitions", "2")
	monitorToken := strings.TrimSpace(cluster.runClientCommand(t, 0, "token", "create", "watcher", "--role", "monitor").stdout)
	var generators []*backgroundProcess
	for range 2 {
		generators = append(generators, startInBackground(t, newCommand(t, "bench", "--cluster", cluster.clusterFilePath,
			"--rate", "100", "--duration", "12s", "--providers", "50", "--provider-skew", "0", "--members", "200",
			"--hot-provider", "0.6", "--hot-provider-interval", "7s", "--shared-provider", "chain")))
	}
	for hotIndex := range 2 {
		providerID := fmt.Sprintf("r0%d/P%[1]d-chain", hotIndex)
		waitUntil(t, func() error {
			var list client.PartitionList
			require.NoError(t, json.Unmarshal([]byte(cluster.runClientCommand(t, 0, "partition", "list", "--json").stdout), &list))
			decider, home := list.Partitions[hotIndex].Load, list.Partitions[1-hotIndex].Load
			// The hot provider's claims are all from the other partition.
			if decider == nil || home == nil || len(decider.BusiestEntities) == 0 || decider.BusiestEntities[0].ID != providerID ||
				decider.BusiestEntities[0].Share < 0.5 || decider.DecidedRate <= home.DecidedRate || home.ParticipatedRate <= decider.ParticipatedRate {
				return fmt.Errorf("the loads are %+v and %+v, expected mostly claims of %s", decider, home, providerID)
			}
			return nil
		})
	}
	require.Regexp(t, `(?m)^1 +serving.* MiB +provider "r01/P1-chain" \d+%`, cluster.runClientCommand(t, 0, "partition", "list", "--sort", "commands").stdout)
	monitored := string(sendHTTP(t, http.MethodGet, cluster.Nodes[0].URL+"/v1/partitions", "", "Authorization", "Bearer "+monitorToken).body)
	require.Contains(t, monitored, `"provider"`)
	var metrics string
	for index := range cluster.Nodes {
		metrics += string(cluster.callNode(t, index, http.MethodGet, "/metrics", "").body)
	}
	require.Regexp(t, `quorate_partition_busiest_entity_ratio\{group="1"\} 0\.[1-9]`, metrics)
	require.NotContains(t, monitored+metrics+string(cluster.callNode(t, 0, http.MethodGet, "/v1/status", "").body), "-chain")
	for _, generator := range generators {
		<-generator.exited
		require.Zero(t, generator.command.ProcessState.ExitCode())
	}
}
