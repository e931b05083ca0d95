package node_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// revokeOnTwoOfFiveNodes cuts off all but nodes 1 and 5, which are a majority of the control group.
func revokeOnTwoOfFiveNodes(t *testing.T) *testCluster {
	c := startCluster(t, 1)
	c.machines[2].isConnected, c.machines[3].isConnected, c.machines[4].isConnected = false, false, false
	c.scheduler.RunFor(detectionTime)
	revoked := &wire.Credential{TokenHash: make([]byte, sha256.Size), Name: "leaked", Roles: []string{"submit"}, Revoked: true}
	merge := &wire.AdministrationRequest_MergeCredentials{MergeCredentials: &wire.CredentialSet{Credentials: []*wire.Credential{revoked}}}
	c.machines[1].requireSuccess(&wire.Request{Operation: &wire.Request_Administration{Administration: &wire.AdministrationRequest{Operation: merge}}})
	c.scheduler.RunFor(detectionTime)
	return c
}

func TestDistributionIsConfirmedOnlyByMoreThanHalfOfTheNodes(t *testing.T) {
	c := revokeOnTwoOfFiveNodes(t)
	for _, isThirdConnected := range []bool{false, true} {
		var results []bool
		c.machines[3].isConnected = isThirdConnected
		c.machines[1].ConfirmDistribution(func(isOnMajority bool) { results = append(results, isOnMajority) })
		c.scheduler.RunFor(detectionTime)
		require.Equal(t, []bool{isThirdConnected}, results)
	}
}

func TestLimitLargerSideOfASplitAcceptsARevokedToken(t *testing.T) {
	c := revokeOnTwoOfFiveNodes(t)
	c.machines[1].isConnected, c.machines[5].isConnected = false, false
	c.machines[2].isConnected, c.machines[3].isConnected, c.machines[4].isConnected = true, true, true
	c.scheduler.RunFor(2 * gossip.TokenLease)
	knownbug.ExpectLimit(t, "revoked_token_after_split", func() error {
		if m := c.machines[3]; m.HasTokenLease() && len(m.GetCatalog().GetCredentials()) == 0 {
			return errors.New("node 3 has a token lease, but not the revocation")
		}
		return nil
	})
}

func TestKnownBugPartitionWithAMajorityLosesItsTokenLease(t *testing.T) {
	c := startCluster(t, 1)
	for _, id := range []group.NodeID{1, 4, 5} {
		c.machines[id].killProcess()
	}
	c.scheduler.RunFor(gossip.TokenLease + detectionTime)
	isLeader := func(report node.ReplicaReport) bool { return report.Status.Leader == 2 || report.Status.Leader == 3 }
	require.True(t, slices.ContainsFunc(c.machines[2].ListReplicas(), isLeader), "a partition must still have a majority")
	knownbug.ExpectFailure(t, "token_lease_ends_with_majority", func() error {
		if !c.machines[2].HasTokenLease() {
			return errors.New("node 2 refuses every command")
		}
		return nil
	})
}
