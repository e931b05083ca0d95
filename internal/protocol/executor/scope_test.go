package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

var lookupVariants = map[string]func(*config.Gateway){"look-up": nil, "no look-up": removeLookup}

// loseReplies has the bank pay count new intents, and returns before any retry.
func loseReplies(c *testCluster, p *testPartition, count int) {
	c.settings.DropResponsePercent = 100
	p.addIntents(count)
	c.RunFor(30 * time.Millisecond)
	c.settings.DropResponsePercent = 0
	require.Equal(c.t, count, c.countCalls(gatewaystub.OutcomeApplied))
}

func replaceLeader(p *testPartition, node *testNode) {
	p.deposeLeader().stopExecutor()
	p.electLeader(node)
	p.cluster.RunFor(time.Millisecond)
}

func TestIntentSentUnderAnotherCredentialNeedsReview(t *testing.T) {
	for name, changeScope := range map[string]func(*testCluster, *testPartition){
		"rotation while running": func(c *testCluster, _ *testPartition) { c.nodes[0].credentialIndex = 1 },
		"another node": func(c *testCluster, p *testPartition) {
			c.nodes[1].credentialIndex = 1
			replaceLeader(p, c.nodes[1])
		},
		"successor of the leader that recorded the change": func(c *testCluster, p *testPartition) {
			p.state.Paused, c.nodes[0].credentialIndex, c.nodes[1].credentialIndex = true, 1, 1
			c.RunFor(time.Second)
			replaceLeader(p, c.nodes[1])
			p.state.Paused = false
		},
		"sent under protocol 1": func(c *testCluster, p *testPartition) {
			p.state.KeyScope, c.nodes[1].credentialIndex = wire.ScopeUnrecorded, 1
			replaceLeader(p, c.nodes[1])
		},
	} {
		for variant, configure := range lookupVariants {
			t.Run(name+", "+variant, func(t *testing.T) {
				c, p := newLedPartition(t, configure)
				loseReplies(c, p, 3)
				changeScope(c, p)
				p.addIntents(2)
				c.drainAndVerify(time.Minute)
				require.Equal(t, []wire.EffectOutcome{needsReview, needsReview, needsReview, applied, applied}, p.outcomes)
			})
		}
	}
}

func TestLookupUnderTheNewCredentialResolvesWhatItFinds(t *testing.T) {
	c, p := newLedPartition(t, nil)
	loseReplies(c, p, 1)
	c.nodes[0].credentialIndex = 1
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.True(t, call.IsLookup)
		const found = `{"idempotency_key":"p0-1","status":"applied","body":{"claim_id":"p0-1","amount_cents":1}}`
		return &executor.Reply{Status: 200, Body: []byte(found)}
	}
	c.drainAndVerify(time.Minute)
	require.Equal(t, []wire.EffectOutcome{applied}, p.outcomes)
}

func TestIntentThatCannotHaveBeenAppliedIsSentUnderTheNewCredential(t *testing.T) {
	for name, holdIntents := range map[string]func(*testCluster, *testPartition){
		"expired credential": func(c *testCluster, p *testPartition) {
			c.interceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: 401} }
			p.addIntents(50)
			c.RunFor(10 * time.Minute)
			c.interceptCall, c.nodes[0].credentialIndex = nil, 1
		},
		"added during a pause": func(c *testCluster, p *testPartition) {
			p.state.Paused, p.state.FirstPausedSequence, c.nodes[1].credentialIndex = true, 1, 1
			p.addIntents(50)
			replaceLeader(p, c.nodes[1])
			p.state.Paused, p.state.FirstPausedSequence = false, 0
		},
		"outbox that never sent": func(c *testCluster, p *testPartition) {
			p.state.KeyScope, c.nodes[1].credentialIndex = wire.ScopeUnused, 1
			p.addIntents(50)
			c.RunFor(time.Millisecond)
			require.Zero(t, c.callCount, "the scope is not recorded yet")
			replaceLeader(p, c.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, nil)
			holdIntents(c, p)
			c.drainAndVerify(time.Minute)
			require.Equal(t, 50, p.countOutcomes(applied))
		})
	}
}

func TestLookupSettlesAnIntentThatProtocolOneHasPaid(t *testing.T) {
	c, p := newLedPartition(t, nil)
	loseReplies(c, p, 3)
	p.state.KeyScope = wire.ScopeUnrecorded
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.True(t, call.IsLookup, "an intent of protocol 1 is never sent again")
		return nil
	}
	replaceLeader(p, c.nodes[1])
	c.drainAndVerify(time.Minute)
	require.Equal(t, 3, p.countOutcomes(applied))
}

func TestReconciliationUnderAnotherCredentialPaysNothing(t *testing.T) {
	c, lost := newLedPartition(t, nil)
	backupUnixNanos := c.GetUnixNanos()
	lost.addIntents(100)
	c.drainAndVerify(time.Minute)
	lost.deposeLeader().stopExecutor()

	c.partitions, c.nodes[1].credentialIndex = nil, 1
	restored := c.addPartition(100)
	restored.state.ReconcileSinceUnixNanos = backupUnixNanos
	restored.electLeader(c.nodes[1])
	c.drainAndVerify(time.Minute)
	require.Equal(t, 100, restored.countOutcomes(needsReview))
}

func TestRandomRotationsAndElectionsPayNothingTwice(t *testing.T) {
	for seed := range uint64(40) {
		c := newTestCluster(t, seed, 3, []func(*config.Gateway){nil, removeLookup}[seed%2])
		*c.settings = gatewaystub.Settings{DropResponsePercent: 30, LatencyMilliseconds: 20}
		p, random := c.addPartition(0), c.GetRandom()
		c.commitDelay = 30 * time.Millisecond
		p.electLeader(c.nodes[0])
		for range 100 {
			p.addIntents(random.IntN(10))
			c.RunFor(time.Duration(1+random.IntN(100)) * time.Millisecond)
			switch node := c.nodes[random.IntN(3)]; random.IntN(6) {
			case 0:
				// The former leader goes on sending for a while.
				c.Schedule(time.Duration(random.IntN(500))*time.Millisecond, p.deposeLeader().stopExecutor)
				p.electLeader(node)
			case 1, 2:
				node.credentialIndex = random.Uint64N(2)
			}
		}
		c.drainAndVerify(10 * time.Minute)
		require.True(t, slices.Contains(p.outcomes, applied) && slices.Contains(p.outcomes, needsReview), "seed %d", seed)
	}
}
