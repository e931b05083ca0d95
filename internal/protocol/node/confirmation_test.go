package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func (m *machine) confirmCatalog() bool {
	var results []bool
	m.ConfirmCatalog(func(isConfirmed bool) { results = append(results, isConfirmed) })
	m.cluster.waitUntil(func() bool { return len(results) > 0 })
	return results[0]
}

func TestIsolatedNodeDoesNotConfirmItsCatalog(t *testing.T) {
	c := startDeployedCluster(t, 1)
	for _, isolated := range []*machine{c.machines[c.machines[1].GetLeader(group.ControlID)], c.machines[4]} {
		require.True(t, isolated.confirmCatalog())
		isolated.isConnected = false
		require.False(t, isolated.confirmCatalog())
		codeHash := c.machines[3].requireSuccess(c.newDeployment()).CodeHash
		isolated.isConnected = true
		c.waitUntil(func() bool { return isolated.GetLeader(group.ControlID) != 0 })
		require.True(t, isolated.confirmCatalog())
		require.Equal(t, codeHash, isolated.GetCatalog().GetWireCatalog().Modules[0].ActiveCodeHash)
	}
}
