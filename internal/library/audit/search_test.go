package audit_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestReceiptIsRebuiltFromLocalAndArchivedLeaves(t *testing.T) {
	const leafCount, entryLeafCount, prunedSize = 9000, 1500, 6000
	makeID := func(index uint64) (id [16]byte) {
		binary.BigEndian.PutUint64(id[:], index)
		return id
	}
	tree, err := audit.OpenTree(kvtest.NewStore(), 0)
	require.NoError(t, err)
	var encodedLeaves [][]byte
	roots := map[uint64][]byte{}
	for index := range uint64(leafCount) {
		leaf := &audit.Leaf{Kind: audit.KindCommand, LogIndex: index / entryLeafCount, UnixNanos: int64(index), CommandID: makeID(index)}
		if index%3 == 2 {
			leaf.UnixNanos = 0 // A delayed transaction.
		}
		tree.Append(leaf)
		if encodedLeaves = append(encodedLeaves, leaf.Append(nil)); (index+1)%entryLeafCount == 0 {
			tree.Commit()
			roots[index+1] = tree.GetRoot()
		}
	}
	require.NoError(t, tree.Prune(prunedSize))

	findReceipt := func(index uint64, earliestUnixNanos int64) (receipt *wire.Receipt) {
		id, archived := makeID(index), audit.NewArchived()
		search := tree.NewReceiptSearch(id[:], earliestUnixNanos)
		for isDone := false; !isDone; {
			isComplete := tree.ReadWithArchived(archived, func() { receipt, isDone, err = tree.AdvanceSearch(search) })
			require.NoError(t, err)
			isDone = isDone && isComplete
			for leafIndex := range archived.Leaves {
				archived.Leaves[leafIndex] = encodedLeaves[leafIndex]
			}
			for node := range archived.Nodes {
				begin, end := node.Coverage()
				archived.Nodes[node], err = audit.HashLeaves(0, nil, encodedLeaves[begin:end], nil)
				require.NoError(t, err)
			}
		}
		return receipt
	}
	for _, index := range []uint64{0, 1499, 1500, 4502, 5999, 6000, 8999} {
		for _, delay := range []int64{0, 3000} {
			id, treeSize := makeID(index), (index/entryLeafCount+1)*entryLeafCount
			require.Equal(t, &wire.Receipt{
				CommandId: id[:], LogIndex: index / entryLeafCount, LeafIndex: index, TreeSize: treeSize, AuditRoot: roots[treeSize], CodeHash: make([]byte, 32),
			}, findReceipt(index, int64(index)-delay))
		}
	}
	require.Nil(t, findReceipt(leafCount, 0))
}
