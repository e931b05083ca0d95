package quorumstore_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

func TestRepairOnlyAddsWhatALocationLacks(t *testing.T) {
	for fault, expectedState := range map[string]quorumstore.State{"outage": quorumstore.StateBehind, "rollback": quorumstore.StateBehind, "emptied": joining} {
		t.Run(fault, func(t *testing.T) {
			forEachPair(t, func(t *testing.T, faulty, _ int) {
				backends, node := createArchive(t)
				oldCopy := backends[faulty].CopyObjects()
				backends[faulty].SetFaults(faultstore.Faults{IsDown: fault == "outage"})
				for _, name := range []string{"a", "b"} {
					time.Sleep(time.Second)
					require.NoError(t, node.writeObject(name))
					require.NoError(t, node.Repair(t.Context(), voters))
				}
				backends[faulty].SetFaults(faultstore.Faults{})
				if fault == "emptied" {
					oldCopy = nil
				}
				backends[faulty].ReplaceObjects(oldCopy)
				expected := []quorumstore.State{current, current, current}
				expected[faulty] = expectedState
				node.requireStates(expected...)
				require.Equal(t, fault == "outage", node.ListStatuses()[faulty].IsIntact())
				node.requireObjects("a", "b", "old")

				for _, backend := range backends {
					backend.SetFaults(faultstore.Faults{BeforeWrite: func(name string) {
						_, exists := backend.CopyObjects()[name]
						require.True(t, !exists || strings.HasPrefix(name, "repair/"), name)
					}})
				}
				voteAndRepair(t, clusterID, backends...)
				node.requireAllCurrent()
				require.Equal(t, []string{"a", "b", "old"}, listStoredObjects(backends[faulty]))
			})
		})
	}
}

func TestTwoLocationsRepairEachOtherWhileTheThirdIsDown(t *testing.T) {
	forEachPair(t, func(t *testing.T, missed, lost int) {
		backends, node := createArchive(t)
		backends[missed].SetFaults(down)
		require.NoError(t, node.writeObject("new"))
		backends[missed].SetFaults(faultstore.Faults{})
		backends[lost].SetFaults(down)
		require.NoError(t, node.Repair(t.Context(), voters))
		require.Equal(t, []string{"new", "old"}, listStoredObjects(backends[missed]))
	})
}

func TestRepairCopiesNoDamageAndRepairAllReplacesIt(t *testing.T) {
	forEachPair(t, func(t *testing.T, damaged, emptied int) {
		backends, node := createArchive(t)
		intact := backends[damaged].CopyObjects()[objectPrefix+"old"]
		damageObject(backends[damaged], objectPrefix+"old", len(intact)-1)
		backends[emptied].ReplaceObjects(nil)
		require.ErrorContains(t, node.RepairAll(t.Context()), "expected every location")
		voteAndRepair(t, clusterID, backends...)
		require.Equal(t, intact, backends[emptied].CopyObjects()[objectPrefix+"old"])

		require.NoError(t, node.RepairAll(t.Context()))
		require.Equal(t, intact, backends[damaged].CopyObjects()[objectPrefix+"old"])
		for _, backend := range backends {
			damageObject(backend, objectPrefix+"old", len(intact)-1)
		}
		require.ErrorIs(t, node.RepairAll(t.Context()), blobstore.ErrDamaged)
	})
}

// A rekey does not rewrite the cursors, and the older key may be deleted before the next comparison does.
func TestRotationOfAllLocationsNeedsNoRepairAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, node := createArchive(t)
		for _, backend := range backends {
			require.NoError(t, blobstore.NewWithBackend(backend, getDeletedKeys).Write(t.Context(), quorumstore.CursorName, nil, nil))
		}
		require.NoError(t, node.Repair(t.Context(), voters))
		node.requireAllCurrent()
	})
}

func getDeletedKeys() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil }

// retireDeletedKey is the last step of a rekey.
func retireDeletedKey(t *testing.T, backend *faultstore.Backend) {
	rekeyed := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{}, {1}}, nil })
	require.NoError(t, rekeyed.SaveRetiredKeys(t.Context()))
}

func TestLocationFromBeforeAKeyRotationStaysBehindUntilRepairAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, node := createArchive(t)
		retireDeletedKey(t, backends[0])
		retireDeletedKey(t, backends[2])
		oldStore := blobstore.NewWithBackend(backends[1], getDeletedKeys)
		require.NoError(t, oldStore.Write(t.Context(), objectPrefix+"old", []byte("old")))
		require.NoError(t, oldStore.Write(t.Context(), quorumstore.CursorName, nil, nil))
		require.ErrorContains(t, node.Repair(t.Context(), voters), "quorate archive repair")
		node.requireStates(current, quorumstore.StateBehind, current)
		node.requireObjects("old")

		require.NoError(t, node.RepairAll(t.Context()))
		node.requireAllCurrent()
		require.Equal(t, backends[0].CopyObjects()[objectPrefix+"old"], backends[1].CopyObjects()[objectPrefix+"old"])
	})
}
