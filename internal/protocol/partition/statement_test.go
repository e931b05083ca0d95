package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// losePaymentByOtherMeans acts like a restore with --new-archive. It returns the payment as an element of a statement.
func (c matchedCluster) losePaymentByOtherMeans() string {
	entryCount := c.removeAppliedResolutionFromArchive()
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseNewArchive}
	c.loseHistory(entryCount)
	c.acknowledgeDecision(coretest.Gateway, "unreadable:archive")
	call := c.gateway.Log.Calls[0]
	return formatPayment(call.Key, call.Body)
}

func (c matchedCluster) resubmitClaim() {
	require.NotNil(c.t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	c.RunFor(10 * time.Second)
}

func TestKeyThatAStatementListsIsSentOnlyByAnOperator(t *testing.T) {
	for _, listURL := range []string{"", "simulated"} {
		for resubmissionIndex, name := range []string{"before the statement", "before the release", "after the release"} {
			t.Run(name+" "+listURL, func(t *testing.T) {
				c := newMatchedCluster(t)
				c.config.Gateways[0].ListURL = listURL
				payment := c.losePaymentByOtherMeans()
				for index, runStep := range []func(){
					func() { c.supplyStatement(c.startMatcher(), coretest.Gateway, payment) },
					c.releaseManualHold,
					func() { require.False(t, c.group.getLeader().IsHoldingPayments()) },
				} {
					if index == resubmissionIndex {
						c.resubmitClaim()
					}
					runStep()
				}
				require.NoError(t, c.checkNoPayment())
				require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)

				require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
				c.RunFor(10 * time.Second)
				require.Equal(t, 1, c.countPayments())
			})
		}
	}
}

// clusterWithoutScans answers no scan, like a node that stops right after it has accepted a statement.
type clusterWithoutScans struct{ matchedCluster }

func (c clusterWithoutScans) Handle(request *wire.Request, respond func(*wire.Response)) {
	if request.GetListEffects() == nil {
		c.matchedCluster.Handle(request, respond)
	}
}

func TestHoldEndsOnlyWithTheLastAcceptedStatement(t *testing.T) {
	for _, hasEarlierStatement := range []bool{false, true} {
		c := newMatchedCluster(t)
		payment := c.losePaymentByOtherMeans()
		c.resubmitClaim()
		if hasEarlierStatement {
			c.supplyStatement(c.startMatcher(), coretest.Gateway)
		}
		c.supplyStatement(c.startMatcherOn(clusterWithoutScans{c}), coretest.Gateway, payment)
		require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "has not been compared")

		// This is the step of a pass that began before the statement.
		change := &wire.ManualHoldChange{Hold: &wire.ManualHold{Epoch: 2, Stage: wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE}}
		step := &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: change}}
		response := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: step})
		require.Contains(t, response.Message, "has supplied a statement")

		c.supplyStatement(c.startMatcher(), coretest.Gateway, payment)
		c.releaseManualHold()
		c.RunFor(2 * time.Minute)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.group.restartInEpoch(3)
		c.RunFor(time.Minute)
		require.False(t, c.group.getLeader().IsHoldingPayments(), "a later hold needs no statement")
		require.NoError(t, c.checkNoPayment())
	}
}

// clusterWithSlowScans makes a comparison outlast a statement's first reservation.
type clusterWithSlowScans struct{ matchedCluster }

func (c clusterWithSlowScans) Handle(request *wire.Request, respond func(*wire.Response)) {
	var delay time.Duration
	if request.GetListEffects() != nil {
		delay = 5 * time.Second
	}
	c.Schedule(delay, func() { c.matchedCluster.Handle(request, respond) })
}

func TestHoldEndsAlthoughStatementsArriveFasterThanTheyAreMatched(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	for index := range 2 {
		c.call(c.newCommand(fmt.Sprint("emit:a/1:", index), "a/1"))
	}
	c.RunFor(10 * time.Second)
	c.loseHistory(len(c.group.log))
	matchers := []*matching.Matcher{c.startMatcherOf(clusterWithSlowScans{c}, nil), c.startMatcherOf(clusterWithSlowScans{c}, nil)}
	for index := 0; c.group.getLeader().IsHoldingPayments(); index++ {
		require.Less(t, index, 600)
		call := c.gateway.Log.Calls[index%2]
		statement := c.createStatement(formatPayment(call.Key, fmt.Appendf(nil, `{"index": %d}`, index)))
		matchers[index%2].SupplyStatement(coretest.Gateway, statement, func(error) {})
		c.RunFor(time.Second)
	}
}
