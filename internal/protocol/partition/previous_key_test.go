package partition

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestPreviousKeysCertifyARotationOfAllNodesAtOnce(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 5} {
		c := newTestCluster(t, 1, 1, nodeCount)
		g, rotated := c.groups[0], audittest.NewKeys("rotated")
		for _, replica := range g.replicas {
			replica.replaceSigner(rotated.GetSigner(replica.config.NodeID).WithPreviousKeys(replica.config.Signer))
		}
		g.getLeader().requireProof(g.submitCommand())
		c.RunFor(10 * view.IdleTickInterval)
		_, verified := g.getLeader().requireProof(g.submitCommand())
		for _, member := range verified.Checkpoint.Membership.Members {
			require.Equal(t, rotated.GetSigner(member.Node).GetVerifierKey(), member.VerifierKey)
		}
	}
}

func TestKnownBugGroupOfTwoHasNoProofsUntilAReplacedKeyReturns(t *testing.T) {
	c := newTestCluster(t, 1, 1, 2)
	g := c.groups[0]
	replica := g.replicas[1]
	previous, rotated := replica.config.Signer, audittest.DeriveSigner("n2", "rotated")
	replica.replaceSigner(rotated)
	receipt := g.submitCommand()
	knownbug.ExpectFailure(t, "rotation_in_upgrade_restart", func() error {
		if response := g.getLeader().call(newProofRequest(receipt)); response.Code != wire.Code_CODE_OK {
			return errors.New(response.Message)
		}
		return nil
	})
	replica.replaceSigner(rotated.WithPreviousKeys(previous))
	g.getLeader().requireProof(receipt)
}

func TestKeyRotationAfterAMoveAwayAndBackKeepsProofs(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.startNode(4)
	g.setVoters(1, 2, 4)
	g.getLeader().requireProof(g.submitCommand())
	c.RunFor(3 * view.IdleTickInterval)
	g.setVoters(1, 2, 3)
	c.RunFor(3 * view.IdleTickInterval)
	g.replicas[1].isIsolated = true
	c.isLinkCut = func(from, _ group.NodeID) bool { return from == 2 || from == 4 }
	returned := g.replicas[2]
	returned.replaceSigner(audittest.DeriveSigner("n3", "rotated").WithPreviousKeys(returned.config.Signer))
	g.submitCommand()
	c.RunFor(10 * view.IdleTickInterval)
	g.getLeader().requireProof(g.submitCommand())
}
