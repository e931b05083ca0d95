package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// losePauseChanges commits actions, loses them in a cold start, and emits an intent during the hold.
func (c matchedCluster) losePauseChanges(commitActions func()) {
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	commitActions()
	c.RunFor(3 * time.Second)
	c.group.rollBack(entryCount)
	c.group.beginEpoch(2)
	c.RunFor(6 * time.Second) // Matching opens the command gate.
	require.NotNil(c.t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	require.True(c.t, c.group.getLeader().IsHoldingPayments())
}

func (c matchedCluster) pauseEffects() {
	require.Equal(c.t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE).Code)
}

func (c matchedCluster) resumeEffects() {
	require.Equal(c.t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_RESUME).Code)
}

func TestLostPauseIsReported(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(c.pauseEffects)
	c.RunFor(time.Minute)
	require.Len(t, c.listLostPayments(coretest.Gateway), 1)
	c.requireBlockedRelease("pause:"+coretest.Gateway, "repeat 'quorate effects pause'")
	c.pauseEffects()
	c.requireUnaidedRelease()
	c.call(c.newCommand("emit:a/1:later", "a/1"))
	c.RunFor(10 * time.Second)
	require.Zero(t, c.countPayments())
	c.resumeEffects()
	c.RunFor(10 * time.Second)
	require.Equal(t, 1, c.countPayments())
}
