//go:build long

package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestOriginalTrustRootVerifiesProofsAfterEveryNodeIsReplaced(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			cluster := createDevCluster(t, "--nodes", strconv.Itoa(nodeCount), "--partitions", "2")
			var responsePaths []string
			submitCommand := func() {
				request := fmt.Sprintf(`{"provider_id": "r00/P%d", "bank_account": "021000021-1"}`, len(responsePaths))
				response := cluster.runClientCommand(t, 0, "submit", "claims", "register_provider", request).stdout
				responsePaths = append(responsePaths, writeTemporaryFile(t, response))
			}
			for index := range nodeCount {
				submitCommand()
				cluster.runClientCommand(t, 0, "cluster", "add", fmt.Sprintf("http://127.0.0.1:%d", reserveBasePort(t)))
				file, err := client.LoadClusterFile(cluster.clusterFilePath)
				require.NoError(t, err)
				startInBackground(t, newCommand(t, file.Nodes[len(file.Nodes)-1].Command[1:]...))
				cluster.runClientCommand(t, 0, "cluster", "remove", fmt.Sprintf("n%d", index+1))
			}
			submitCommand()

			var document string
			for _, path := range responsePaths {
				document = cluster.runClientCommand(t, 0, "audit", "proof", path).stdout
				runCommand(t, 0, "audit", "verify", "--trust-root", cluster.TrustRoot, writeTemporaryFile(t, document))
			}
			// An earlier receipt may be under a checkpoint of earlier members, but the last one cannot be.
			proof, err := client.ParseProof([]byte(document))
			require.NoError(t, err)
			require.Greater(t, len(proof.MembershipChain), nodeCount)
			for index := range nodeCount {
				require.NotContains(t, proof.Checkpoint, fmt.Sprintf("— n%d ", index+1))
			}
		})
	}
}
