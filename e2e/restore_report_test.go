//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestRestoreKeepsADecisionWithItsReceipt(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	l.enrollEntities()
	l.createBackup(l.old.GetClusterFilePath())
	kept, decided, lost := l.submitClaim("kept"), l.submitClaim("decided"), l.submitClaim("lost")
	for _, retried := range []acknowledgedCommand{kept, decided} {
		submitCommand(t, l.old, retried.Command)
	}
	l.registerAndArchive(l.old.Client, 0)
	l.waitUntilArchived()
	proof, err := l.old.Client.GetProof(t.Context(), decided.receipt)
	require.NoError(t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(t, err)
	l.old.Nodes[0].Kill()

	// The time of the decision precedes that of the home's entry with the outcome.
	restored := l.restoreToNode("--until", time.Unix(0, leaf.UnixNanos).Format(time.RFC3339Nano))
	home := restored.report.Partitions[0]
	require.EqualValues(t, 1, home.PendingAttemptCount)
	require.NotContains(t, home.DiscardedCommandIDs, uuid.UUID(kept.ID))
	require.NotContains(t, home.DiscardedCommandIDs, uuid.UUID(decided.ID))
	require.Contains(t, home.DiscardedCommandIDs, uuid.UUID(lost.ID))
	l.requireKept(restored.report, kept.receipt, decided.receipt)

	require.NoError(t, restored.Start())
	for _, retried := range []acknowledgedCommand{kept, decided} {
		result, err := restored.client.Submit(t.Context(), retried.Command)
		require.NoError(t, err)
		require.Equal(t, retried.receipt, result.Receipt)
		proof, err := restored.client.GetProof(t.Context(), retried.receipt)
		require.NoError(t, err)
		require.NoError(t, proof.Verify(retried.receipt))
	}
	_, err = restored.client.Submit(t.Context(), lost.Command)
	require.Equal(t, client.CodeTooOld, client.GetCode(err))
}
