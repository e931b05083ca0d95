package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newGateCluster returns three replicas, of which the third lags and asks for a snapshot.
// The state needs three scrub steps, and the row of "a/1" is in the last.
func newGateCluster(t *testing.T, changeLeader func(leader *testReplica)) (c *testCluster, isReleased *bool) {
	c, isReleased = newTestCluster(t, 1, 1, 3), new(bool)
	g := c.groups[0]
	for _, replica := range g.replicas {
		for index := range 10_000 {
			replica.store.Set(fmt.Appendf(nil, "raccount:a/0\x00rows\x00%d", index), []byte("\x011"))
		}
	}
	g.replicas[2].isIsolated = true
	changeLeader(g.getLeader())
	g.getLeader().VerifySnapshot(3, uint64(len(g.log)), func() { *isReleased = true })
	return c, isReleased
}

func TestSnapshotIsReleasedAfterAConfirmedFullScrub(t *testing.T) {
	c, isReleased := newGateCluster(t, func(*testReplica) {})
	require.True(t, c.RunUntil(time.Second, func() bool { return *isReleased }))
	leader := c.groups[0].getLeader()
	pass := leader.machine.ReadFullScrub()
	require.Equal(t, pass.FirstIndex+2, pass.LastIndex)

	// A pass that began before a snapshot says nothing about it.
	leader.corruptRow("a/1")
	leader.VerifySnapshot(3, uint64(len(c.groups[0].log)), func() { t.Error("a corrupt snapshot was released") })
	c.RunFor(time.Second)
}

func TestSnapshotOfADivergedLeaderIsNeverReleased(t *testing.T) {
	c, isReleased := newGateCluster(t, func(leader *testReplica) { leader.corruptRow("a/1") })
	c.RunFor(2 * witnessTimeout)
	require.NotZero(t, c.groups[0].getLeader().agreement.getDisputedIndex())
	c.groups[0].replicas[1].isIsolated = true
	c.RunFor(2 * witnessTimeout)
	require.False(t, *isReleased)
}

func TestSnapshotWithoutAWitnessIsReleasedAfterTheTimeout(t *testing.T) {
	c, isReleased := newGateCluster(t, func(leader *testReplica) { leader.group.replicas[1].isIsolated = true })
	c.RunFor(witnessTimeout - time.Second)
	require.False(t, *isReleased)
	c.RunFor(2 * time.Second)
	require.True(t, *isReleased)
}
