package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func newProofRequest(receipt *wire.Receipt) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{LeafIndex: receipt.LeafIndex, TreeSize: receipt.TreeSize}}}
}

func (r *testReplica) requireProof(receipt *wire.Receipt) (*wire.Proof, *audit.VerifiedLeaf) {
	c := r.group.cluster
	c.t.Helper()
	response := r.call(newProofRequest(receipt))
	require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
	require.NoError(c.t, audit.VerifyProof(response.GetProof(), receipt))
	verified, err := c.keys.TrustRoot.Verify(response.GetProof())
	require.NoError(c.t, err)
	return response.GetProof(), verified
}

func (g *testGroup) submitCommand() *wire.Receipt {
	return g.getLeader().call(g.cluster.newCommand("add:a/1:a", "a/1")).Receipt
}

// setVoters elects the first of voters, and isolates every other replica.
func (g *testGroup) setVoters(voters ...group.NodeID) {
	g.status.Voters = voters
	for _, replica := range g.replicas {
		replica.isIsolated = true
	}
	for _, node := range voters {
		g.replicas[node-1].isIsolated = false
	}
	g.elect(voters[0], true)
}

func TestProofFollowsAReceiptWithAMinorityDown(t *testing.T) {
	c := newTestCluster(t, 1, 1, 5)
	g := c.groups[0]
	g.replicas[3].isIsolated, g.replicas[4].isIsolated = true, true
	for range 3 {
		receipt, start := g.submitCommand(), c.GetElapsed()
		_, verified := g.getLeader().requireProof(receipt)
		require.Equal(t, 3, verified.Checkpoint.SignatureCount)
		require.Less(t, c.GetElapsed()-start, view.BusyTickInterval, "the proof must not wait for a tick")
	}
}

func TestLoggedCheckpointServesProofsWithoutAMajority(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	first, follower := g.submitCommand(), g.replicas[2]
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newProofRequest(first)).Code)
	g.submitCommand()
	c.RunFor(2 * view.IdleTickInterval)
	entryCount := len(g.log)
	c.RunFor(4 * view.IdleTickInterval)
	for _, entry := range g.log[entryCount:] {
		require.NotContains(t, string(entry.Data), "quorate/test", "an idle partition logs no checkpoint")
	}

	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	require.NoError(t, follower.Restore(uint64(len(g.log))))
	proof, _ := follower.requireProof(first)
	require.NotEmpty(t, proof.ConsistencyPath)
}

func TestEachEpochHasAnOriginThatNamesItsParent(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	kept := g.submitCommand()
	entryCount := len(g.log)
	lost := g.submitCommand()
	_, before := g.getLeader().requireProof(lost)
	g.rollBack(entryCount)
	g.beginEpoch(2)
	c.RunFor(3 * time.Second)

	_, after := g.getLeader().requireProof(kept)
	require.Equal(t, before.Checkpoint.TreeSize, after.Checkpoint.TreeSize)
	require.NotEqual(t, before.Checkpoint.Root, after.Checkpoint.Root)
	require.Equal(t, audit.Origin{Authority: "quorate/test", Epoch: 2, ParentSize: kept.TreeSize, ParentRoot: audit.Hash(kept.AuditRoot)}, after.Checkpoint.Origin)
	require.False(t, g.replicas[1].verifier.IsOwnCheckpoint(before.Checkpoint.Format()))
	before.Checkpoint.Origin = after.Checkpoint.Origin
	require.False(t, g.replicas[1].verifier.IsOwnCheckpoint(before.Checkpoint.Format()))
}

func TestChainSurvivesTheReplacementOfEveryNode(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	g := c.groups[0]
	first := g.submitCommand()
	for node := group.NodeID(2); node <= 4; node++ {
		c.startNode(node)
		nextVoters := []group.NodeID{node}
		require.False(t, g.getLeader().MayChangeVoters(nextVoters))
		for range 5 {
			c.RunFor(10 * time.Millisecond)
			g.getLeader().MayChangeVoters(nextVoters)
		}
		require.True(t, g.getLeader().MayChangeVoters(nextVoters))
		g.setVoters(node)
		proof, verified := g.getLeader().requireProof(g.submitCommand())
		require.Len(t, proof.MembershipChain, int(node))
		require.Equal(t, node, verified.Checkpoint.Membership.Members[0].Node)
		g.getLeader().requireProof(first)
	}
}

func TestLeaderCertifiesVotersAndKeysThatHaveChanged(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.startNode(4)
	g.setVoters(1, 2, 4)
	c.RunFor(3 * view.IdleTickInterval)
	g.replicas[3].config.Signer = audittest.DeriveSigner("n4", "rotated")
	g.replicas[3].verifier = g.replicas[3].newVerifier()
	g.getLeader().requireProof(g.submitCommand())
	c.RunFor(3 * view.IdleTickInterval)

	g.replicas[1].isIsolated = true
	proof, _ := g.getLeader().requireProof(g.submitCommand())
	require.Len(t, proof.MembershipChain, 3)
}

func TestLearnerIsCertifiedAlthoughItsKeyChangesDuringTheRound(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g, nextVoters := c.groups[0], []group.NodeID{1, 2, 4}
	c.startNode(4)
	askRepeatedly := func() (isCertified bool) {
		for range 100 {
			c.RunFor(10 * time.Millisecond)
			isCertified = g.getLeader().MayChangeVoters(nextVoters)
		}
		return isCertified
	}
	// Only the leader hears the first key.
	c.getReplicaDelays = func(from group.NodeID, to group.ID) []time.Duration {
		if from == 2 || from == 3 {
			return nil
		}
		return getDefaultDelays(from, to)
	}
	require.False(t, askRepeatedly())
	g.replicas[3].config.Signer = audittest.DeriveSigner("n4", "rotated")
	g.replicas[3].verifier = g.replicas[3].newVerifier()
	c.getReplicaDelays = getDefaultDelays
	require.True(t, askRepeatedly())
}

func TestReplicaSignsNoMembershipOfOtherNodesOrKeys(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.startNode(4)
	c.startNode(5)
	follower := c.groups[0].replicas[1]
	founding, err := audit.ParseMembership(audit.GetNoteText(c.config.AuditMemberships[0]))
	require.NoError(t, err)
	isAcceptable := func(keys *audittest.Keys, nodes ...group.NodeID) bool {
		membership := audit.Membership{Authority: "quorate/test", Parent: founding.ComputeHash()}
		for _, node := range nodes {
			membership.Members = append(membership.Members, audit.Member{Node: node, VerifierKey: keys.GetSigner(node).GetVerifierKey()})
		}
		follower.verifier.IsAcceptableMembership(membership.Format()) // Asks the nodes for their keys.
		c.RunFor(time.Millisecond)
		return follower.verifier.IsAcceptableMembership(membership.Format())
	}
	require.True(t, isAcceptable(c.keys, 1, 2, 4))
	require.False(t, isAcceptable(c.keys, 1, 4, 5))
	require.False(t, isAcceptable(c.keys, 1))
	require.False(t, isAcceptable(audittest.NewKeys("other"), 1, 2, 3))
}

func TestRestoredPartitionIsSignedByItsNewNodes(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.startNode(4)
	g.setVoters(1, 2, 4)
	receipt := g.submitCommand()
	c.RunFor(3 * view.IdleTickInterval)

	newKeys := audittest.NewKeys("restored")
	c.config.AuditMemberships = c.keys.Authority.CertifyPartitions([][]group.NodeID{g.status.Voters}, newKeys.GetSigner)
	for _, replica := range g.replicas {
		replica.config.Signer = newKeys.GetSigner(replica.config.NodeID)
	}
	g.rollBack(len(g.log))
	g.beginEpoch(2)
	proof, _ := g.getLeader().requireProof(receipt)
	require.Equal(t, c.config.AuditMemberships, proof.MembershipChain)
}

func TestReceiptIsFoundByCommandIDAndHome(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	findReceipt := func(id []byte, home string) *wire.Response {
		return g.getLeader().call(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: &wire.ReceiptRequest{CommandId: id, Home: home}}})
	}
	receipt := g.submitCommand()
	require.Equal(t, receipt, findReceipt(receipt.CommandId, "account:a/1").Receipt)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, findReceipt(receipt.CommandId, "account:a/2").Code)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, findReceipt(coretest.MakeID(c.GetUnixNanos(), 99), "account:a/1").Code)
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, findReceipt([]byte{1}, "account:a/1").Code)

	unusedID := coretest.MakeID(c.GetUnixNanos(), 99)
	c.RunFor(2 * time.Duration(c.config.DedupRetention))
	require.False(t, g.getLeader().machine.GetDedup().HasDedupRecords())
	require.Equal(t, receipt, findReceipt(receipt.CommandId, "account:a/1").Receipt)
	require.Equal(t, wire.Code_CODE_TOO_OLD, findReceipt(unusedID, "account:a/1").Code)
	g.getLeader().requireProof(receipt)
}
