package node_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/internal/node"
	"github.com/nivara-health/quorate/internal/wire"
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

func TestKnownBugLargerSideOfASplitAcceptsARevokedToken(t *testing.T) {
	c := revokeOnTwoOfFiveNodes(t)
	c.machines[1].isConnected, c.machines[5].isConnected = false, false
	c.machines[2].isConnected, c.machines[3].isConnected, c.machines[4].isConnected = true, true, true
	c.scheduler.RunFor(2 * node.TokenLease)
	knownbug.ExpectFailure(t, "contracts/revoked_token_after_split", func() error {
		if m := c.machines[3]; m.HasTokenLease() && len(m.GetCatalog().GetCredentials()) == 0 {
			return errors.New("node 3 has a token lease, but not the revocation")
		}
		return nil
	})
}
