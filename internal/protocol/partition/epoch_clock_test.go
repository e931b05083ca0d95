package partition

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func (r *testReplica) setClock(offset time.Duration, isTrusted bool) {
	r.setClockReader(func() (int64, bool) { return r.group.cluster.GetUnixNanos() + int64(offset), isTrusted })
}

func (c *testCluster) newCommandAt(offset time.Duration) *wire.Request {
	command := c.newCommand("add:a/1:a", "a/1")
	command.GetCommand().Id = coretest.MakeID(c.GetUnixNanos()+int64(offset), c.lastSerial)
	return command
}

// retryUntilAnswered repeats command while it is refused as unavailable or early, for up to timeout.
func (c *testCluster) retryUntilAnswered(command *wire.Request, interval, timeout time.Duration) (code wire.Code) {
	for deadline := c.GetElapsed() + timeout; c.GetElapsed() < deadline; c.RunFor(interval) {
		if code = c.call(command.CloneVT()).Code; code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_CLOCK_SKEW {
			break
		}
	}
	return code
}

func startColdStartedCluster(t *testing.T) (*testCluster, *testGroup) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.rollBack(len(g.log))
	g.beginEpoch(2)
	c.RunFor(10 * time.Second)
	return c, g
}

func TestLeaderThatHasSeenNoClockStepNeverAdmitsALostCommand(t *testing.T) {
	for _, areFollowersCorrected := range []bool{true, false} {
		c, g := startColdStartedCluster(t)
		for _, replica := range g.replicas {
			if areFollowersCorrected || replica == g.getLeader() {
				replica.setClock(time.Minute, true)
			} else {
				replica.setClock(0, false)
			}
		}
		*g.getLeader().epochClock = epochclock.Clock{Replica: g.getLeader().view}
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.retryUntilAnswered(c.newCommandAt(45*time.Second), time.Millisecond, time.Second))
		c.requireResult("1", c.call(c.newCommandAt(55*time.Second)))
	}
}

func TestDelayedEpochAgeDoesNotMoveTheFence(t *testing.T) {
	c, g := startColdStartedCluster(t)
	fence := g.getLeader().GetFenceUnixNanos()
	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return []time.Duration{3 * time.Second} }
	*g.getLeader().epochClock = epochclock.Clock{Replica: g.getLeader().view}
	c.RunFor(10 * time.Second)
	require.Equal(t, fence, g.getLeader().GetFenceUnixNanos())
}

func TestSilentReplicaDelaysNoElectionAfterAColdStart(t *testing.T) {
	c, g := startColdStartedCluster(t)
	c.isLinkCut = func(from, to group.NodeID) bool { return from == 1 || to == 1 }
	*g.replicas[1].epochClock = epochclock.Clock{Replica: g.replicas[1].view}
	c.RunFor(view.IdleTickInterval + epochclock.EpochAgeTimeout)
	g.elect(2, true)
	c.requireResult("1", c.call(c.newCommandAt(0)))
}

// loseCommandsWithSlowClocks loses an archived command and a later one that is not archived.
// The cold start's clocks are slow by clockError.
func (c *archivedCluster) loseCommandsWithSlowClocks(clockError time.Duration) (lost []*wire.Request) {
	c.call(c.newCommandAt(0))
	c.RunFor(20 * time.Second)
	entryCount := len(c.group.log)
	c.RunFor(20 * time.Second)
	for range 2 {
		lost = append(lost, c.newCommandAt(900*time.Millisecond))
		require.NotNil(c.t, c.call(lost[len(lost)-1].CloneVT()).Receipt)
		c.RunFor(900 * time.Millisecond)
	}
	c.group.rollBack(entryCount)
	c.group.getLeader().setClock(-clockError, true)
	epoch := &group.Epoch{ID: 2, FirstIndex: uint64(entryCount + 1), UnixNanos: c.GetUnixNanos() - int64(clockError)}
	c.group.beginTerm(1, epoch)
	return lost
}

func TestArchiveKeepsUncorrectedSlowClocksFromRunningALostCommand(t *testing.T) {
	// The first cold start is after the kept log time, and the second before it.
	for _, clockError := range []time.Duration{15 * time.Second, time.Minute} {
		for _, latency := range []time.Duration{time.Millisecond, 4 * time.Second} {
			c := newArchivedCluster(t)
			lost := c.loseCommandsWithSlowClocks(clockError)
			c.latency = latency
			for _, command := range lost {
				require.Equal(t, wire.Code_CODE_TOO_OLD, c.retryUntilAnswered(command, 100*time.Millisecond, 2*time.Minute))
			}
			c.RunFor(5 * time.Second)
			c.admitCommands()
			require.NotNil(t, c.call(c.newCommandAt(-clockError)).Receipt)
		}
	}
}

func TestPaymentHoldCoversTheLostTimeInTheArchive(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseCommandsWithSlowClocks(time.Minute)
	lossUnixNanos := c.GetUnixNanos()
	c.RunFor(2 * time.Second)
	require.Greater(t, c.group.getLeader().paymentHolds.List[0].StatementUntilUnixNanos, lossUnixNanos)
}

func TestSlowClocksRunNoLostCommandDuringOrAfterAnArchiveOutage(t *testing.T) {
	// The comparison and the read of the lost time are each repeated every second, and either may succeed first.
	for outage := 35 * time.Second; outage < 36*time.Second; outage += 250 * time.Millisecond {
		c := newArchivedCluster(t)
		lost := c.loseCommandsWithSlowClocks(15 * time.Second)
		c.archiveErr = errors.New("outage")
		c.Schedule(outage, func() { c.archiveErr = nil })
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.retryUntilAnswered(lost[0], 100*time.Millisecond, time.Minute), outage)
	}
}

func TestLostEntriesBeforeTheColdStartDoNotMoveTheFence(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseCommandsWithSlowClocks(0)
	fence := c.group.getLeader().GetFenceUnixNanos()
	c.RunFor(10 * time.Second)
	require.Equal(t, fence, c.group.getLeader().GetFenceUnixNanos())
}

func TestCorrectionOfAClockThatWasBeforeTheColdStartMovesTheFenceOnce(t *testing.T) {
	c, g := startColdStartedCluster(t)
	g.getLeader().setClock(-8*time.Hour, true)
	*g.getLeader().epochClock = epochclock.Clock{Replica: g.getLeader().view}
	c.RunFor(5 * time.Second)
	g.getLeader().setClock(0, true)
	c.RunFor(5 * time.Second)
	fence := g.getLeader().GetFenceUnixNanos()
	c.requireResult("1", c.call(c.newCommandAt(0)))
	c.RunFor(10 * time.Second)
	require.Equal(t, fence, g.getLeader().GetFenceUnixNanos())
}
