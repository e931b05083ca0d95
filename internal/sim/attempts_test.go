package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/session"
)

// The simulation has no machine, so a request would panic.
func TestHasKeptEpochSendsNoRequest(t *testing.T) {
	s, m := &simulation{cluster: &config.Cluster{}, nemesis: &nemesis{}}, member(0)
	s.cluster.Placement.NamedGroups = map[string]group.ID{m.getFamilyID(): 0, m.getID(): 0, m.getProviderID(): 1}
	s.nemesis.rollback.epochs = map[group.ID]uint64{0: 1, 1: 1}
	v := &verifier{simulation: s, finalEpochs: []uint64{1, 2}}
	s.cluster.PartitionReplicas = [][]group.NodeID{{1, 2, 3}, {1, 2, 3}}
	resumptions := map[group.ID]resumption{1: {nodeIDs: []group.NodeID{1, 2}, coldStartTime: time.Second}}
	s.nemesis.rollback.resumptions = resumptions
	require.True(t, v.hasKeptEpoch(m, false, 0, nil))
	require.False(t, v.hasKeptEpoch(m, true, 0, nil))
	require.True(t, v.hasKeptEpoch(m, true, 0, session.Vector{{Partition: 1, Epoch: 1}}))
	require.False(t, v.hasKeptEpoch(m, true, 0, session.Vector{{Partition: 1, Epoch: 1}, {Partition: 1, Epoch: 2}}))

	oldPositions := session.Vector{{Partition: 1, Epoch: 1}}
	require.False(t, v.hasKeptEpoch(m, true, time.Second, oldPositions), "startTime equals coldStartTime")
	resumptions[1] = resumption{nodeIDs: []group.NodeID{1}, coldStartTime: time.Second}
	require.False(t, v.hasKeptEpoch(m, true, 0, oldPositions), "1 of 3 replicas has resumed")
}
