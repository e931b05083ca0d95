package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestReopeningNeedsProtocolThreeAndTheClosingTime(t *testing.T) {
	for protocolVersion, expectedOpenCount := range map[uint32]uint64{version.Second: 0, version.Third: 1} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		payment := &wire.LostPayment{Key: "K", State: wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED}
		list := &wire.LostPaymentList{Payments: []*wire.LostPayment{payment}}
		c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Record{Record: list}})
		closedUnixNanos, state := c.unixNanos, c.partitions[0].outboxes.ListOutboxes()[0].Matching
		reopening := &wire.MatchingStep{Step: &wire.MatchingStep_Reopen{Reopen: list}}
		c.applyMatchingStep(reopening)
		require.Zero(t, state.OpenCount)
		payment.ClosedUnixNanos = closedUnixNanos
		c.applyMatchingStep(reopening)
		c.applyMatchingStep(reopening)
		require.Equal(t, []uint64{expectedOpenCount, 1}, []uint64{state.OpenCount, state.UnacknowledgedCount})
	}
}

func TestLostPaymentMayHaveReplacedTheEarlierIntentsOfItsEntity(t *testing.T) {
	for protocolVersion, isMarked := range map[uint32]bool{version.Second: false, version.Third: true} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.deployLostPaymentHandler(coretest.Gateway)
		c.run("emit:a/1:earlier", "a/1")
		c.run("emit:a/2:other", "a/2")
		c.deliverLostPayment(coretest.Gateway)
		c.run("emit:a/1:later", "a/1")
		c.reopen(0)
		var marks []bool
		for _, intent := range c.listIntents(0, true) {
			marks = append(marks, c.partitions[0].losses.MayBeReplaced(intent))
		}
		require.Equal(t, []bool{isMarked, false, false}, marks)
	}
}

func TestLostPaymentMayHaveReplacedTheHeldIntentsOfItsEffect(t *testing.T) {
	for _, gateway := range []string{coretest.Gateway, "second"} {
		c := newTestCluster(t, 0)
		c.run("emit:a/2:earlier", "a/2")
		c.unixNanos += int64(time.Second)
		sinceUnixNanos := c.unixNanos
		c.run("emit:a/2:held", "a/2")
		c.applyMarkList(gateway, &wire.IntentMarkList{ReplacedEffects: []string{"refund"}, HeldSinceUnixNanos: sinceUnixNanos})
		require.Equal(t, []bool{false, false}, c.listReviewRequirements())
		c.applyMarkList(gateway, &wire.IntentMarkList{ReplacedEffects: []string{"payout"}, HeldSinceUnixNanos: sinceUnixNanos})
		c.run("emit:a/2:later", "a/2")
		c.reopen(0)
		require.Equal(t, []bool{false, true, false}, c.listReviewRequirements())

		c.applyMarkList(gateway, &wire.IntentMarkList{ReplacedEffects: []string{"payout"}, HeldSinceUnixNanos: c.unixNanos + 1})
		expected := []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED}
		require.Equal(t, expected, c.listResendConflicts(c.listIntents(0, true)[1]), "a second loss keeps the mark of the first")
	}
}
