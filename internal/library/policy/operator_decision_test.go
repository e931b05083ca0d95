package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestEveryActionHasAConsistentOperatorDecision(t *testing.T) {
	for number := range wire.EffectAction_name {
		action := wire.EffectAction(number)
		decision, isListed := operatorDecisions[action]
		require.True(t, isListed, "operatorDecisions lacks %s", action)
		require.True(t, decision.IsStable || decision == OperatorDecision{}, "the loss of %s is not reported, so nothing else applies", action)
		require.True(t, !decision.IsPayment || decision.IsResolution && decision.Remedy != "", action)
		require.Equal(t, action, ParseActionName(FormatActionName(action)))
	}
}
