package partition

import (
	"cmp"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// sendOperation sends operation to the leader of partition 0.
func (c *testCluster) sendOperation(operation *wire.EffectOperation) *wire.Response {
	c.lastSerial++
	operation.OperationId, operation.Gateway = coretest.MakeID(c.GetUnixNanos(), c.lastSerial), cmp.Or(operation.Gateway, coretest.Gateway)
	return c.groups[0].getLeader().call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
}

func (c *testCluster) releaseHold() {
	leader := c.groups[0].getLeader()
	release := &wire.MatchingStep_Release{Release: &wire.HoldRelease{Epoch: leader.machine.GetLineage().GetEpoch()}}
	operation := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: &wire.MatchingStep{Step: release}}
	response := c.sendOperation(operation)
	require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
}
