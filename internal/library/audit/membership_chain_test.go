package audit_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// buildChain moves the only replica of partition 0 from node 1 to each next node, up to lastNode.
// It returns the chain and the text of a checkpoint.
func buildChain(t *testing.T, keys *audittest.Keys, lastNode group.NodeID) (chain []string, checkpointText string) {
	chain = keys.Certify([][]group.NodeID{{1}})
	membership, err := audit.ParseMembership(audit.GetNoteText(chain[0]))
	require.NoError(t, err)
	for node := group.NodeID(2); node <= lastNode; node++ {
		membership.Parent = membership.ComputeHash()
		membership.Members = []audit.Member{{Node: node, VerifierKey: keys.GetSigner(node).GetVerifierKey()}}
		chain = append(chain, signNote(keys, membership.Format(), node-1))
	}
	checkpoint := audit.Checkpoint{Origin: audit.Origin{Authority: membership.Authority, Epoch: 1}, TreeSize: 1}
	return chain, checkpoint.Format()
}

func TestCheckpointVerifiesAfterThousandsOfMoves(t *testing.T) {
	const lastNode = 5000
	keys := audittest.NewKeys("cluster")
	chain, text := buildChain(t, keys, lastNode)
	_, err := keys.TrustRoot.VerifyCheckpoint(signNote(keys, text, lastNode), chain, 0)
	require.NoError(t, err)
}

func TestLimitKeysOfAFormerMembershipSignACheckpoint(t *testing.T) {
	keys := audittest.NewKeys("cluster")
	chain, text := buildChain(t, keys, 2)
	knownbug.ExpectLimit(t, "K16", func() error {
		if _, err := keys.TrustRoot.VerifyCheckpoint(signNote(keys, text, 1), chain[:1], 0); err == nil {
			return errors.New("a checkpoint that node 1 signed after its replacement verifies")
		}
		return nil
	})
}
