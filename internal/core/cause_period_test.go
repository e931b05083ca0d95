package core

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// followUpLoader runs script in place of each callback and rejection handler, and of the script "get:ID:next".
type followUpLoader struct {
	coretest.Loader
	script string
}

func (l followUpLoader) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return l, nil
}

func (l followUpLoader) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	const callbackIndex, rejectionHandlerIndex = 0, 10
	artifact, replaced := coretest.NewArtifact(""), *invocation
	if index := invocation.HandlerIndex; index == callbackIndex || index == rejectionHandlerIndex || bytes.Contains(invocation.Request, []byte(":next")) {
		replaced.HandlerIndex, replaced.Request = 2, coretest.NewCommand(nil, l.script, "a/1").Payload
	}
	program, _ := l.Loader.Load(execution.CodeHash{}, func() (*wire.Artifact, error) { return artifact, nil })
	return program.Invoke(&replaced, host)
}

// newReconcilingCluster returns a cluster whose partition 0 is under reconciliation since the returned time.
func newReconcilingCluster(t *testing.T, followUpScript string) (*testCluster, int64) {
	c := newTestCluster(t, 0, 1)
	c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
		addTargets(manifest)
		coretest.AddRejectionHandler(manifest, "receiver")
	})
	c.deployReceiver("v3", 3)
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESUME, nil))
	c.partitions[0].outboxes.BeginReconciliation()
	for _, partition := range c.partitions {
		partition.runner.Loader = followUpLoader{script: followUpScript}
	}
	return c, c.partitions[0].metadata.ReconcileSinceUnixNanos
}

// settleFirstIntent runs the callback of the oldest pending intent, if there is one.
func (c *testCluster) settleFirstIntent() {
	if intents := c.listIntents(0, true); len(intents) > 0 {
		c.reportResult(0, intents[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
}

func TestEndedReconciliationCoversWhatAResubmittedCommandCauses(t *testing.T) {
	for _, first := range []string{"emit:a/1:$time", "timer:b/1:t:1000:get.b/1.next", "send:b/1:receiver:fail.b/1"} {
		// The paying partition is the only one, the home, the decider, and a restarted attempt's.
		for _, entityIDs := range []string{"a/2", "a/2+b/2", "b/2+a/2", "b/2"} {
			c, since := newReconcilingCluster(t, "send:"+entityIDs+":receiver:emit.a/2.$time")
			for _, expected := range []int64{since, 0} {
				c.run(first, "a/1")
				c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, nil))
				c.advanceTime(time.Second)
				if first == "emit:a/1:$time" {
					c.settleFirstIntent()
				}
				for range 3 {
					c.runSendsFor(time.Second)
				}
				require.Equal(t, []int64{expected}, c.listReconciliationStarts(), "%s, then %s", first, entityIDs)
				c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
			}
		}
	}
}

// listDailyPaymentStarts returns the reconciliation starts of a week of payments by a timer that a resubmitted command has set.
func listDailyPaymentStarts(t *testing.T) (starts []int64, since int64) {
	const setTimer = "timer:a/1:t:86400000:get.a/1.next"
	c, since := newReconcilingCluster(t, "emit:a/1:$time "+setTimer)
	c.run(setTimer, "a/1")
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, nil))
	for range 7 {
		c.runSendsFor(25 * time.Hour)
	}
	return c.listReconciliationStarts(), since
}

func TestRecurringTimerLeavesAnEndedReconciliation(t *testing.T) {
	starts, since := listDailyPaymentStarts(t)
	require.Equal(t, []int64{since, since, since, since, since, 0, 0}, starts)
}

func TestLongChainIsStillLookedUpAfterAManualHold(t *testing.T) {
	const setTimer = "timer:a/1:t:86400000:get.a/1.next"
	c, _ := newReconcilingCluster(t, "emit:a/1:$time "+setTimer)
	c.partitions[0].outboxes.ChangeOutbox(coretest.Gateway).Matching = &wire.MatchingState{IsManuallyReleased: true}
	c.run(setTimer, "a/1")
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, nil))
	for range 7 {
		c.runSendsFor(25 * time.Hour)
	}
	c.run("emit:a/1:unrelated", "a/1")
	intents := c.listIntents(0, true)
	require.Len(t, intents, 8)
	for index, intent := range intents {
		c.partitions[0].losses.ApplyMarks(intent)
		require.Equal(t, index < 7, intent.ReconcileSinceUnixNanos != 0, "intent %d", index)
	}
}
