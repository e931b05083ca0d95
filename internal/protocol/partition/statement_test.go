package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// losePaymentByOtherMeans acts like a restore with --new-archive. It returns the payment as an element of a statement.
func (c matchedCluster) losePaymentByOtherMeans() string {
	entryCount := c.removeAppliedResolutionFromArchive()
	require.NoError(c.t, c.archive.Client.(*ledger.Archive).RecordUnknownResolutions(c.t.Context(), 0, c.GetUnixNanos()))
	c.loseHistory(entryCount)
	call := c.gateway.Log.Calls[0]
	return fmt.Sprintf(`{"idempotency_key": %q, "body": %s}`, call.Key, call.Body)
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
					func() {
						for _, lost := range c.listLostPayments() {
							c.overrideLostPayment(lost.Key)
						}
					},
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
		c.overrideLostPayment(c.listLostPayments()[0].Key)
		require.NoError(t, c.checkNoPayment())

		// These are the steps of a pass that began before the statement.
		for _, step := range []*wire.MatchingStep{
			{Step: &wire.MatchingStep_Decline{Decline: &wire.HeldIntentList{Epoch: 2}}},
			{Step: &wire.MatchingStep_Release{Release: &wire.HoldRelease{Epoch: 2}}},
		} {
			response := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: step})
			require.Contains(t, response.Message, "has supplied a statement")
		}
		require.True(t, c.group.getLeader().IsHoldingPayments())

		c.supplyStatement(c.startMatcher(), coretest.Gateway, payment)
		require.False(t, c.group.getLeader().IsHoldingPayments())
		c.RunFor(2 * time.Minute)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.group.restartInEpoch(3)
		c.RunFor(time.Minute)
		require.False(t, c.group.getLeader().IsHoldingPayments(), "a later hold needs no statement")
		require.NoError(t, c.checkNoPayment())
	}
}
