package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// defectiveModule panics in its next remainingPanicCount runs, as a defect of the state machine would.
type defectiveModule struct {
	emptyModule
	remainingPanicCount int
}

func (m *defectiveModule) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return m, nil
}

func (m *defectiveModule) Invoke(*execution.Invocation, execution.Host) (execution.Outcome, error) {
	if m.remainingPanicCount > 0 {
		m.remainingPanicCount--
		panic("planted defect")
	}
	return execution.Outcome{}, nil
}

func startDefectiveCluster(t *testing.T) (*testCluster, *defectiveModule) {
	module := &defectiveModule{}
	c := &testCluster{
		t: t, scheduler: simloop.NewScheduler(1), config: newClusterConfig(), hasRestartMarkers: true, loader: module,
		onFault: func(err error) { require.ErrorIs(t, err, group.ErrEntryFailed) },
	}
	return c.startMachines().deployModule(), module
}

func TestEntryThatFailsEverywhereHaltsOnlyItsPartitionUntilABuildCorrectsIt(t *testing.T) {
	c, module := startDefectiveCluster(t)
	earlier, fatal := c.newCommand(), c.newCommand()
	receipt := c.machines[5].requireSuccess(earlier).GetReceipt()
	module.remainingPanicCount = 100
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.machines[5].sendRequest(fatal).Code)
	c.scheduler.RunFor(20 * time.Second)

	refusal := c.machines[1].sendRequest(c.newCommand())
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, refusal.Code)
	require.Contains(t, refusal.Message, "planted defect")
	for _, m := range c.machines[1:] {
		require.True(t, m.IsReady(), m.id)
		status := m.requireSuccess(&wire.Request{Group: 1, Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}})
		require.True(t, status.GetPartitionStatus().Serving)
	}

	module.remainingPanicCount = 0
	for _, m := range c.machines[1:4] {
		m.killProcess()
		m.startProcess()
		c.scheduler.RunFor(10 * time.Second)
	}
	require.Equal(t, receipt.AuditRoot, c.machines[5].requireSuccess(earlier).GetReceipt().GetAuditRoot())
	c.machines[5].requireSuccess(c.newCommand())
}

func TestPartitionOutlivesAnEntryThatFailsOnlyOnItsLeader(t *testing.T) {
	c, module := startDefectiveCluster(t)
	leader, command := c.machines[c.machines[5].GetLeader(0)], c.newCommand()
	module.remainingPanicCount = 1
	c.machines[5].sendRequest(command)
	c.scheduler.RunFor(5 * time.Second)
	require.Zero(t, module.remainingPanicCount)
	leader.requireSuccess(command)
	require.NotEqual(t, leader.id, leader.GetLeader(0))
}
