package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

func (c matchedCluster) requireHoldCovers(gateway string, sinceUnixNanos, untilUnixNanos int64) {
	c.t.Helper()
	for _, hold := range c.group.getLeader().paymentHolds.ListPaymentHolds() {
		if hold.Gateway == gateway {
			require.LessOrEqual(c.t, hold.StatementSinceUnixNanos, sinceUnixNanos)
			require.GreaterOrEqual(c.t, hold.StatementUntilUnixNanos, untilUnixNanos)
			return
		}
	}
	require.Fail(c.t, "gateway "+gateway+" has no hold")
}

func TestGatewayThatIsAddedDuringAManualHoldIsComparedForTheWholeLoss(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount, sinceUnixNanos := len(c.group.log), c.GetUnixNanos()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(5 * time.Minute)
	untilUnixNanos := c.GetUnixNanos()
	c.loseHistory(entryCount)
	c.config.Gateways = append(c.config.Gateways, config.Gateway{Name: "second"})
	c.group.elect(1, true)
	c.RunFor(time.Minute)
	c.requireHoldCovers("second", sinceUnixNanos, untilUnixNanos)
}

func TestAttestedGatewayIsComparedForTheWholeLossThatAnotherReveals(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways = append(c.config.Gateways, config.Gateway{Name: "second"})
	matcher := c.startMatcher()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(5 * time.Second)
	entryCount, sinceUnixNanos, rollBackArchive := len(c.group.log), c.GetUnixNanos(), c.copyArchive()
	c.RunFor(5 * time.Minute)
	untilUnixNanos := c.GetUnixNanos()
	rollBackArchive()
	c.loseHistory(entryCount)
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).AttestArchive))
	c.supplyStatement(matcher, "second", formatPayment("lost", []byte("{}")))
	c.requireHoldCovers(coretest.Gateway, sinceUnixNanos, untilUnixNanos)
}

// The manual tells an operator to resend each intent that has no other reason than the hold.
func TestPaidIntentHasAnotherReasonThanTheHoldAtAGatewayWithoutALookUp(t *testing.T) {
	for name, loseResult := range map[string]func(matchedCluster){
		"resubmitted": func(c matchedCluster) {
			entryCount := len(c.group.log)
			c.resubmitClaim()
			c.group.rollBack(entryCount)
			c.group.beginEpoch(2)
			c.RunFor(3 * time.Second)
			c.admitCommands()
			c.resubmitClaim()
		},
		"paid long before the loss": func(c matchedCluster) {
			c.gateway.Bank.Settings.DropResponsePercent = 100
			c.resubmitClaim()
			c.pauseEffects()
			c.gateway.Bank.Settings.DropResponsePercent = 0
			c.RunFor(5 * time.Minute)
			c.call(c.newCommand("add:a/1:a", "a/1"))
			entryCount := len(c.group.log)
			c.call(c.newCommand("add:a/1:a", "a/1"))
			c.RunFor(5 * time.Second)
			c.loseHistory(entryCount)
			c.resumeEffects()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMatchedCluster(t)
			c.config.Gateways[0].LookupURL = ""
			c.call(c.newCommand("add:a/1:a", "a/1"))
			loseResult(c)
			c.RunFor(time.Minute)
			c.releaseManualHold()
			require.Equal(t, 1, c.countPayments())
			require.Contains(t, c.listParkedIntents()[0].ReviewReasons, wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT)
		})
	}
}

func TestReviewShowsThePaymentOfAResendThatAnOldArchiveLacks(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	entryCount, rollBackArchive := len(c.group.log), c.copyArchive()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.RunFor(10 * time.Second)
	require.Equal(t, 1, c.countPayments())
	rollBackArchive()
	c.loseHistory(entryCount)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Contains(t, c.listParkedIntents()[0].ReviewReasons, wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT)
}
