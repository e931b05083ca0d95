package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
)

// A roll-forward may stop before the end of a segment, so the segment's root would be compared too late.
func TestFirstArchivedEntryRefusesAnotherHistoryWithAnEqualPosition(t *testing.T) {
	adopted := newPartitionWithFeed(t)
	lost := adopted.clonePartition()
	lost.runCommands(1)
	lost.runCommands(2)
	adopted.runCommands(2)
	adopted.runCommands(1)
	adopted.beginEpoch(adopted.GetLineage().GetEpoch() + 1)
	adopted.runCommands(1)
	adopted.archiveBacklog(0)

	status := lost.GetStatus()
	after := ledger.Position{Index: status.AppliedIndex, TreeSize: status.TreeSize}
	var entries []*ledger.Entry
	for entry, err := range adopted.archive.ReadEntries(t.Context(), 0, 0, after) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	_, err := replay.Apply(lost.Machine, entries[0])
	require.ErrorContains(t, err, "root is")
}
