package partition

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// sendOperation sends operation to the leader of partition 0.
func (c *testCluster) sendOperation(operation *wire.EffectOperation) *wire.Response {
	c.lastSerial++
	operation.OperationId, operation.Gateway = coretest.MakeID(c.GetUnixNanos(), c.lastSerial), cmp.Or(operation.Gateway, coretest.Gateway)
	return c.groups[0].getLeader().call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
}

// releaseHold acts like a leader of an earlier build, since this one refuses the step below protocol 4.
func (c *testCluster) releaseHold() {
	leader := c.groups[0].getLeader()
	release := &wire.MatchingStep_Release{Release: &wire.HoldRelease{Epoch: leader.machine.GetLineage().GetEpoch()}}
	operation := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: &wire.MatchingStep{Step: release}}
	response := c.sendOperation(operation)
	if leader.view.HasRule(version.ManualHolds) {
		require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
		return
	}
	require.Contains(c.t, response.Message, "finalize-upgrade")
	leader.leader.addInternalItem(makeItem(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}}, 0))
	c.RunFor(time.Second)
}

func TestProtocolTwoEndsNoReconciliationWithPendingIntents(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 1, 3, version.Second)
	c.groups[0].beginEpoch(2)
	c.RunFor(5 * time.Second)
	c.releaseHold()
	c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE)
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	require.Contains(t, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Message, "has pending intents")
	c.operateOutbox(wire.EffectAction_EFFECT_ACTION_RESUME)
	c.RunFor(time.Second)
	require.Equal(t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Code)
}
