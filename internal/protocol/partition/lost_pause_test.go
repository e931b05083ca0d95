package partition

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// losePauseChanges commits actions, loses them in a cold start, and emits an intent during the hold.
func (c matchedCluster) losePauseChanges(commitActions func()) {
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	commitActions()
	c.RunFor(3 * time.Second)
	c.group.rollBack(entryCount)
	c.group.beginEpoch(2)
	c.RunFor(2 * time.Second)
	require.NotNil(c.t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	require.True(c.t, c.group.getLeader().IsHoldingPayments())
}

func (c matchedCluster) pauseEffects() {
	require.Equal(c.t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE).Code)
}

func (c matchedCluster) resumeEffects() {
	require.Equal(c.t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_RESUME).Code)
}

func (c matchedCluster) requirePaymentsAfterHold(expectedCount int) {
	c.RunFor(time.Minute)
	require.False(c.t, c.group.getLeader().IsHoldingPayments())
	require.Equal(c.t, expectedCount, c.countPayments())
	require.Equal(c.t, expectedCount == 0, c.getOutbox().Paused)
}

func TestLostPauseIsInForceAfterTheHold(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(c.pauseEffects)
	c.requirePaymentsAfterHold(0)
	c.resumeEffects()
	c.group.beginEpoch(3)
	c.requirePaymentsAfterHold(1)
}

func TestPauseIsRecordedOnceTheArchiveReturns(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newMatchedCluster(t)
		c.losePauseChanges(func() {
			c.archiveErr = errors.New("outage")
			c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE)
			if c.RunFor(5 * time.Second); changesLeader {
				c.group.beginTerm(1, nil)
			}
			c.archiveErr = nil
		})
		c.requirePaymentsAfterHold(0)
	}
}

func TestResumeEndsALostPause(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(func() {
		c.pauseEffects()
		c.RunFor(time.Second)
		c.resumeEffects()
	})
	c.requirePaymentsAfterHold(1)

	c = newMatchedCluster(t)
	c.losePauseChanges(c.pauseEffects)
	c.resumeEffects()
	c.requirePaymentsAfterHold(1)
}

func TestLostPauseOfAnotherGatewayStopsAMovedEffect(t *testing.T) {
	for name, test := range map[string]struct {
		keptChanges, lostChanges, heldChanges []bool
		expectedPaymentCount                  int
	}{
		"lost pause":                  {lostChanges: []bool{true}},
		"lost and repeated pause":     {lostChanges: []bool{true}, heldChanges: []bool{true}},
		"resume during the hold":      {lostChanges: []bool{true}, heldChanges: []bool{false}, expectedPaymentCount: 1},
		"lost pause and resume":       {lostChanges: []bool{true, false}, expectedPaymentCount: 1},
		"pause that the history kept": {keptChanges: []bool{true}, expectedPaymentCount: 1},
		"pause during the hold":       {heldChanges: []bool{true}, expectedPaymentCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMatchedCluster(t)
			recordChanges := func(changes []bool) {
				for _, isPaused := range changes {
					c.RunFor(10 * time.Millisecond)
					change := ledger.PauseChange{Gateway: "second", UnixNanos: c.GetUnixNanos(), IsPaused: isPaused}
					require.NoError(t, c.archive.Client.RecordPauseChange(t.Context(), c.config, change))
				}
			}
			recordChanges(test.keptChanges)
			c.losePauseChanges(func() { recordChanges(test.lostChanges) })
			recordChanges(test.heldChanges)
			c.requirePaymentsAfterHold(test.expectedPaymentCount)
		})
	}
}
