//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

func TestTimedOutDeploymentDoesNotReplaceTheVerifiedReceiver(t *testing.T) {
	s := newSimulation(buildTestModule(t), 0, nil)
	s.createCluster(version.Supported.Newest)
	s.workload.createEntities()
	s.transfers.startTransfers()
	s.workload.isStopped = true
	healNetwork := s.nemesis.isolateMachines(s.machines[:1])
	faulty := createFaultyReceiver(s.module.examples[transferload.StatementsModule])
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, s.waitForResponse(s.machines[0], s.createDeploymentOf(faulty)).Code)
	s.Schedule(time.Second, healNetwork)
	s.transfers.verifyTransfers()

	s.runFor(15 * time.Second) // A node resends a deployment after 10 s.
	for range 30 {
		command := s.transfers.encodeTransferRequest(s.transfers.load.DrawCommand(s.random))
		command.Id = s.generateID(0)
		s.waitForResponse(s.operator.drawMachine(), wrapCommand(command))
	}
	s.runFor(time.Second)
	for partition := range s.cluster.Placement.GetPartitionCount() {
		require.Zero(t, s.getPartitionStatus(partition).GetSends().GetFailedCount())
	}
}
