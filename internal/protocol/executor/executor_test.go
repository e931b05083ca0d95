package executor_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func removeLookup(gateway *config.Gateway) { gateway.LookupURL = "" }

// newLedPartition returns three nodes and an empty partition that the first one leads.
func newLedPartition(t *testing.T, configure func(*config.Gateway)) (*testCluster, *testPartition) {
	c := newTestCluster(t, 1, 3, configure)
	p := c.addPartition(0)
	p.electLeader(c.nodes[0])
	c.RunFor(time.Millisecond)
	return c, p
}

func TestGatewayFaultsPayEachIntentOnce(t *testing.T) {
	for name, settings := range map[string]gatewaystub.Settings{
		"dropped replies":                {DropResponsePercent: 40},
		"dropped replies, expiring keys": {DropResponsePercent: 40, KeyRetentionMilliseconds: 1},
		"declines, expiring keys":        {DropResponsePercent: 40, DeclinePercent: 50, KeyRetentionMilliseconds: 1},
		"cached 500 after paying":        {CachedErrorPercent: 50, KeyRetentionMilliseconds: 1},
		"cached 500 that expires unpaid": {UnpaidCachedErrorPercent: 30, KeyRetentionMilliseconds: 500},
		"rate limit":                     {RequestsPerSecond: 50},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, nil)
			*c.settings = settings
			p.addIntents(500)
			c.drainAndVerify(10 * time.Minute)
			require.Zero(t, p.countOutcomes(needsReview))
			require.Equal(t, settings.DeclinePercent > 0, p.countOutcomes(declined) > 0)
		})
	}
}

func TestLightLoadIsSentAtOnceWithoutExtraCalls(t *testing.T) {
	c, p := newLedPartition(t, nil)
	for count := 1; count <= 100; count++ {
		p.addIntents(1)
		c.RunFor(0)
		require.Equal(t, count, c.callCount)
		c.RunFor(20 * time.Millisecond)
	}
	c.drainAndVerify(time.Second)
	require.Zero(t, p.reservationCount)
}

func TestUnconfirmedOrPausedIntentsAreNotSent(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.unconfirmedCount = 3
	p.addIntents(5)
	c.RunFor(time.Minute)
	require.Equal(t, []wire.EffectOutcome{applied, applied, pending, pending, pending}, p.outcomes)

	p.unconfirmedCount, p.state.Paused = 0, true
	c.RunFor(time.Minute)
	require.Equal(t, 2, c.callCount)

	p.state.Paused = false
	c.drainAndVerify(time.Second)
}

func TestTimedOutCallsStayPending(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	c.settings.LatencyMilliseconds = 8000
	p.addIntents(10)
	c.RunFor(time.Minute)
	require.Equal(t, 10, p.countOutcomes(pending))
	require.Positive(t, c.countCalls(gatewaystub.OutcomeInFlight))
	require.Zero(t, c.countCalls(gatewaystub.OutcomeApplied))

	c.settings.LatencyMilliseconds = 0
	c.drainAndVerify(time.Minute)
	require.Equal(t, 10, p.countOutcomes(applied))
}

func TestDelayedRequestMovesNoMoney(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.settings.KeyRetentionMilliseconds = 1000
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration {
		c.gateway.GetTransitDelay = nil
		return 12 * time.Second
	}
	p.addIntents(1)
	c.drainAndVerify(time.Minute)
	require.Equal(t, 1, c.countCalls(gatewaystub.OutcomeExpired))
}

func TestOutageOrMisconfigurationKeepsTheBacklogPending(t *testing.T) {
	for _, status := range []int{0, 301, 401, 404, 408, 500} {
		for _, affectsLookups := range []bool{true, false} {
			t.Run(fmt.Sprint(status, affectsLookups), func(t *testing.T) {
				c := newTestCluster(t, 1, 1, nil)
				p := c.addPartition(0)
				p.electLeader(c.nodes[0])
				c.interceptCall = func(call executor.Call) *executor.Reply {
					if call.IsLookup && !affectsLookups {
						return nil
					}
					return &executor.Reply{Status: status}
				}
				p.addIntents(1000)
				c.RunFor(5 * time.Minute)
				require.EqualValues(t, 1000, c.countPending())
				require.Less(t, c.callCount, 400, "the breaker must limit calls")
				require.Less(t, p.scannedCount, 600, "the backlog must stay on disk")

				c.interceptCall = nil
				c.drainAndVerify(time.Minute)
				require.Equal(t, 1000, p.countOutcomes(applied))
			})
		}
	}
}

func TestBareNotFoundDoesNotAuthorizeASend(t *testing.T) {
	c, p := newLedPartition(t, nil)
	*c.settings = gatewaystub.Settings{DropResponsePercent: 100, KeyRetentionMilliseconds: 1}
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.IsLookup {
			return &executor.Reply{Status: http.StatusNotFound, Body: []byte(`{"status":"not_found"}`)}
		}
		return nil
	}
	p.addIntents(1)
	c.RunFor(time.Minute)
	require.Len(t, c.gateway.Log.Calls, 1)
	require.EqualValues(t, 1, c.countPending())
}

func TestStuckIntentsNeedReviewAndDoNotBlockOthers(t *testing.T) {
	for name, configure := range map[string]func(*config.Gateway){"look-up": nil, "no look-up": removeLookup} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, configure)
			c.settings.UnpaidCachedErrorPercent = 1
			p.addIntents(10_000)
			c.RunFor(15 * time.Second)
			stuckCount := c.countCalls(gatewaystub.OutcomeFailed)
			require.Greater(t, stuckCount, 50)
			require.Equal(t, 10_000-stuckCount, p.countOutcomes(applied))
			c.drainAndVerify(10 * time.Minute)
			require.Equal(t, stuckCount, p.countOutcomes(needsReview))
		})
	}
}

func TestErrorForOneKeyAmongSuccessesNeedsReview(t *testing.T) {
	c, p := newLedPartition(t, nil)
	c.interceptCall = func(call executor.Call) *executor.Reply {
		if call.Key == p.getKey(1) {
			return &executor.Reply{Status: http.StatusForbidden}
		}
		return nil
	}
	for range 300 {
		p.addIntents(1)
		c.RunFor(time.Second)
	}
	require.Equal(t, needsReview, p.outcomes[0])
	require.Equal(t, 299, p.countOutcomes(applied))
}

func TestCachedErrorAfterPayingNeedsReviewWithoutLookup(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	c.settings.CachedErrorPercent = 100
	p.addIntents(3)
	c.drainAndVerify(10 * time.Minute)
	require.Equal(t, 3, p.countOutcomes(needsReview))
}

func TestAnotherBodyUnderTheKeyNeedsReview(t *testing.T) {
	for _, reconcileSince := range []int64{0, 1} {
		c, p := newLedPartition(t, nil)
		p.state.ReconcileSinceUnixNanos = reconcileSince
		for sequence, body := range []string{`{"claim_id":"p0-1","amount_cents":999}`, `{"amount_cents":2, "claim_id":"p0-2"}`} {
			c.gateway.StartCall(executor.Call{
				Key: p.getKey(uint64(sequence + 1)), Body: []byte(body), NotAfterUnixNanos: c.GetUnixNanos() + 1e9, Timeout: time.Second,
			}, func(executor.Reply) {})
		}
		c.RunFor(time.Second)
		p.malformedSequence = 3
		p.addIntents(4)
		c.drainAndVerify(time.Minute)
		require.Equal(t, []wire.EffectOutcome{needsReview, applied, needsReview, applied}, p.outcomes)
	}
}

func TestIntentsOlderThanTheRetentionAreNotSentWithoutLookup(t *testing.T) {
	for lookupURL, expected := range map[string]wire.EffectOutcome{"payouts": applied, "": needsReview} {
		c, p := newLedPartition(t, func(gateway *config.Gateway) {
			gateway.LookupURL, gateway.KeyRetention = lookupURL, config.Duration(time.Minute)
		})
		*c.settings = gatewaystub.Settings{DropResponsePercent: 100, KeyRetentionMilliseconds: 60_000}
		p.addIntents(5)
		c.RunFor(time.Second)
		p.state.Paused = true
		p.addIntents(5)
		c.RunFor(2 * time.Minute)
		p.state.Paused, c.settings.DropResponsePercent = false, 0
		c.drainAndVerify(time.Minute)
		// Those that were added during the pause have never been sent.
		require.Equal(t, slices.Repeat([]wire.EffectOutcome{expected}, 5), p.outcomes[:5])
		require.Equal(t, slices.Repeat([]wire.EffectOutcome{applied}, 5), p.outcomes[5:])
		if lookupURL != "" {
			require.Equal(t, 5, c.countCalls(gatewaystub.OutcomeNotFound))
		}
	}
}

func TestLongOutageWithoutLookupSendsWhatNeverReachedTheGateway(t *testing.T) {
	for _, isUnreachable := range []bool{true, false} {
		c, p := newLedPartition(t, func(gateway *config.Gateway) {
			gateway.LookupURL, gateway.KeyRetention = "", config.Duration(time.Minute)
		})
		c.nodes[0].isGatewayUnreachable, c.settings.Down = isUnreachable, true
		p.addIntents(5000)
		c.RunFor(3 * time.Minute)
		c.nodes[0].isGatewayUnreachable = false
		*c.settings = gatewaystub.Settings{DropResponsePercent: 5, KeyRetentionMilliseconds: 60_000}
		c.drainAndVerify(5 * time.Minute)
		wasRefused := map[string]bool{}
		for _, call := range c.gateway.Log.Calls {
			wasRefused[call.Key] = wasRefused[call.Key] || call.Outcome == gatewaystub.OutcomeDown
		}
		for index, outcome := range p.outcomes {
			require.True(t, outcome == applied || wasRefused[p.getKey(uint64(index+1))], "intent %d is %s", index+1, outcome)
		}
	}
}

func TestReconciliationFindsPaymentsOfLostCommands(t *testing.T) {
	for lookupURL, expected := range map[string]wire.EffectOutcome{"payouts": applied, "": needsReview} {
		c, lost := newLedPartition(t, func(gateway *config.Gateway) {
			gateway.LookupURL, gateway.KeyRetention = lookupURL, config.Duration(time.Minute)
		})
		c.settings.KeyRetentionMilliseconds = 60_000
		backupUnixNanos := c.GetUnixNanos()
		lost.addIntents(100)
		c.drainAndVerify(time.Minute)
		lost.deposeLeader().stopExecutor()
		c.RunFor(2 * time.Minute)

		c.partitions = nil
		restored := c.addPartition(200)
		restored.state.ReconcileSinceUnixNanos = backupUnixNanos
		restored.electLeader(c.nodes[1])
		c.drainAndVerify(time.Minute)
		require.Equal(t, 200, restored.countOutcomes(expected))
	}
}

func TestPausedFormerLeaderPaysNothingAgain(t *testing.T) {
	c, p := newLedPartition(t, nil)
	*c.settings = gatewaystub.Settings{LatencyMilliseconds: 200, KeyRetentionMilliseconds: 100}
	p.addIntents(5000)
	c.RunFor(2 * time.Second)
	c.nodes[0].Pause()
	former := p.deposeLeader()
	c.RunFor(time.Second)
	p.electLeader(c.nodes[1])
	c.drainAndVerify(time.Minute)

	callCount := c.callCount
	c.nodes[0].Resume()
	c.RunFor(2 * time.Second)
	require.Greater(t, c.callCount, callCount, "the former leader must resume making calls")
	former.stopExecutor()
	c.drainAndVerify(time.Minute)
}

func TestConcurrentExecutorsPayOnce(t *testing.T) {
	c, p := newLedPartition(t, removeLookup)
	*c.settings = gatewaystub.Settings{LatencyMilliseconds: 200, DropResponsePercent: 20, DeclinePercent: 20}
	p.reservedSequence = 3000
	p.addIntents(3000)
	c.RunFor(100 * time.Millisecond)
	p.deposeLeader()
	p.electLeader(c.nodes[1])
	c.drainAndVerify(time.Minute)
	require.Positive(t, c.countCalls(gatewaystub.OutcomeInFlight))
	require.Zero(t, p.countOutcomes(needsReview))
}

func TestNewLeaderLooksUpOnlyWhatItsPredecessorReserved(t *testing.T) {
	c, p := newLedPartition(t, nil)
	*c.settings = gatewaystub.Settings{LatencyMilliseconds: 200, KeyRetentionMilliseconds: 1}
	p.addIntents(10_000)
	c.RunFor(3 * time.Second)
	c.nodes[0].killProcess()
	p.deposeLeader()
	c.RunFor(500 * time.Millisecond)
	p.electLeader(c.nodes[1])
	c.drainAndVerify(time.Minute)
	require.Positive(t, c.countCalls(gatewaystub.OutcomeFound))
	require.Less(t, c.countCalls(gatewaystub.OutcomeNotFound), 100)
}

func TestDeliveryKeepsUpWhateverTheCommitTime(t *testing.T) {
	for _, commitDelay := range []time.Duration{20 * time.Millisecond, 60 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			c, p := newLedPartition(t, func(gateway *config.Gateway) { gateway.RequestsPerSecond = 100_000 })
			c.commitDelay = commitDelay
			for range 1000 {
				p.addIntents(25)
				c.RunFor(10 * time.Millisecond)
			}
			require.Less(t, int(c.countPending()), 1000)
			c.drainAndVerify(time.Second)
		})
	}
}

func TestUncommittedResultsBoundTheWindow(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.reservedSequence = 100_000
	p.addIntents(100_000)
	p.deposeLeader()
	c.RunFor(time.Minute)
	require.Equal(t, 4096, c.callCount)
}

func TestWrongClockNeitherSendsNorMovesIntentsToReview(t *testing.T) {
	for _, offset := range []time.Duration{72 * time.Hour, -72 * time.Hour} {
		c, p := newLedPartition(t, removeLookup)
		node := c.nodes[0]
		node.WallOffset, node.isClockUntrusted = offset, true
		p.addIntents(50)
		c.RunFor(time.Minute)
		require.Zero(t, c.callCount)

		node.WallOffset, node.isClockUntrusted = 0, false
		c.drainAndVerify(time.Minute)
		require.Equal(t, 50, p.countOutcomes(applied))
	}
}

func TestIntentFromTheFutureIsLookedUp(t *testing.T) {
	c, p := newLedPartition(t, nil)
	p.addIntents(1)
	p.createdUnixNanos[0] += int64(72 * time.Hour)
	c.drainAndVerify(time.Minute)
	require.Equal(t, 1, c.countCalls(gatewaystub.OutcomeNotFound))
}

func TestLookupAuthorizationOutlastsTheWaitForAPermit(t *testing.T) {
	for name, configure := range map[string]func(*config.Gateway){
		"open breaker": func(gateway *config.Gateway) { gateway.KeyRetention = config.Duration(time.Second) },
		"low rate": func(gateway *config.Gateway) {
			gateway.RequestsPerSecond, gateway.RequestTimeout = 1, config.Duration(100*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, configure)
			c.settings.Down = true
			p.addIntents(20)
			c.RunFor(time.Minute)
			c.settings.Down = false
			c.drainAndVerify(3 * time.Minute)
			require.Equal(t, 20, p.countOutcomes(applied))
		})
	}
}
