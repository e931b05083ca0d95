package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testStarter struct{ isStarting bool }

func (s *testStarter) IsStarting() bool { return s.isStarting }

func TestStalledLeaderWithoutASpareVoterHandsOverOnlyOnceThereIsOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.isolateMachines(c.machines[3:]...)
	c.RunFor(2 * time.Second)
	leader := c.machines[0].replica.member
	require.NotNil(t, leader.leadership)
	term := leader.term
	c.stallApplyLoops(c.machines[0])
	c.RunFor(5 * time.Second)
	require.Equal(t, term, leader.term)
	c.healNetwork()
	c.RunFor(5 * time.Second)
	require.Greater(t, leader.term, term)
	require.Nil(t, leader.leadership)
}

func TestStartingGroupReplacesOnlyALeaderThatStaysSilentAndReturnsLater(t *testing.T) {
	t.Parallel()
	c, starter := startCluster(t, 5), &testStarter{isStarting: true}
	for _, m := range c.machines {
		m.replica.starter = starter
	}
	c.RunFor(6 * time.Second)
	preferred, term := c.machines[0], c.getLeader().getStatus().Term
	preferred.process.Pause()
	c.RunFor(time.Second)
	preferred.process.Resume()
	c.RunFor(time.Second)
	require.Equal(t, term, c.getLeader().getStatus().Term)

	preferred.process.Pause()
	c.RunFor(3 * time.Second)
	preferred.process.Resume()
	require.NotSame(t, preferred, c.getLeader())
	c.RunFor(10 * time.Second)
	require.NotSame(t, preferred, c.getLeader())

	starter.isStarting = false
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == preferred })
}

func TestFalseSuspicionRollsNothingBackButALastingOneDoes(t *testing.T) {
	c, _ := startIdleCluster(t)
	follower := c.machines[1]
	m := follower.replica.member
	kept := &speculation{term: m.term}
	m.speculation = kept
	c.isolateMachines(follower)
	c.waitUntil("the suspicion", func() bool { return m.leaderID == 0 })
	c.healNetwork()
	c.RunFor(2 * time.Second)
	require.NotZero(t, m.leaderID)
	require.Same(t, kept, m.speculation)

	c.isolateMachines(follower)
	c.RunFor(1500 * time.Millisecond)
	require.Nil(t, m.speculation)
}
