package audit_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestEffectTraceFindsEachResultOnceAcrossPagesAndArchive(t *testing.T) {
	const leafCount, originIndex, key = 40_000, 7, "cfwix7ynz4zcbuhe4hjchcrzgtasky6u"
	outcomes := map[uint64]wire.EffectOutcome{8: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, 39_999: wire.EffectOutcome_EFFECT_OUTCOME_DECLINED}
	tree, err := audit.OpenTree(kvtest.NewStore(), 0)
	require.NoError(t, err)
	var encodedLeaves [][]byte
	changeDigest := sha256.Sum256(nil)
	for index := range uint64(leafCount) {
		intent := &wire.Intent{Key: key, LeafIndex: originIndex, Outcome: outcomes[index]}
		leaf := &audit.Leaf{Kind: audit.KindEffectResult, ChangeDigest: changeDigest}
		if intent.Outcome == 0 && index%2 == 0 {
			intent.LeafIndex++
		} else if intent.Outcome == 0 {
			leaf.Kind = audit.KindCommand
		}
		if leaf.CommandID = audit.MakeEffectResultID(intent); index == leafCount-1 { // Its mask is in an archived leaf.
			masked := audit.MakeEffectResultID(intent).ApplyMask(leaf.GetKeyMask())
			leaf = &audit.Leaf{Kind: audit.KindEffectResults, MaskedResults: []audit.ResultID{{1}, masked}}
		}
		tree.Append(leaf)
		if encodedLeaves = append(encodedLeaves, leaf.Append(nil)); (index+1)%1000 == 0 {
			tree.Commit()
		}
	}
	require.NoError(t, tree.Prune(2000))

	request := &wire.TraceEffectsRequest{LeafIndex: originIndex}
	for _, expectedIndex := range []uint64{8, 39_999} {
		trace, archived := &wire.EffectTrace{TreeSize: leafCount}, audit.NewArchived()
		for isDone := false; !isDone; {
			tree.ReadWithArchived(archived, func() { isDone, err = tree.AdvanceEffectTrace(request, trace) })
			require.NoError(t, err)
			for leafIndex := range archived.Leaves {
				archived.Leaves[leafIndex] = encodedLeaves[leafIndex]
			}
		}
		require.Equal(t, []*wire.RecordedEffectResult{{LeafIndex: expectedIndex, Outcome: outcomes[expectedIndex], KeyPrefix: key[:12]}}, trace.Results)
		request.FirstLeafIndex = trace.NextLeafIndex
	}
	require.EqualValues(t, leafCount, request.FirstLeafIndex)
}
