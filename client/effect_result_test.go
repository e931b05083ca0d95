package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
)

// proveLeafPair returns the proofs of a tree of two leaves, under a checkpoint of epoch.
func proveLeafPair(keys *audittest.Keys, epoch uint64, leaves ...*audit.Leaf) (proofs [2]*client.Proof) {
	hashes := []tlog.Hash{tlog.RecordHash(leaves[0].Append(nil)), tlog.RecordHash(leaves[1].Append(nil))}
	root := tlog.NodeHash(hashes[0], hashes[1])
	checkpoint := audit.Checkpoint{Origin: audit.Origin{Authority: "quorate/test", Epoch: epoch}, TreeSize: 2, Root: audit.Hash(root)}
	for index, leaf := range leaves {
		proofs[index] = &client.Proof{
			Version: client.ProofVersion, LeafIndex: uint64(index), TreeSize: 2, Leaf: leaf.Append(nil),
			InclusionPath: []client.Hash{client.Hash(hashes[1-index])}, AuditRoot: client.Hash(root),
			Checkpoint:      audit.JoinNote(checkpoint.Format(), keys.GetSigner(1).Sign(checkpoint.Format())),
			MembershipChain: keys.Certify([][]group.NodeID{{1}}),
		}
	}
	return proofs
}

func TestEffectResultRequiresAnIntentLeafOfTheSameHistory(t *testing.T) {
	const key = "cfwix7ynz4zcbuhe4hjchcrzgtasky6u"
	keys := audittest.NewKeys("cluster")
	trustRoot, err := client.ParseTrustRoot(keys.Authority.GetVerifierKey())
	require.NoError(t, err)
	resultID := audit.MakeEffectResultID(&wire.Intent{Key: key, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_APPLIED})
	kept := &audit.Leaf{Kind: audit.KindCommand, Epoch: 1, CommandID: [16]byte{1}}
	result := &audit.Leaf{Kind: audit.KindEffectResult, Epoch: 2, CommandID: resultID}
	current, later := proveLeafPair(keys, 2, kept, result), proveLeafPair(keys, 3, kept, result)
	sameEpoch := &audit.Leaf{Kind: audit.KindCommand, Epoch: 2}
	for name, proofs := range map[string][2]*client.Proof{
		"one origin":                   current,
		"one origin of a later epoch":  later,
		"one epoch, and later origins": {proveLeafPair(keys, 2, sameEpoch, result)[0], proveLeafPair(keys, 3, sameEpoch, result)[1]},
	} {
		outcome, err := trustRoot.VerifyEffectResult(proofs[0], proofs[1], key)
		require.NoError(t, err, name)
		require.Equal(t, "applied", outcome, name)
	}

	// A restore has discarded this command, and given its leaf index to the one that committed the intent.
	discarded := &audit.Leaf{Kind: audit.KindCommand, Epoch: 4, CommandID: [16]byte{2}}
	_, err = trustRoot.VerifyEffectResult(proveLeafPair(keys, 4, discarded, discarded)[0], current[1], key)
	require.ErrorContains(t, err, "different histories")
}
