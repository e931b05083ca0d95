package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

func TestProtocolTwoEndsNoReconciliationWithPendingIntents(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 1, 3, version.Second)
	c.groups[0].beginEpoch(2)
	c.RunFor(5 * time.Second)
	c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE)
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	require.Contains(t, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Message, "has pending intents")
	c.operateOutbox(wire.EffectAction_EFFECT_ACTION_RESUME)
	c.RunFor(time.Second)
	require.Equal(t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Code)
}
