package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/protocol/partition/readiness"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func (r *testReplica) replaceSigner(signer *audit.Signer) {
	r.config.Signer = signer
	r.verifier = r.newVerifier()
	r.group.elect(r.group.status.Leader, true)
}

func TestIdlePartitionCertifiesRotatedKeys(t *testing.T) {
	c := newTestCluster(t, 1, 1, 5)
	g := c.groups[0]
	c.RunFor(10 * view.IdleTickInterval)
	for _, replica := range g.replicas[1:] {
		replica.replaceSigner(audittest.DeriveSigner(replica.config.NodeID.String(), "rotated"))
		c.RunFor(4 * view.IdleTickInterval)
	}
	proof, _ := g.getLeader().requireProof(g.submitCommand())
	require.Len(t, proof.MembershipChain, 5)
}

func TestKeyOfAnotherNodeIsNotCertified(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	for index, signer := range []*audit.Signer{c.keys.GetSigner(1), audittest.DeriveSigner("n2", "corrected")} {
		g.replicas[1].replaceSigner(signer)
		g.submitCommand()
		c.RunFor(10 * view.IdleTickInterval)
		proof, _ := g.getLeader().requireProof(g.submitCommand())
		require.Len(t, proof.MembershipChain, index+1)
	}
}

func TestKeyThatWasCertifiedForTwoNodesCountsOnce(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	getSigner := func(node group.NodeID) *audit.Signer { return c.keys.GetSigner(max(node, 2)) }
	c.config.AuditMemberships = c.keys.Authority.CertifyPartitions([][]group.NodeID{g.status.Voters}, getSigner)
	for _, replica := range g.replicas {
		replica.replaceSigner(getSigner(replica.config.NodeID))
	}
	proof, _ := g.getLeader().requireProof(g.submitCommand())
	text := audit.GetNoteText(proof.Checkpoint)
	proof.Checkpoint = audit.JoinNote(text, getSigner(1).Sign(text), getSigner(2).Sign(text))
	_, err := c.keys.TrustRoot.Verify(proof)
	require.ErrorContains(t, err, "signed by 1 of 3 members")
}

func TestReplicaWithoutACertifiedKeyIsNotReadyUntilATimeout(t *testing.T) {
	for rotatedCount, expectedDelay := range map[int]time.Duration{1: 0, 2: readiness.KeyCertificationTimeout} {
		c := newTestCluster(t, 1, 1, 3)
		c.RunFor(time.Minute + time.Millisecond)
		for _, replica := range c.groups[0].replicas[1:][:rotatedCount] {
			replica.readiness.MarkUnready()
			replica.replaceSigner(audittest.DeriveSigner(replica.config.NodeID.String(), "rotated"))
		}
		rotated, start := c.groups[0].replicas[1], c.GetElapsed()
		require.True(t, c.RunUntil(time.Minute, rotated.IsReady))
		require.InDelta(t, expectedDelay, c.GetElapsed()-start, float64(4*view.IdleTickInterval))
		require.EqualValues(t, 2-rotatedCount, rotated.machine.GetNotes().GetMembershipCount())
	}
}
