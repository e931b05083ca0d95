package audit_test

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func makeLeaf(index uint64) *audit.Leaf {
	leaf := &audit.Leaf{Kind: audit.KindCommand, Partition: 5, Epoch: 7, LogIndex: index, CommandID: [16]byte{1}, CodeHash: audit.Hash{2}}
	if index%3 == 0 {
		leaf.Decision = audit.LeafReference{Partition: 1, LeafIndex: index, LeafHash: audit.Hash{3}}
	}
	return leaf
}

// computeReferenceRoot is the recursive definition of RFC 6962 over the leaves in [begin, end).
func computeReferenceRoot(begin, end uint64) []byte {
	input := makeLeaf(begin).Append([]byte{0})
	if end-begin > 1 {
		split := begin + 1<<(bits.Len64(end-begin-1)-1)
		input = bytes.Join([][]byte{{1}, computeReferenceRoot(begin, split), computeReferenceRoot(split, end)}, nil)
	}
	sum := sha256.Sum256(input)
	return sum[:]
}

func makeReceipt(leafIndex, treeSize uint64) *wire.Receipt {
	leaf := makeLeaf(leafIndex)
	return &wire.Receipt{
		CommandId: leaf.CommandID[:], Partition: 5, Epoch: 7, LogIndex: leafIndex, LeafIndex: leafIndex,
		TreeSize: treeSize, AuditRoot: computeReferenceRoot(0, treeSize), CodeHash: leaf.CodeHash[:],
	}
}

// buildTree commits one run of leaves for each element of runLengths, and reopens the tree after each.
func buildTree(t require.TestingT, runLengths []int) *audit.Tree {
	store := kvtest.NewStore()
	tree, err := audit.OpenTree(store, 0)
	require.NoError(t, err)
	for _, runLength := range runLengths {
		for range runLength {
			tree.Append(makeLeaf(tree.GetSize()))
		}
		tree.Commit()
		require.Equal(t, computeReferenceRoot(0, tree.GetSize()), tree.GetRoot())
		tree, err = audit.OpenTree(store, tree.GetSize())
		require.NoError(t, err)
	}
	return tree
}

func TestRootsAndProofsMatchTheDefinitionAtEverySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := buildTree(t, rapid.SliceOfN(rapid.IntRange(1, 70), 1, 12).Draw(t, "runLengths"))
		treeSize := rapid.Uint64Range(1, tree.GetSize()).Draw(t, "treeSize")
		receipt := makeReceipt(rapid.Uint64Range(0, treeSize-1).Draw(t, "leafIndex"), treeSize)

		proof, err := tree.Prove(receipt.LeafIndex, treeSize)
		require.NoError(t, err)
		require.Equal(t, receipt.AuditRoot, proof.AuditRoot)
		require.NoError(t, audit.VerifyProof(proof, receipt))
		leaf, err := audit.ParseLeaf(proof.Leaf)
		require.NoError(t, err)
		require.Equal(t, makeLeaf(receipt.LeafIndex), leaf)
	})
}

func TestVerifyProofRejectsEveryChangedByte(t *testing.T) {
	receipt := makeReceipt(21, 40)
	proof, err := buildTree(t, []int{25, 25}).Prove(21, 40)
	require.NoError(t, err)
	fields := append([][]byte{proof.Leaf, proof.CodeHash, receipt.CommandId, receipt.AuditRoot, receipt.CodeHash}, proof.InclusionPath...)
	for fieldIndex, field := range fields {
		for offset := range field {
			field[offset] ^= 1
			require.Error(t, audit.VerifyProof(proof, receipt), "field %d, offset %d", fieldIndex, offset)
			field[offset] ^= 1
		}
	}
	require.NoError(t, audit.VerifyProof(proof, receipt))
}

func TestOpenTreeReportsMissingLeaves(t *testing.T) {
	_, err := audit.OpenTree(kvtest.NewStore(), 3)
	require.ErrorContains(t, err, "found 0 of the audit leaves")
}
