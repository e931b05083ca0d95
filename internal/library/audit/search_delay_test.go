package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestSearchFindsACommandBeforeARunOfDelayedTransactions(t *testing.T) {
	const commandIndex, delayedCount, leafCount = 1500, 2500, 9000
	tree, err := audit.OpenTree(kvtest.NewStore(), 0)
	require.NoError(t, err)
	id := [16]byte{1}
	for index := range uint64(leafCount) {
		leaf := &audit.Leaf{Kind: audit.KindCommand, LogIndex: index, UnixNanos: int64(index)}
		if index == commandIndex {
			leaf.CommandID = id
		} else if commandIndex < index && index <= commandIndex+delayedCount {
			leaf.UnixNanos, leaf.Decision.Partition = 0, 1
		}
		tree.Append(leaf)
		if tree.Commit(); index < commandIndex || index%250 != 0 {
			continue
		}
		var receipt *wire.Receipt
		for search, isDone := tree.NewReceiptSearch(id[:], commandIndex-100), false; !isDone; {
			receipt, isDone, err = tree.AdvanceSearch(search)
			require.NoError(t, err)
		}
		require.EqualValues(t, commandIndex, receipt.GetLeafIndex(), "tree size %d", index+1)
	}
}
