package partition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestPagesOfAllGatewaysOmitAndRepeatNoIntent(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE)
	c.call(c.newCommand("emit:a/1:a emit:a/1:b", "a/1"))
	c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Effects[0].Gateway = "second" })
	c.call(c.newCommand("emit:a/1:c emit:a/1:d emit:a/1:e emit:a/1:f", "a/1"))
	for limit := range uint32(6) {
		var listed []string
		for request := (&wire.ListEffectsRequest{Pending: true, Limit: limit}); ; {
			intents := c.call(&wire.Request{Operation: &wire.Request_ListEffects{ListEffects: request}}).GetEffects().GetIntents()
			if len(intents) == 0 {
				break
			}
			for _, intent := range intents {
				listed, request.FirstSequence = append(listed, fmt.Sprint(intent.Gateway, intent.Sequence)), intent.Sequence+1
			}
		}
		require.Equal(t, []string{"bank1", "second1", "bank2", "second2", "second3", "second4"}, listed, "limit %d", limit)
	}
}
