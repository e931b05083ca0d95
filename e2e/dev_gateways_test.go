package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestDevDeliversToEveryGatewayOfItsModule(t *testing.T) {
	t.Parallel()
	const moduleDirectory = "testdata/twogateways"
	cluster := createDevCluster(t, "--module", moduleDirectory, "--nodes", "1", "--replicas", "1", "--partitions", "1")
	clusterClient, err := client.New(cluster.GetConfig())
	require.NoError(t, err)
	defer clusterClient.Close()
	placeOrder := func(orderCount uint64) {
		cluster.runClientCommand(t, 0, "submit", "orders", "place_order", fmt.Sprintf(`{"id": "%d", "amount_cents": 100}`, orderCount))
		waitUntil(t, func() error {
			status, err := clusterClient.GetStatus(t.Context())
			if err != nil {
				return err
			}
			var appliedCount uint64
			for _, outbox := range status.Partitions[0].Outboxes {
				appliedCount += outbox.AppliedCount
				require.Zero(t, outbox.LostPaymentCount, "gateway %s", outbox.Gateway)
			}
			if appliedCount != 2*orderCount {
				return fmt.Errorf("outboxes are %+v, expected %d applied intents", status.Partitions[0].Outboxes, 2*orderCount)
			}
			return nil
		})
	}
	placeOrder(1)
	cluster.stopWithSignal(syscall.SIGINT)
	cluster = startDevCluster(t, cluster.directory, "--module", moduleDirectory)
	placeOrder(2)
}
