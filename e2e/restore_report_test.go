//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestReportListsNoKeptCommandAsDiscarded(t *testing.T) {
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

	// The home's leaf has the time of the decision, which precedes that of its own entry.
	home := l.restoreToNode("--until", time.Unix(0, leaf.UnixNanos).Format(time.RFC3339Nano)).report.Partitions[0]
	require.Less(t, home.LogIndex, decided.receipt.LogIndex)
	require.NotContains(t, home.DiscardedCommandIDs, uuid.UUID(kept.ID))
	require.NotContains(t, home.DiscardedCommandIDs, uuid.UUID(decided.ID))
	require.Contains(t, home.DiscardedCommandIDs, uuid.UUID(lost.ID))
	require.Equal(t, []uuid.UUID{uuid.UUID(decided.ID)}, home.DecidedCommandIDs)
}
