package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestIdlePartitionLogsAFinalizedUpgradeOnce(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 1, 3, version.Fifth)
	c.RunFor(5 * time.Second)
	g := c.groups[0]
	entryCount := len(g.log)
	c.protocolVersion = version.Sixth
	c.RunFor(5 * time.Second)
	require.Equal(t, uint32(version.Sixth), g.getLeader().machine.GetProtocolVersion())
	require.Len(t, g.log, entryCount+1)
}

func TestPartitionAdoptsTheProtocolOfADeploymentBeforeItsNodeHearsOfIt(t *testing.T) {
	leader := newTestClusterAtVersion(t, 1, 1, 3, version.Fifth).groups[0].getLeader()
	stage, activation := coretest.NewDeployment("v2", 2)
	stage.ProtocolVersion, activation.ProtocolVersion = version.Fifth, version.Sixth
	require.Zero(t, leader.call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}).Code)
	require.Equal(t, uint32(version.Fifth), leader.machine.GetProtocolVersion())
	activate := &wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}
	require.Zero(t, leader.call(activate).Code)
	require.Equal(t, uint32(version.Sixth), leader.machine.GetProtocolVersion())

	activation.ProtocolVersion = version.Supported.Newest + 1
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, leader.call(activate).Code)
}

func TestTokenOfAStatusCoversTheActivation(t *testing.T) {
	leader := newTestClusterAtVersion(t, 1, 1, 3, version.Supported.Newest).groups[0].getLeader()
	status := &wire.PartitionStatusRequest{ConfirmLeadership: true, IncludeSessionToken: true}
	response := leader.call(&wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: status}})
	positions, err := session.Decode(response.SessionToken)
	require.NoError(t, err)
	require.Len(t, positions, 1)
	_, logIndex := session.UnpackIndex(positions[0].Index)
	require.Equal(t, response.GetPartitionStatus().AppliedIndex, logIndex)
}

func TestStateOfAnEarlierProtocolServesOnlyAfterItsFirstNewEntry(t *testing.T) {
	for protocolVersion := uint32(version.First); protocolVersion < version.OldestServed; protocolVersion++ {
		c := newTestClusterAtVersion(t, 1, 1, 3, protocolVersion)
		c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
		c.RunFor(5 * time.Second)
		c.protocolVersion = version.OldestServed
		for _, replica := range c.groups[0].replicas {
			require.Contains(t, replica.readiness.GetUnreadableReason(), "waits for its first entry of version 5")
		}
		c.RunFor(5 * time.Second)
		for _, replica := range c.groups[0].replicas {
			require.EqualValues(t, version.OldestServed, replica.machine.GetProtocolVersion())
			require.Empty(t, replica.readiness.GetUnavailableReason())
		}
		c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	}
}
