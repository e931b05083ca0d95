package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestResendWithoutANoteKeepsTheEarlierOne(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	for _, note := range []string{"ticket 17", ""} {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
		resend := c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, c.listIntents(0, false)[0])
		resend.GetEffectOperation().Note = note
		require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, resend)[0].Code)
		intent = c.listIntents(0, true)[0]
	}
	require.Equal(t, "ticket 17", intent.ResendNote)
}
