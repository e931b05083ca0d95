package e2e

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A cold start would make each ID too old.
func TestCommandIDFromBeforeARestartOfDevIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--nodes", "3", "--partitions", "2")
	cluster.createEntities(t, "r00/M1", "r01/P1")
	for claimID, signal := range map[string]syscall.Signal{"C1": syscall.SIGTERM, "C2": syscall.SIGKILL} {
		id := newCommandID(time.Now())
		cluster.stopWithSignal(signal)
		waitUntilPortsAreFree(t, cluster)
		cluster = startDevCluster(t, cluster.directory)
		claim := formatClaim(claimID, "r00/M1", "r01/P1", 20_000)
		response := cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id)
		require.NotEmpty(t, response.requireResult(t, `{}`).Receipt)
	}
	cluster.waitForLedger(t, "r01/P1", `{"claim_count": 2}`)
}

// waitUntilPortsAreFree does not consult ps, which loses a killed process's arguments before its sockets close.
func waitUntilPortsAreFree(t *testing.T, cluster *devCluster) {
	urls := []string{cluster.Gateway.URL}
	for _, node := range cluster.Nodes {
		urls = append(urls, node.URL)
	}
	for _, url := range urls {
		waitUntil(t, func() error {
			listener, err := net.Listen("tcp", strings.TrimPrefix(url, "http://"))
			if err != nil {
				return err
			}
			return listener.Close()
		})
	}
}
