package audit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestTreeStoresAndHashesLeavesWithCallees(t *testing.T) {
	tree, err := audit.OpenTree(kvtest.NewStore(), 0)
	require.NoError(t, err)
	var expected []*audit.Leaf
	var codeHashes []audit.Hash
	for calleeCount := range byte(20) {
		for _, decision := range []audit.LeafReference{{}, {Partition: 3, LeafIndex: 4, LeafHash: audit.Hash{5}}} {
			leaf := &audit.Leaf{LogIndex: 9, Decision: decision, CalleeCodeHashes: codeHashes}
			_, leafHash := tree.Append(leaf)
			require.Equal(t, rfc6962.DefaultHasher.HashLeaf(leaf.Append(nil)), leafHash[:])
			expected = append(expected, leaf)
		}
		tree.Commit()
		require.EqualValues(t, 9, audit.GetRunLogIndex(tree.GetLastRun()))
		codeHashes = append(codeHashes, audit.Hash{31: calleeCount + 1})
	}
	for index, leaf := range expected {
		proof, err := tree.Prove(uint64(index), tree.GetSize())
		require.NoError(t, err)
		parsed, err := audit.ParseLeaf(proof.Leaf)
		require.NoError(t, err)
		require.Equal(t, leaf, parsed)
		require.Equal(t, len(leaf.CalleeCodeHashes) == 0, proof.Leaf[0] == 1)
	}
}

func TestParseLeafRefusesMalformedSections(t *testing.T) {
	const fixedBytes = 188
	valid := (&audit.Leaf{CalleeCodeHashes: []audit.Hash{{1}}}).Append(nil)
	callees, decision := valid[fixedBytes:], append([]byte{1, 0, 42}, slices.Repeat([]byte{7}, 42)...)
	for name, sections := range map[string][]byte{
		"none": nil, "only a decision": decision, "empty": {2, 0, 0}, "truncated header": callees[:2],
		"truncated body": callees[:20], "repeated": slices.Concat(callees, callees), "partial hash": {2, 0, 1, 1},
		"out of order": slices.Concat(callees, decision), "unknown": slices.Concat(callees, []byte{200, 0, 1, 1}),
	} {
		_, err := audit.ParseLeaf(slices.Concat(valid[:fixedBytes], sections))
		require.Error(t, err, name)
	}
}
