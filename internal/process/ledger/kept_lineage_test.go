package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestKeptHistoryIsReadFromTheLaterEpochThatHasArchivedIt(t *testing.T) {
	for _, hasOwnSegment := range []bool{false, true} {
		p, _ := newHookedPartition(t)
		p.beginEpoch(2)
		if hasOwnSegment {
			p.archiveBacklog(0)
		}
		p.runCommands(3)
		p.beginEpoch(3)
		p.archiveBacklog(0)
		selected, err := p.archive.ReadLineage(t.Context(), 0, 0)
		require.NoError(t, err)
		epochs := selected.Epochs
		kept := []ledger.KeptEpoch{{Epoch: epochs[0].Id, LastLogIndex: epochs[1].FirstIndex - 1}, {Epoch: 2, LastLogIndex: epochs[2].FirstIndex - 1}}
		lineage, err := p.archive.ReadKeptLineage(t.Context(), 0, selected, kept)
		require.NoError(t, err)
		require.EqualValues(t, 3, lineage.GetEpochID())

		// Epoch 3 began without this entry of epoch 2.
		kept[1].LastLogIndex++
		lineage, err = p.archive.ReadKeptLineage(t.Context(), 0, selected, kept)
		require.NoError(t, err)
		require.Less(t, lineage.GetEpochID(), uint64(3))
	}
}
