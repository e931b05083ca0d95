package partition

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// The next leader may have the gateway in its config.
func TestLeaderPausesAGatewayThatItsConfigLacks(t *testing.T) {
	c := newArchivedCluster(t)
	pause := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE}
	c.config.Gateways = nil
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(pause).Code)
	require.True(t, c.isDecisionInForce())

	pause.Gateway = "mistyped"
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.retryOperation(pause).Code)
}

// An operator takes not_found as the confirmation of an earlier resolution.
func TestLeaderWithoutTheGatewayConfirmsNoUnstableResolution(t *testing.T) {
	c, decisionByName := newClusterAwaitingDecisions(t)
	resolution, gateways := decisionByName["applied"], c.config.Gateways
	c.archiveErr, c.config.Gateways = errors.New("outage"), nil
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.sendOperation(resolution).Code)

	c.config.Gateways = gateways
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.sendOperation(resolution).Code)
	c.config.Gateways = nil
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.retryOperation(resolution).Code)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.sendOperation(resolution).Code)
}
