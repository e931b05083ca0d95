package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/audit/audittest"
)

func TestPreviousKeysCertifyARotationOfAllNodesAtOnce(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 5} {
		c := newTestCluster(t, 1, 1, nodeCount)
		g, rotated := c.groups[0], audittest.NewKeys("rotated")
		for _, replica := range g.replicas {
			replica.replaceSigner(rotated.GetSigner(replica.config.NodeID).WithPreviousKeys(replica.config.Signer))
		}
		g.getLeader().requireProof(g.submitCommand())
		c.RunFor(10 * idleTickInterval)
		_, verified := g.getLeader().requireProof(g.submitCommand())
		for _, member := range verified.Checkpoint.Membership.Members {
			require.Equal(t, rotated.GetSigner(member.Node).GetVerifierKey(), member.VerifierKey)
		}
	}
}
