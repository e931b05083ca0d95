package partition

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	eventAccepted = wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
	eventApplied  = wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
	eventReturned = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
)

// emitReviewedPayment returns the listed intent.
func (c achCluster) emitReviewedPayment() *wire.Intent {
	c.gateway.InterceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: http.StatusBadRequest} }
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(10 * time.Second)
	c.gateway.InterceptCall = nil
	return c.listParkedIntents()[0]
}

func (c achCluster) resolveListed(action wire.EffectAction, listed *wire.Intent) wire.Code {
	return c.sendOperation(&wire.EffectOperation{Action: action, Sequence: listed.Sequence, Key: listed.Key, Revision: listed.Revision}).Code
}

func (c achCluster) escalateReturn(key string) wire.Code {
	return c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT, Key: key, AnnouncedOutcome: eventReturned}).Code
}

func TestDeposedLeaderDoesNotDenyAPayment(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	deposed := g.getLeader()
	deposed.isIsolated = true
	g.elect(g.status.Leader%3+1, false)
	event := &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: &wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_ANNOUNCE, Gateway: coretest.Gateway, Key: "key", AnnouncedOutcome: eventReturned,
	}}}
	require.Equal(t, wire.Code_CODE_NOT_LEADER, deposed.call(event).Code)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.call(event).Code)
}

func TestNoPaymentIsDeniedDuringAHold(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	entryCount := len(c.group.log)
	c.resubmitClaim()
	c.loseHistory(entryCount)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.sendEvent(c.getKey(), eventReturned))
}

func TestSettlementOfAnUntrackedPaymentContradictsItsDecline(t *testing.T) {
	c := achCluster{newMatchedCluster(t)}
	listed := c.emitReviewedPayment()
	require.Equal(t, wire.Code_CODE_OK, c.resolveListed(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, listed))
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.sendEvent(listed.Key, eventApplied))
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.sendEvent(listed.Key, eventAccepted))
}

func TestLostAcceptanceIsReported(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	listed := c.emitReviewedPayment()
	entryCount := len(c.group.log)
	require.Equal(t, wire.Code_CODE_OK, c.resolveListed(wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED, listed))
	c.loseHistory(entryCount)
	c.requireUnaidedRelease()
	require.Contains(t, c.listLostPayments(coretest.Gateway)[0].Key, "resolve_accepted:"+listed.Key)
	require.Contains(t, c.listParkedIntents()[0].ReviewReasons, wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION)
}

func TestEscalatedEventIsAcknowledgedOnceArchivedAndReportedIfLost(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	entryCount := len(c.group.log)
	c.archiveErr = errors.New("outage")
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.escalateReturn("key"))
	c.archiveErr = nil
	c.RunFor(10 * time.Second)
	require.Equal(t, wire.Code_CODE_OK, c.escalateReturn("key"))
	c.resubmitClaim()
	require.Len(t, c.gateway.Log.Calls, 1, "the review delays no later intent")
	c.loseHistory(entryCount)
	c.requireBlockedRelease("escalate_event:key", "has reached no module")
}

func TestWaitingResendIsNotSentAfterAnEvent(t *testing.T) {
	for _, hasEvent := range []bool{false, true} {
		c := newACHCluster(t, time.Hour)
		listed := c.emitReviewedPayment()
		c.gateway.InterceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: http.StatusServiceUnavailable} }
		require.Equal(t, wire.Code_CODE_OK, c.resolveListed(wire.EffectAction_EFFECT_ACTION_RESEND, listed))
		c.RunFor(time.Second)
		if hasEvent {
			require.Equal(t, wire.Code_CODE_OK, c.sendEvent(listed.Key, eventAccepted))
		}
		isSent := false
		c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
			isSent = isSent || !call.IsLookup
			return nil
		}
		c.RunFor(time.Minute)
		require.Equal(t, !hasEvent, isSent)
		if hasEvent {
			require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED}, c.listParkedIntents()[0].ReviewReasons)
		}
	}
}

func (c achCluster) escalateEvent(key string, outcome wire.EffectOutcome) {
	operation := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT, Key: key, AnnouncedOutcome: outcome}
	require.Equal(c.t, wire.Code_CODE_OK, c.sendOperation(operation).Code)
}

func TestDeclinedPaymentThatAnOperatorBooksIsNotLost(t *testing.T) {
	for _, isTracked := range []bool{false, true} {
		for _, isClosed := range []bool{false, true} {
			c := achCluster{newMatchedCluster(t)}
			if c.config.Gateways[0].ListURL = ""; isTracked {
				c.deployTracking(time.Hour)
			}
			c.emitRefusedIntent()
			require.Equal(t, wire.Code_CODE_OK, c.resolveListed(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, c.listParkedIntents()[0]))
			if c.escalateEvent(c.getKey(), eventApplied); isClosed {
				require.Equal(t, wire.Code_CODE_OK, c.resolveListed(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, c.listParkedIntents()[0]))
			}
			c.loseHistory(len(c.group.log))
			c.supplyStatement(c.startMatcher(), coretest.Gateway, formatPayment(c.getKey(), c.gateway.Log.Calls[0].Body))
			require.Empty(t, c.listLostPayments(coretest.Gateway), "isTracked %t, isClosed %t", isTracked, isClosed)
		}
	}
}

func TestLostRepeatThatArrivedBeforeTheFirstWasAppliedIsNotReported(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	startEscalation := func() *pendingCall {
		c.lastSerial++
		return c.group.getLeader().start(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: &wire.EffectOperation{
			OperationId: coretest.MakeID(c.GetUnixNanos(), c.lastSerial), Gateway: coretest.Gateway,
			Action: wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT, Key: "key", AnnouncedOutcome: eventReturned,
		}}})
	}
	c.group.executesOnAppend = false
	first := startEscalation()
	require.True(t, c.RunUntil(time.Second, func() bool { return len(c.group.uncommitted) > 0 }))
	entryCount := len(c.group.log) + len(c.group.uncommitted)
	require.Empty(t, c.group.getLeader().machine.GetOutboxes().FindOutbox(coretest.Gateway).GetNeedsReviewCount())
	second := startEscalation()
	require.Equal(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OK}, []wire.Code{first.waitForResponse().Code, second.waitForResponse().Code})
	c.loseHistory(entryCount)
	c.requireUnaidedRelease()
	require.Len(t, c.listParkedIntents(), 1)
}

func TestLostEventIsReportedOnlyIfItsReviewIsLost(t *testing.T) {
	const noResolution = wire.EffectAction_EFFECT_ACTION_UNSPECIFIED
	for _, test := range []struct {
		resolution           wire.EffectAction
		keptEvent, lostEvent wire.EffectOutcome
	}{
		{noResolution, eventReturned, eventReturned},
		{wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, eventReturned, eventReturned},
		{wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, eventApplied, eventApplied},
		{wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, eventApplied, eventReturned},
	} {
		c, key := newACHCluster(t, time.Hour), "key"
		if test.resolution != noResolution {
			listed := c.emitReviewedPayment()
			require.Equal(t, wire.Code_CODE_OK, c.resolveListed(test.resolution, listed))
			key = listed.Key
			c.RunFor(10 * time.Second)
		}
		c.escalateEvent(key, test.keptEvent)
		entryCount := len(c.group.log)
		c.escalateEvent(key, test.lostEvent)
		c.escalateEvent(key, test.lostEvent)
		if c.loseHistory(entryCount); test.lostEvent == test.keptEvent {
			c.requireUnaidedRelease()
		} else {
			c.requireBlockedRelease("escalate_event:"+key, "has reached no module")
		}
		require.Len(t, c.listParkedIntents(), 1)
	}
}
