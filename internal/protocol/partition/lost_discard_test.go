package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// queueBlockedPayout returns the length of the log once the send, which would emit an intent, is blocked.
func (c matchedCluster) queueBlockedPayout() (entryCount int) {
	c.activateChangedManifest(func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "receiver") })
	c.requireResult("", c.call(c.newCommand("send:a/2:receiver:emit.a/2.claim", "a/1")))
	c.RunFor(time.Second)
	return len(c.group.log)
}

// discardBlockedPayout also retries the operation, as after a lost response.
func (c matchedCluster) discardBlockedPayout() {
	discard := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: "receiver/run1"}
	require.Equal(c.t, wire.Code_CODE_OK, c.sendOperation(discard).Code)
	require.Equal(c.t, wire.Code_CODE_OK, c.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: discard}}).Code)
}

func (c matchedCluster) deployReceiver() {
	c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	c.RunFor(time.Minute)
}

func newClusterWithLostDiscard(t *testing.T) matchedCluster {
	c := newMatchedCluster(t)
	entryCount := c.queueBlockedPayout()
	c.discardBlockedPayout()
	c.loseHistory(entryCount)
	return c
}

func TestLostDiscardKeepsPaymentsHeld(t *testing.T) {
	c := newClusterWithLostDiscard(t)
	c.deployReceiver()
	require.NoError(t, c.checkNoPayment())
	require.Equal(t, "discard:receiver/run1@2", c.listLostPayments()[0].Key)
	knownbug.ExpectFailure(t, "lost_discard", func() error {
		if count := c.getOutbox().PendingCount; count > 0 {
			return fmt.Errorf("the discarded send has emitted %d intents, expected 0", count)
		}
		return nil
	})
}

func TestRepeatedDiscardReplacesALostOne(t *testing.T) {
	c := newClusterWithLostDiscard(t)
	c.discardBlockedPayout()
	c.acknowledgeUnlistedSource("sends discard")
	c.deployReceiver()
	require.Zero(t, c.getOutbox().LastSequence)
}

func TestKeptOrRefusedDiscardIsNotReported(t *testing.T) {
	c := newMatchedCluster(t)
	c.queueBlockedPayout()
	c.discardBlockedPayout()
	unknown := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: "receiver/run1/00"}
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.sendOperation(unknown).Code)
	c.loseHistory(len(c.group.log))
	require.False(t, c.group.getLeader().IsHoldingPayments())
}

func TestDiscardBeforeMatchingDoesNotHideALostOne(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
	entryCount := c.queueBlockedPayout()
	c.discardBlockedPayout()
	c.loseHistory(entryCount)
	c.deployReceiver()
	c.discardBlockedPayout()
	c.startMatcher()
	c.RunFor(time.Minute)
	require.NoError(t, c.checkNoPayment())
	require.Equal(t, "discard:receiver/run1@2", c.listLostPayments()[0].Key)
}

func TestLostDiscardOfProtocolTwoKeepsPaymentsHeld(t *testing.T) {
	for _, laterVersion := range []uint32{version.Second, version.Third} {
		c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, version.Second))}
		c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
		c.startMatcher()
		entryCount := c.queueBlockedPayout()
		c.discardBlockedPayout()
		c.protocolVersion = laterVersion
		c.loseHistory(entryCount)
		c.deployReceiver()
		require.NoError(t, c.checkNoPayment())
		require.Equal(t, "discard:receiver/run1@2", c.listLostPayments()[0].Key)
	}
}
