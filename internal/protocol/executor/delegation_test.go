package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func (c *testCluster) deliverDelegation(from group.NodeID, receiver *testNode, payload []byte) {
	delays := []time.Duration{time.Millisecond}
	if c.listDelegationDelays != nil {
		delays = c.listDelegationDelays()
	}
	for _, delay := range delays {
		c.Schedule(delay, func() { require.NoError(c.t, receiver.dispatcher.ReceiveDelegation(from, payload)) })
	}
}

// delegationFixture has three nodes, and one partition whose busy leader delegates to the second node.
type delegationFixture struct {
	*testCluster
	partition        *testPartition
	leader, delegate *testNode
	lookupCount      int
}

func newDelegationFixture(t *testing.T, seed uint64, configure func(*config.Gateway)) *delegationFixture {
	c := newTestCluster(t, seed, 3, configure)
	f := &delegationFixture{testCluster: c, partition: c.addPartition(0), leader: c.nodes[0], delegate: c.nodes[1]}
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.IsLookup {
			f.lookupCount++
		}
		return nil
	}
	f.leader.busyShare, f.delegate.busyShare, c.nodes[2].busyShare = 0.8, 0.3, 0.7
	f.partition.electLeader(f.leader)
	c.RunFor(2 * time.Second)
	require.Equal(t, f.delegate.id, f.leader.dispatcher.GetDelegate())
	return f
}

// offerIntents adds 500 intents a second.
func (f *delegationFixture) offerIntents(duration time.Duration) {
	for range duration / (2 * time.Millisecond) {
		f.partition.addIntents(1)
		f.RunFor(2 * time.Millisecond)
	}
}

func (f *delegationFixture) requireAllApplied() {
	f.t.Helper()
	f.drainAndVerify(time.Minute)
	require.Equal(f.t, len(f.partition.outcomes), f.partition.countOutcomes(applied))
}

func TestBusyLeaderDelegatesSendsInBatches(t *testing.T) {
	f := newDelegationFixture(t, 1, nil)
	f.settings.DeclinePercent, f.leader.sentMessageCount = 10, 0
	f.offerIntents(4 * time.Second)
	require.Less(t, f.leader.sentMessageCount, 2000/3)
	f.drainAndVerify(time.Second)
	require.Zero(t, f.leader.callCount)
	require.Equal(t, 2000, f.delegate.callCount)
	require.Equal(t, f.countCalls(gatewaystub.OutcomeDeclined), f.partition.countOutcomes(declined))
}

func TestDelegationFollowsTheBusyShares(t *testing.T) {
	for name, scenario := range map[string]struct {
		leaderShare, delegateShare float64
		isKept                     bool
	}{
		"equally busy": {0.6, 0.6, true}, "idle leader": {0.2, 0.1, false}, "busier delegate": {0.5, 0.9, false},
	} {
		f := newDelegationFixture(t, 1, nil)
		f.leader.busyShare, f.delegate.busyShare = scenario.leaderShare, scenario.delegateShare
		f.RunFor(time.Second)
		require.Equal(t, scenario.isKept, f.leader.dispatcher.GetDelegate() != 0, name)
		f.leader.busyShare, f.delegate.busyShare = 0.8, 0.3
		f.RunFor(30 * time.Second)
		require.Equal(t, scenario.isKept, f.leader.dispatcher.GetDelegate() != 0, name)
		f.RunFor(time.Minute)
		require.NotZero(t, f.leader.dispatcher.GetDelegate(), name)
	}
	c := newTestCluster(t, 1, 2, nil)
	for _, shares := range [][2]float64{{0.45, 0}, {0.9, 0.75}} {
		c.nodes[0].busyShare, c.nodes[1].busyShare = shares[0], shares[1]
		c.RunFor(5 * time.Second)
		require.Zero(t, c.nodes[0].dispatcher.GetDelegate(), "shares %v", shares)
	}
}

func TestBulkCallsAreNotDelegated(t *testing.T) {
	f := newDelegationFixture(t, 1, func(gateway *config.Gateway) { gateway.BulkURL = "bulk" })
	f.offerIntents(time.Second)
	f.requireAllApplied()
	require.Zero(t, f.delegate.callCount)
}

func TestSendsOfALostDelegateAreLookedUp(t *testing.T) {
	for name, injectFault := range map[string]func(*delegationFixture){
		"killed":    func(f *delegationFixture) { f.delegate.killProcess() },
		"paused":    func(f *delegationFixture) { f.delegate.Pause() },
		"restarted": func(f *delegationFixture) { f.delegate.killProcess(); f.delegate.startProcess() },
		"cut off one way": func(f *delegationFixture) {
			f.isLinkDown = func(from, _ group.NodeID) bool { return from == f.delegate.id }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDelegationFixture(t, 1, nil)
			// The bank forgets keys at once, so only a look-up prevents a second payment.
			f.settings.LatencyMilliseconds, f.settings.KeyRetentionMilliseconds = 20, 1
			f.offerIntents(time.Second)
			injectFault(f)
			f.offerIntents(2 * time.Second)
			require.Less(t, f.countPending(), uint64(100), "the loss is noticed before the request timeout")
			f.requireAllApplied()
			require.Positive(t, f.lookupCount)
		})
	}
}

func TestResumedDelegateRefusesOldSends(t *testing.T) {
	f := newDelegationFixture(t, 1, nil)
	f.settings.KeyRetentionMilliseconds = 1
	f.delegate.Pause()
	f.offerIntents(2 * time.Second)
	f.delegate.Resume()
	f.requireAllApplied()
	require.Zero(t, f.delegate.callCount)
}

func TestRefusedSendsNeedNoLookup(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"another credential": func(delegate *testNode) { delegate.credentialIndex++ },
		"untrusted clock":    func(delegate *testNode) { delegate.isClockUntrusted = true },
		"clock behind":       func(delegate *testNode) { delegate.WallOffset = -2 * time.Second },
	} {
		f := newDelegationFixture(t, 1, nil)
		injectFault(f.delegate)
		f.offerIntents(time.Second)
		f.requireAllApplied()
		require.Zero(t, f.delegate.callCount+f.lookupCount, name)
	}
}

func TestDelegateWithoutARouteToTheGatewayIsDropped(t *testing.T) {
	f := newDelegationFixture(t, 1, nil)
	f.delegate.isGatewayUnreachable = true
	f.offerIntents(20 * time.Second)
	require.Less(t, f.delegate.callCount, 50)
	require.Less(t, f.countPending(), uint64(100))
	f.requireAllApplied()
}

// A refusal of the copy would tell the leader that the send was not made, and so permit one in the new scope.
func TestDuplicateOfADelegatedSendIsNotRefused(t *testing.T) {
	f := newDelegationFixture(t, 1, nil)
	f.settings.LatencyMilliseconds = 300
	f.listDelegationDelays = func() []time.Duration { return []time.Duration{time.Millisecond, 100 * time.Millisecond} }
	f.partition.addIntents(5)
	f.RunFor(50 * time.Millisecond)
	f.leader.credentialIndex, f.delegate.credentialIndex = 1, 1
	f.requireAllApplied()
	require.Equal(t, 5, f.callCount)
}

func TestSendOfALostDelegateIsNotRepeatedInAnotherScope(t *testing.T) {
	f := newDelegationFixture(t, 1, nil)
	f.settings.LatencyMilliseconds = 300
	f.partition.addIntents(5)
	f.RunFor(50 * time.Millisecond)
	f.delegate.killProcess()
	f.leader.credentialIndex++
	f.drainAndVerify(time.Minute)
	require.Equal(t, 5, f.partition.countOutcomes(needsReview))
}

func TestDelegationYieldsToScarceConcurrency(t *testing.T) {
	f := newDelegationFixture(t, 1, func(gateway *config.Gateway) { gateway.MaxConcurrency = 20 })
	f.settings.LatencyMilliseconds = 40
	f.partition.addIntents(10_000)
	f.RunFor(3 * time.Second)
	require.Greater(t, f.measureCallRate(5*time.Second), 0.9*20/0.040)
	require.LessOrEqual(t, f.peakInFlightCount, 20)
}

func TestDelegationPaysOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		f := newDelegationFixture(t, seed, func(gateway *config.Gateway) {
			gateway.KeyRetention, gateway.RequestTimeout = config.Duration(4*time.Second), config.Duration(time.Second/4)
		})
		random := f.GetRandom()
		f.settings.LatencyMilliseconds, f.settings.KeyRetentionMilliseconds = 30, 4000
		f.listDelegationDelays = func() []time.Duration {
			late := time.Duration(random.Int64N(int64(8*time.Second))) >> random.IntN(10)
			prompt := []time.Duration{time.Millisecond}
			return [][]time.Duration{nil, {late}, {time.Millisecond, late}, prompt}[min(random.IntN(12), 3)]
		}
		for range 12 {
			switch target := f.nodes[random.IntN(2)]; random.IntN(3) {
			case 0:
				target.killProcess()
				if target.startProcess(); target == f.leader {
					f.partition.electLeader(target)
				}
			case 1:
				process := target.Process
				process.Pause()
				f.Schedule(time.Duration(random.Int64N(int64(6*time.Second))), process.Resume)
			default:
				next := target.credentialIndex + 1
				target.credentialIndex = next
				f.Schedule(20*time.Millisecond, func() {
					f.leader.credentialIndex, f.delegate.credentialIndex = next, next
				})
			}
			f.offerIntents(time.Duration(random.Int64N(int64(3 * time.Second))))
		}
		f.drainAndVerify(5 * time.Minute)
	}
}
