package executor_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// addDuePayments returns a led partition with paymentCount accepted payments that are due.
func (c *testCluster) addDuePayments(paymentCount int) *testPartition {
	p := c.addPartition(0)
	p.state.Payments = &wire.PaymentCounts{TrackedCount: uint64(paymentCount)}
	for index := range paymentCount {
		p.duePayments = append(p.duePayments, fmt.Sprintf("due-%d", index))
	}
	p.electLeader(c.nodes[0])
	return p
}

func makeLookupReply(key, bodyKey, status string) *executor.Reply {
	return &executor.Reply{Status: http.StatusOK, Body: fmt.Appendf(nil,
		`{"idempotency_key":%q,"status":%q,"body":{"claim_id":%q,"amount_cents":4294967295}}`, key, status, bodyKey)}
}

func TestOnlyAnAnswerWithTheKeyAndTheBodyStatesAnOutcome(t *testing.T) {
	c := newTestCluster(t, 1, 1, nil)
	replies := map[string]*executor.Reply{
		"due-0": makeLookupReply("due-0", "due-0", "returned"),
		"due-1": makeLookupReply("due-1", "other", "returned"),
		"due-2": makeLookupReply("due-0", "due-2", "returned"),
		"due-3": makeLookupReply("due-3", "due-3", "unlisted"),
		"due-4": {Status: http.StatusNotFound},
		"due-5": nil, // The bank does not know the key.
	}
	c.interceptCall = func(call executor.Call) *executor.Reply {
		require.True(t, call.IsLookup)
		return replies[call.Key]
	}
	p := c.addDuePayments(len(replies))
	c.RunFor(time.Minute)
	descriptions := map[string]string{}
	for _, report := range p.reports {
		descriptions[report.Key] = fmt.Sprint(report.Outcome.FormatName(), " ", report.IsAnswered)
	}
	require.Equal(t, map[string]string{
		"due-0": "returned true", "due-1": " true", "due-2": " false", "due-3": " true", "due-4": " false", "due-5": " true",
	}, descriptions)
	require.Equal(t, len(replies), c.callCount)
}

func TestPausedOutboxMakesNoLookup(t *testing.T) {
	c := newTestCluster(t, 1, 1, nil)
	p := c.addDuePayments(10)
	p.state.Paused = true
	c.RunFor(time.Minute)
	require.Zero(t, c.callCount)
	p.state.Paused = false
	require.True(t, c.RunUntil(time.Second, func() bool { return len(p.reports) == 10 }))
}

func TestDuePaymentsDoNotDelayDeliveries(t *testing.T) {
	const intentCount = 2000
	for name, configure := range map[string]func(*testCluster){
		"answered": func(*testCluster) {},
		"failing": func(c *testCluster) {
			c.interceptCall = func(call executor.Call) *executor.Reply {
				return map[bool]*executor.Reply{true: {Status: http.StatusServiceUnavailable}}[call.IsLookup]
			}
		},
		"timing out": func(c *testCluster) {
			c.gateway.GetTransitDelay = func(call executor.Call) time.Duration {
				return map[bool]time.Duration{true: time.Hour, false: time.Millisecond}[call.IsLookup]
			}
		},
	} {
		c := newTestCluster(t, 1, 3, func(gateway *config.Gateway) { gateway.MaxConcurrency = 100 })
		configure(c)
		p := c.addDuePayments(20_000)
		c.RunFor(3 * time.Second)
		p.addIntents(intentCount)
		// At the gateway's rate, the intents alone take 2 s.
		require.True(t, c.RunUntil(3*time.Second, func() bool { return c.countPending() == 0 }), "%s: %d are pending", name, c.countPending())
		require.Equal(t, intentCount, c.countCalls(gatewaystub.OutcomeApplied), name)
		if name == "answered" {
			require.True(t, c.RunUntil(25*time.Second, func() bool { return len(p.duePayments) == 0 }), "%d are due", len(p.duePayments))
		} else {
			require.Less(t, len(p.reports), 500, "%s: an outage must not fill the log", name)
		}
	}
}

func TestFailingLookupsDoNotDelayAnEvent(t *testing.T) {
	for _, failingCount := range []int{100, 5000} {
		c := newTestCluster(t, 1, 1, func(gateway *config.Gateway) { gateway.MaxConcurrency = 30 })
		c.interceptCall = func(call executor.Call) *executor.Reply {
			if call.Key == "announced" {
				return makeLookupReply(call.Key, call.Key, "returned")
			}
			return &executor.Reply{Status: http.StatusInternalServerError}
		}
		p := c.addDuePayments(failingCount)
		c.RunFor(time.Second)
		p.duePayments = append(p.duePayments, "announced")
		isReturn := func(report *wire.PaymentReport) bool {
			return report.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
		}
		require.True(t, c.RunUntil(3*time.Second, func() bool { return slices.ContainsFunc(p.reports, isReturn) }), "%d fail", failingCount)
		require.Less(t, len(p.reports), 100)
	}
}

func TestAcceptanceDoesNotSettleAnUntrackedIntent(t *testing.T) {
	c := newTestCluster(t, 1, 1, nil)
	c.settings.ACH = true
	p := c.addPartition(1)
	p.electLeader(c.nodes[0])
	require.True(t, c.RunUntil(time.Hour, func() bool { return c.countPending() == 0 }))
	require.Equal(t, needsReview, p.outcomes[0])
	require.Equal(t, 1, c.countCalls(gatewaystub.OutcomeAccepted))
}

func TestDuePaymentsHoldFewBodies(t *testing.T) {
	const paymentCount, bodyBytes = 300, 200 << 10
	for _, keyPrefix := range []string{"due-", "announced-"} {
		c := newTestCluster(t, 1, 1, nil)
		p := c.addPartition(0)
		p.largeIntentCount, p.state.Payments = math.MaxUint32, &wire.PaymentCounts{TrackedCount: paymentCount}
		for index := range paymentCount {
			p.duePayments = append(p.duePayments, fmt.Sprint(keyPrefix, index))
		}
		c.interceptCall = func(call executor.Call) *executor.Reply {
			require.Greater(t, call.ExpectedBodyBytes, bodyBytes)
			return &executor.Reply{Status: http.StatusNotFound, Body: fmt.Appendf(nil, `{"idempotency_key":%q,"status":"not_found"}`, call.Key)}
		}
		p.electLeader(c.nodes[0])
		require.True(t, c.RunUntil(time.Minute, func() bool {
			require.Less(t, (p.leader.view.encodedLargeCount-c.callCount)*bodyBytes, 2<<20)
			return len(p.reports) == paymentCount
		}))
	}
}

func TestOverdueLookupFailsAloneOnlyWhileAnotherKeyIsAnswered(t *testing.T) {
	for name, test := range map[string]struct {
		key string
		// statuses are those of the calls in order. 404 is an answer, for the key of the call.
		statuses   []int
		failsAlone bool
	}{
		"one key":            {"overdue", []int{500, 404, 500, 404, 500, 404, 500}, true},
		"outage":             {"overdue", []int{500, 500}, false},
		"intermittent":       {"overdue", []int{500, 404, 500, 404, 500, 500}, false},
		"end of an outage":   {"overdue", []int{500, 404, 404}, false},
		"rate limit":         {"overdue", []int{429}, false},
		"within LookupAfter": {"due", []int{500}, false},
	} {
		c := newTestCluster(t, 1, 1, nil)
		callIndex := -1
		c.interceptCall = func(call executor.Call) *executor.Reply {
			callIndex++
			require.Equal(t, callIndex%2 == 0, call.Key == test.key, name)
			if status := test.statuses[callIndex]; status != http.StatusNotFound {
				return &executor.Reply{Status: status}
			}
			return nil
		}
		p := c.addDuePayments(1)
		p.duePayments[0] = test.key
		c.RunFor(10 * time.Second)
		require.Len(t, p.reports, 1, name)
		require.Equal(t, test.key, p.reports[0].Key, name)
		require.Equal(t, test.failsAlone, p.reports[0].FailsAlone, name)
		require.Len(t, test.statuses, callIndex+1, name)
	}
}

// The gateway finds no record for an unknown key, and cannot read that of any key with "overdue" or "unreadable".
func TestOverdueLookupFailsAloneOnlyIfAnotherPaymentIsFound(t *testing.T) {
	batch := make([]string, 40)
	for index := range batch {
		batch[index] = fmt.Sprint("overdue", index)
	}
	for name, test := range map[string]struct {
		// dueKeys has those of each partition. waitingKeys belong to the last one.
		dueKeys     [][]string
		waitingKeys []string
		failsAlone  bool
	}{
		"all payments":                       {[][]string{batch}, nil, false},
		"all payments, one of which is due":  {[][]string{{"overdue"}}, []string{"unreadable"}, false},
		"all payments, one a partition":      {[][]string{{"unreadable"}, {"overdue"}}, nil, false},
		"a batch beside a waiting payment":   {[][]string{batch[:10]}, []string{"readable"}, true},
		"a batch beside another partition's": {[][]string{{"readable"}, batch}, nil, true},
		"each after the review of the last":  {[][]string{{"overdue0"}, {"overdue1"}}, nil, true},
	} {
		c := newTestCluster(t, 1, len(test.dueKeys), nil)
		c.interceptCall = func(call executor.Call) *executor.Reply {
			if strings.HasPrefix(call.Key, "overdue") || call.Key == "unreadable" {
				return &executor.Reply{Status: http.StatusInternalServerError}
			} else if call.Key == "readable" {
				return makeLookupReply(call.Key, call.Key, "accepted")
			}
			return nil
		}
		for index, dueKeys := range test.dueKeys {
			p := c.addPartition(index)
			p.state.Payments, p.duePayments = &wire.PaymentCounts{TrackedCount: uint64(len(dueKeys))}, slices.Clone(dueKeys)
			if index == len(test.dueKeys)-1 {
				p.waitingPayments = test.waitingKeys
			}
			p.electLeader(c.nodes[0])
			c.RunFor(time.Minute)
			require.Len(t, p.reports, len(dueKeys), name)
			for _, report := range p.reports {
				require.Equal(t, test.failsAlone && strings.HasPrefix(report.Key, "overdue"), report.FailsAlone, "%s: %s", name, report.Key)
			}
		}
	}
}
