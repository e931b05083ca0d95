package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

func TestEveryNodeReturnsTheSameReceipt(t *testing.T) {
	c := startDeployedCluster(t, 1)
	command := c.newCommand()
	first := c.machines[5].requireSuccess(command)
	require.NotNil(t, first.Receipt)
	for _, m := range c.machines[1:] {
		response := m.requireSuccess(command)
		require.True(t, response.Replayed)
		require.Equal(t, wire.Marshal(first.Receipt), wire.Marshal(response.Receipt))
		require.Equal(t, uint32(1), response.LeaderNode)
	}
}

// A zero value has no binary form, so only the command's version restriction can refuse it.
func TestDroppedFieldIsValidOnlyInARetry(t *testing.T) {
	c := startCluster(t, 1)
	m := c.machines[3]
	deploy := func(requestFields ...*wire.Field) {
		m.requireSuccess(c.newDeployment(requestFields...))
		c.scheduler.RunFor(5 * time.Second)
	}
	buildRequest := func(id []byte) *wire.Request {
		command, err := m.GetCatalog().BuildCommand(id, "empty", "run", []byte(`{"note": ""}`))
		require.NoError(t, err)
		return &wire.Request{Operation: &wire.Request_Command{Command: command}}
	}
	note := schematest.NewOptional(schematest.NewString(1, "note"))
	deploy(note)
	firstID := c.generateID()
	m.requireSuccess(buildRequest(firstID))

	deploy()
	require.True(t, m.requireSuccess(buildRequest(firstID)).Replayed)
	refusal := m.sendRequest(buildRequest(c.generateID()))
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, refusal.Code)
	require.Equal(t, "field note: is unknown", refusal.Message)
}

func TestSeedDeterminesExecution(t *testing.T) {
	runScenario := func() []byte {
		c := startDeployedCluster(t, 2)
		c.machines[1].killProcess()
		return wire.Marshal(c.machines[5].requireSuccess(c.newCommand()))
	}
	require.Equal(t, runScenario(), runScenario())
}

func TestCommandIsResentWhenLeaderFallsSilent(t *testing.T) {
	for _, id := range []group.NodeID{2, 5} {
		c := startDeployedCluster(t, 3)
		c.machines[1].isConnected = false
		require.NotEqual(t, uint32(1), c.machines[id].requireSuccess(c.newCommand()).LeaderNode)
	}
}

func TestMinorityRefusesAndRefusedCommandNeverRuns(t *testing.T) {
	c := startDeployedCluster(t, 4)
	isolated := c.machines[1]
	isolated.isConnected = false
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, isolated.sendRequest(c.newCommand()).Code)
	refused := c.newCommand()
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, isolated.sendRequest(refused).Code)
	require.False(t, isolated.IsReady())

	isolated.isConnected = true
	c.waitUntil(isolated.IsReady)
	require.False(t, isolated.requireSuccess(refused).Replayed)
}

func TestNodeThatMissedAColdStartIsNotReadyUntilItRejoins(t *testing.T) {
	nodes := []group.NodeID{1, 2, 3, 4, 5}
	c := startConfiguredCluster(t, 1, &config.Cluster{
		ID: "test", Nodes: []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}},
		Placement: placement.Table{RootPartitionCount: 1}, DedupRetention: config.Duration(time.Hour),
		PartitionReplicas: [][]group.NodeID{nodes}, ControlReplicas: nodes, DisableBalancing: true,
	})
	c.scheduler.RunFor(time.Second)
	isolated := c.machines[5]
	isolated.isConnected = false
	for _, m := range c.machines[1:5] {
		m.killProcess()
		m.startProcess()
	}
	c.waitUntil(c.machines[1].IsReady)
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		return to == isolated.id && message.Kind == network.KindReplica
	}
	isolated.isConnected = true
	require.False(t, c.scheduler.RunUntil(3*time.Second, isolated.IsReady))
	c.isDropped = nil
	c.waitUntil(isolated.IsReady)
}

func TestCommandsContinueWithoutControlGroup(t *testing.T) {
	c := startDeployedCluster(t, 5)
	for _, id := range []group.NodeID{1, 4, 5} {
		c.machines[id].killProcess()
	}
	c.machines[4].startProcess()
	require.NotEmpty(t, c.machines[4].GetCatalog().GetWireCatalog().Modules[0].ActiveCodeHash)
	c.machines[4].requireSuccess(c.newCommand())
	require.NotEqual(t, wire.Code_CODE_OK, c.machines[4].sendRequest(c.newDeployment()).Code)
}

func TestDeploymentSurvivesLossOfControlLeader(t *testing.T) {
	c := startDeployedCluster(t, 6)
	c.isDropped = func(_ group.NodeID, message network.Message) bool {
		if len(c.machines[5].GetCatalog().GetWireCatalog().Modules[0].Versions) == 2 && message.Kind == network.KindResponse {
			c.machines[5].killProcess()
		}
		return false
	}
	codeHash := c.machines[3].requireSuccess(c.newDeployment()).CodeHash
	require.False(t, c.machines[5].isConnected)
	require.Equal(t, codeHash, c.machines[3].requireSuccess(c.newCommand()).GetReceipt().GetCodeHash())
}

func TestRefreshFindsDeploymentWithoutHeartbeats(t *testing.T) {
	c := startDeployedCluster(t, 7)
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		gossip := &nodepb.Gossip{}
		return to == 4 && message.Kind == network.KindGossip && gossip.UnmarshalVT(message.Payload) == nil && gossip.GetHeartbeat() != nil
	}
	codeHash := c.machines[3].requireSuccess(c.newDeployment()).CodeHash
	require.Nil(t, c.machines[4].GetCatalog().GetVersion(codeHash))
	isRefreshed := false
	c.machines[4].RefreshCatalog(func() { isRefreshed = true })
	c.waitUntil(func() bool { return isRefreshed })
	require.Equal(t, codeHash, c.machines[4].GetCatalog().GetWireCatalog().Modules[0].ActiveCodeHash)
}

func TestHandOverFailsNoCommand(t *testing.T) {
	c := startDeployedCluster(t, 8)
	isHandedOver := false
	c.machines[1].HandOver(func() { isHandedOver = true })
	for !isHandedOver {
		c.machines[1].requireSuccess(c.newCommand())
	}
	require.False(t, c.machines[1].IsReady())
	c.machines[1].killProcess()
	c.machines[5].requireSuccess(c.newCommand())
}

func (m *machine) getLogTime() time.Duration {
	response := m.requireSuccess(&wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}})
	return time.Duration(response.GetPartitionStatus().GetLogUnixNanos())
}

func TestLeaderWithSteppedClockHandsOver(t *testing.T) {
	c := startDeployedCluster(t, 9)
	c.machines[1].process.WallOffset = 72 * time.Hour
	require.Zero(t, c.machines[1].Describe().ServerUnixNanos)
	c.machines[1].sendRequest(c.newCommand())
	c.waitUntil(func() bool { return c.machines[5].GetLeader(0) > 1 })
	c.machines[1].requireSuccess(c.newCommand())
	require.LessOrEqual(t, int64(c.machines[5].getLogTime()), c.scheduler.GetUnixNanos())
}

func TestCommonClockStepStampsNothingUntilCorrected(t *testing.T) {
	c := startDeployedCluster(t, 10)
	setWallOffsets := func(offset time.Duration) {
		for _, m := range c.machines[1:] {
			m.process.WallOffset = offset
		}
	}
	setWallOffsets(72 * time.Hour)
	c.scheduler.RunFor(10 * time.Second)
	require.NotEqual(t, wire.Code_CODE_OK, c.machines[5].sendRequest(c.newCommand()).Code)
	setWallOffsets(0)
	c.machines[5].requireSuccess(c.newCommand())
	require.LessOrEqual(t, int64(c.machines[5].getLogTime()), c.scheduler.GetUnixNanos())
}

func TestRefusesRequestsThatClientsMayNotSend(t *testing.T) {
	m := startCluster(t, 11).machines[1]
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, m.sendRequest(&wire.Request{}).Code)
	activation := &wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{}}}
	require.Equal(t, wire.Code_CODE_FORBIDDEN, m.sendRequest(activation).Code)
	for _, id := range []uint32{2, uint32(group.ControlID), 1 << 16} {
		require.Equal(t, wire.Code_CODE_NOT_FOUND, m.sendRequest(&wire.Request{Group: id, Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{}}}).Code)
	}
	require.Error(t, m.ForceRecovery(1))
}
