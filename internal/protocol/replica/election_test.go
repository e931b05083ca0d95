package replica

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

var electionSeedCount = flag.Int("election-seed-count", 20, "seeds for each measured election")

// electionFault fails the leader of five machines.
type electionFault struct {
	name string
	// isZone also fails one follower, so that an election needs all three others.
	isZone, closesConnections bool
	// hasStalledFollower gives one follower a recent stall, which disables its fast timeout.
	hasStalledFollower bool
	// limit bounds the 90th percentile of the simulated time until another machine leads.
	limit time.Duration
}

// drawMessageDelay has the one-way delay of busy virtual machines: 3 ms at p50, and 9 ms at p99.
func (c *testCluster) drawMessageDelay() time.Duration {
	return 2*time.Millisecond + time.Duration(c.GetRandom().ExpFloat64()*float64(1500*time.Microsecond))
}

// delayMessages keeps the order of each link.
func (c *testCluster) delayMessages() {
	arrivalTimes := map[[2]group.NodeID]time.Duration{}
	c.getDelay = func(from, to group.NodeID) time.Duration {
		link := [2]group.NodeID{from, to}
		arrivalTimes[link] = max(arrivalTimes[link]+1, c.GetElapsed()+c.drawMessageDelay())
		return arrivalTimes[link] - c.GetElapsed()
	}
}

func measureElection(t *testing.T, seed uint64, fault electionFault) time.Duration {
	c := newCluster(t, seed, 5)
	c.delayMessages()
	startMachines(c.machines...)
	c.waitUntilHealthy()
	c.isLoadPaused = true
	c.RunFor(health.DistrustPeriod + time.Second)
	c.isLoadPaused = false
	leader, random := c.getLeader(), c.GetRandom()
	followers := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == leader })
	shuffleFollowers := func() {
		random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	}
	if shuffleFollowers(); fault.hasStalledFollower {
		followers[0].process.Pause()
		c.RunFor(2 * tickPeriod)
		followers[0].process.Resume()
	}
	shuffleFollowers()
	leader.replica.SelectFollowers(leader.getStatus().Term, []group.NodeID{followers[0].id, followers[1].id})
	c.RunFor(3*tickPeriod + time.Duration(random.Int64N(int64(tickPeriod))))
	failed := []*machine{leader}
	if shuffleFollowers(); fault.isZone {
		failed, followers = append(failed, followers[0]), followers[1:]
	}
	killMachines(failed...)
	for _, follower := range followers {
		if fault.closesConnections {
			// The hint follows the connection's end and a refused dial, beside those to the zone's other nodes.
			delay := c.drawMessageDelay() + 4*c.drawMessageDelay()
			c.Schedule(delay, func() { follower.replica.NotifyDisconnect(leader.id) })
		}
	}
	return c.waitUntil("a new leader", func() bool { return c.getLeader() != nil })
}

func TestElectionTimes(t *testing.T) {
	const killLimit, silenceLimit = 150 * time.Millisecond, health.FastTimeout + 200*time.Millisecond
	for _, fault := range []electionFault{
		{name: "leader killed", closesConnections: true, limit: killLimit},
		{name: "zone killed", isZone: true, closesConnections: true, limit: killLimit},
		{name: "leader silent", limit: silenceLimit},
		{name: "zone silent", isZone: true, limit: silenceLimit},
		{name: "zone silent after a stall", isZone: true, hasStalledFollower: true, limit: silenceLimit},
	} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			measure := func(seed uint64) time.Duration { return measureElection(t, seed, fault) }
			require.Less(t, measureP90(t, measure), fault.limit)
		})
	}
}

func measureP90(t *testing.T, measure func(seed uint64) time.Duration) time.Duration {
	durations := make([]time.Duration, *electionSeedCount)
	for seed := range durations {
		durations[seed] = measure(uint64(seed)).Round(time.Millisecond)
	}
	slices.Sort(durations)
	getPercentile := func(percent int) time.Duration { return durations[(len(durations)-1)*percent/100] }
	t.Logf("%s: p50 %s, p90 %s, p99 %s, max %s",
		t.Name(), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100))
	return getPercentile(90)
}

func TestElectionFollowsTheReturnOfAQuorum(t *testing.T) {
	require.Less(t, measureP90(t, func(seed uint64) time.Duration {
		c := newCluster(t, seed, 5)
		c.enableRestartMarkers()
		c.delayMessages()
		startMachines(c.machines...)
		c.waitUntilHealthy()
		order := c.GetRandom().Perm(len(c.machines))
		killMachines(c.machines[order[0]], c.machines[order[1]])
		c.waitUntilHealthy()
		restarted := c.machines[order[2]]
		restarted.killProcess()
		c.RunFor(time.Second + time.Duration(c.GetRandom().Int64N(int64(time.Second))))
		restarted.startProcess()
		return c.waitUntil("a leader", func() bool { return c.getLeader() != nil })
	}), 2*tickPeriod)
}

func TestMessageOfAKilledLeaderDoesNotCancelTheElection(t *testing.T) {
	c := startCluster(t, 5)
	leader := c.getLeader()
	c.getDelay = func(from, _ group.NodeID) time.Duration {
		if from == leader.id {
			return 9 * time.Millisecond
		}
		return time.Millisecond
	}
	isSent := false
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		isSent = isSent || envelope.Raft.GetType() == int32(raftpb.MsgHeartbeat)
		return false
	}
	c.waitUntil("a heartbeat", func() bool { return isSent })
	leader.killProcess()
	leader.closeConnections()
	require.Less(t, c.waitUntil("a new leader", func() bool { return c.getLeader() != nil }), tickPeriod)
}

func TestFollowerThatReceivesNothingNeitherCausesNorBlocksAnElection(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(health.DistrustPeriod + time.Second)
	c.dropMessage = func(_, to group.NodeID, _ *replicapb.Envelope) bool { return to == 2 }
	require.Zero(t, c.countTerms(20*time.Second))
	c.getLeader().killProcess()
	require.Less(t, c.waitForCommit(), time.Second)
}
