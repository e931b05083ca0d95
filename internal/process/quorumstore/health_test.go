package quorumstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

func TestLocationThatTakesNoWriteIsNotIntact(t *testing.T) {
	forEachPair(t, func(t *testing.T, faulty, _ int) {
		backends, writer := createArchive(t)
		idle := openNode(t, "n2", backends...)
		idle.requireAllCurrent()
		backends[faulty].SetFaults(faultstore.Faults{WriteLatency: time.Hour})
		require.NoError(t, writer.writeObject("new"))
		time.Sleep(10 * time.Second)
		for _, node := range []*testNode{writer, idle} {
			require.NoError(t, node.Probe(t.Context()))
			require.NoError(t, node.RequireAllMembers(t.Context()), "it answers reads")
			require.Equal(t, quorumstore.StateUnreachable, node.ListStatuses()[faulty].State)
		}
		backends[faulty].SetFaults(faultstore.Faults{})
		require.NoError(t, idle.Probe(t.Context()))
		require.True(t, idle.ListStatuses()[faulty].IsIntact())
	})
}

func TestTwoSilentLocationsAreShownBeforeTheirCallsTimeOut(t *testing.T) {
	forEachPair(t, func(t *testing.T, first, second int) {
		backends, node := createArchive(t)
		backends[first].SetFaults(silent)
		backends[second].SetFaults(silent)
		result := make(chan error)
		go func() { result <- node.Probe(t.Context()) }()
		time.Sleep(4 * time.Second)
		statuses := node.ListStatuses()
		require.Error(t, <-result)
		for index, status := range statuses {
			require.Equal(t, index == first || index == second, status.State == quorumstore.StateUnreachable)
		}
	})
}

func TestDistantLocationReturnsAfterAnOutage(t *testing.T) {
	forEachPair(t, func(t *testing.T, distant, _ int) {
		backends, node := createArchive(t)
		backends[distant].SetFaults(silent)
		require.NoError(t, node.writeObject("new"))
		backends[distant].SetFaults(faultstore.Faults{Latency: 400 * time.Millisecond})
		require.NoError(t, node.Repair(t.Context(), voters))
		require.Equal(t, []string{"new", "old"}, listStoredObjects(backends[distant]))
		node.requireAllCurrent()
	})
}

func TestLocationFromBeforeARekeyStaysBehindUntilRepairAll(t *testing.T) {
	forEachPair(t, func(t *testing.T, rolledBack, emptied int) {
		backends, node := createArchive(t)
		for index, backend := range backends {
			if index == rolledBack {
				require.NoError(t, blobstore.NewWithBackend(backend, getDeletedKeys).Write(t.Context(), objectPrefix+"old", []byte("old")))
			} else {
				retireDeletedKey(t, backend)
			}
		}
		requireBehind := func() {
			for range 2 {
				time.Sleep(time.Second)
				require.ErrorContains(t, node.Repair(t.Context(), voters), "quorate archive repair")
				require.False(t, node.ListStatuses()[rolledBack].IsIntact())
			}
		}
		requireBehind()
		backends[emptied].ReplaceObjects(nil)
		voteAndRepair(t, clusterID, backends...)
		requireBehind()
		require.True(t, node.ListStatuses()[emptied].IsIntact())

		require.NoError(t, node.RepairAll(t.Context()))
		require.NoError(t, node.Repair(t.Context(), voters))
		node.requireAllCurrent()
	})
}
