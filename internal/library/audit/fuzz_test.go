package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/audit"
)

func FuzzParseLeaves(f *testing.F) {
	var run []byte
	for _, leaf := range []audit.Leaf{{Kind: audit.KindCommand, LogIndex: 5}, {Decision: audit.LeafReference{LeafIndex: 1}}} {
		encoded := leaf.Append(nil)
		run = append(append(run, byte(len(encoded))), encoded...)
	}
	f.Add(run)
	f.Fuzz(func(t *testing.T, run []byte) {
		leaves, _ := audit.SplitRun(run)
		for _, encoded := range append(leaves, run) {
			if leaf, err := audit.ParseLeaf(encoded); err == nil {
				require.Equal(t, encoded, leaf.Append(nil), "a leaf has one encoding")
			}
		}
	})
}
