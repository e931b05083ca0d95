//go:build long

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// The cut keeps the decision of a cross-partition command, but not the home's entry with the outcome.
// A loss under load produces such a cut by chance; --until at the decision's time always does.
func TestRetryAfterRestoreReturnsTheSameReceipt(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: 2})
	l.enrollEntities()
	l.createBackup(l.old.GetClusterFilePath())
	first := l.submitClaim("C1")
	proof, err := l.old.Client.GetProof(t.Context(), first.receipt)
	require.NoError(t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(t, err)
	l.waitUntilArchived()
	localcluster.KillNodes(l.old.Nodes...)

	nodes := l.restoreToNodes(3, "--until", time.Unix(0, leaf.UnixNanos).Format(time.RFC3339Nano))
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for partition := range 2 {
		l.waitForStatus(nodes[0].client, partition, func(status client.PartitionStatus) bool { return status.Serving })
	}
	retry, err := nodes[0].client.Submit(t.Context(), first.Command)
	isTooOld := client.GetCode(err) == client.CodeTooOld
	require.True(t, err == nil || isTooOld, "%v", err)
	knownbug.ExpectFailure(t, "retry_returns_second_receipt", func() error {
		if !isTooOld && retry.Receipt != first.receipt {
			return fmt.Errorf("the retry has the receipt %+v, expected %+v or too_old", retry.Receipt, first.receipt)
		}
		return nil
	})
}
