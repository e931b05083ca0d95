package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestSoleReplicaReleasesNothingThatItComputedFromACorruptRow(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	replica := c.groups[0].getLeader()
	replica.flipStoredBit(rowKey, 0)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	require.Contains(t, replica.rebuildReason, "checksums")
}
