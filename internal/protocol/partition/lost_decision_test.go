package partition

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

// queueBlockedPayout returns the length of the log once the send, which would emit an intent, is blocked.
func (c matchedCluster) queueBlockedPayout() (entryCount int) {
	c.activateChangedManifest(func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "receiver") })
	c.requireResult("", c.call(c.newCommand("send:a/2:receiver:emit.a/2.claim", "a/1")))
	c.RunFor(time.Second)
	return len(c.group.log)
}

func (c matchedCluster) discardSends(key string) wire.Code {
	return c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: key}).Code
}

func TestLostDiscardIsReportedAndItsPayoutIsHeld(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Second, version.Third, version.Fourth} {
		c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, protocolVersion))}
		c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
		c.startMatcher()
		entryCount := c.queueBlockedPayout()
		require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
		c.protocolVersion = version.OldestServed
		c.loseHistory(entryCount)
		c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Module = "receiver" })
		c.RunFor(time.Minute)
		require.Len(t, c.listLostPayments(coretest.Gateway), 1)
		c.requireBlockedRelease("discard_sends:receiver/run1", "repeat 'quorate sends discard'")
		c.releaseManualHold()
		require.NoError(t, c.checkNoPayment())
		require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
	}
}

func TestRepeatedDiscardReplacesALostOne(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := c.queueBlockedPayout()
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.loseHistory(entryCount)
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.releaseManualHold()
	c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Zero(t, c.getOutbox().LastSequence)
}

func TestKeptOrRefusedDiscardIsNotReported(t *testing.T) {
	c := newMatchedCluster(t)
	c.queueBlockedPayout()
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.discardSends("receiver/run1/00"))
	c.loseHistory(len(c.group.log))
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Empty(t, c.listLostPayments(coretest.Gateway))
}

func TestLostDeclineOfALostCommandNeedsNoAcknowledgement(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := len(c.group.log)
	c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	c.loseHistory(entryCount)
	c.requireUnaidedRelease()
	require.Zero(t, c.countPayments())
}

func TestKeptResolutionIsNotReported(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(len(c.group.log))
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Empty(t, c.listLostPayments(coretest.Gateway))
}

func TestListingIsNotTrustedBeforeASlowArchiveHasShownTheLoss(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.waitUntilStable()
	// The matcher's own reads of the archive stay fast.
	slowArchive := c.newNodeArchive()
	slowArchive.RunTask = func(_ time.Duration, task func(context.Context)) {
		c.Schedule(20*time.Second, func() { task(t.Context()) })
	}
	c.group.getLeader().setArchive(slowArchive)
	c.loseHistory(entryCount)
	c.RunFor(3 * time.Minute)
	c.requireHoldCause(config.HoldCauseAcceptedLoss)
}

func TestLostPaymentOfAnEarlierHoldStopsNoLaterIntent(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseAPayment(5 * time.Second)
	c.RunFor(time.Minute)
	c.releaseManualHold()
	c.pauseEffects()
	c.call(c.newCommand("emit:a/1:later", "a/1"))
	c.config.Gateways[0].ListURL = ""
	c.group.beginEpoch(3)
	c.RunFor(time.Minute)
	c.resumeEffects()
	c.supplyStatement(c.startMatcher(), coretest.Gateway, formatPayment(c.gateway.Log.Calls[0].Key, c.gateway.Log.Calls[0].Body))
	c.RunFor(time.Minute)
	require.Equal(t, 2, c.countPayments())
}
