package quorumstore_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
)

// corruptNextRead flips a bit in one response with the object called name.
func corruptNextRead(backend *faultstore.Backend, name string) {
	backend.SetFaults(faultstore.Faults{AfterRead: func(readName string, content []byte) {
		if readName == name {
			content[len(content)-1] ^= 1
			backend.SetFaults(faultstore.Faults{})
		}
	}})
}

func TestNewLocationsGetNoCorruptResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends := createBackends()
		require.NoError(t, openNode(t, "", backends[0]).writeObject("old"))
		corruptNextRead(backends[0], objectPrefix+"old")
		node := voteAndRepair(t, clusterID, backends...)
		node.requireAllCurrent()
		backends[0].SetFaults(down)
		node.requireObjects("old")
	})
}

func TestNewLocationsDoNotJoinWithoutAReadableCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends := createBackends()
		require.NoError(t, openNode(t, "", backends[0]).writeObject("old"))
		damageObject(backends[0], objectPrefix+"old", len(backends[0].CopyObjects()[objectPrefix+"old"])-1)
		node := castVotes(t, clusterID, backends...)
		require.ErrorIs(t, node.Repair(t.Context(), voters), blobstore.ErrDamaged)
		node.requireStates(node.ListStatuses()[0].State, joining, joining)
		require.Empty(t, listStoredObjects(backends[1]))
	})
}

func TestSeededLocationsJoinWithoutAnUnreadableCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, name := createBackends(), objectPrefix+"old"
		require.NoError(t, openNode(t, "", backends[0]).writeObject("old"))
		expected := backends[0].CopyObjects()[name]
		backends[1].ReplaceObjects(map[string][]byte{name: expected[:len(expected)-1]})
		olderStore := blobstore.NewWithBackend(backends[2], func() ([]blobstore.Key, error) { return []blobstore.Key{{2}}, nil })
		require.NoError(t, olderStore.Write(t.Context(), name, []byte("old")))
		voteAndRepair(t, clusterID, backends...).requireAllCurrent()
		for _, backend := range backends {
			require.Equal(t, expected, backend.CopyObjects()[name])
		}
	})
}

func TestListingCompletesAWriteWithoutACorruptResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, node := createArchive(t)
		require.NoError(t, node.GetLocations()[0].Store.Write(t.Context(), objectPrefix+"new", []byte("new")))
		corruptNextRead(backends[0], objectPrefix+"new")
		node.requireObjects("new", "old")
		backends[0].SetFaults(down)
		node.requireObjects("new", "old")
	})
}

func TestCopyUnderAKeyThatTheKeyFileLacksIsNeitherReplacedNorIntact(t *testing.T) {
	for holderCount := 1; holderCount <= 3; holderCount++ {
		synctest.Test(t, func(t *testing.T) {
			backends, node := createArchive(t)
			original := backends[0].CopyObjects()[objectPrefix+"old"]
			for _, backend := range backends[:holderCount] {
				newerStore := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{2}}, nil })
				require.NoError(t, newerStore.Write(t.Context(), objectPrefix+"old", []byte("old")))
			}
			expected := backends[0].CopyObjects()[objectPrefix+"old"]
			require.ErrorIs(t, node.RepairAll(t.Context()), blobstore.ErrUnknownKey)
			require.Error(t, node.ReplaceObjects(t.Context(), nil, objectPrefix+"old", original))
			require.Equal(t, expected, backends[0].CopyObjects()[objectPrefix+"old"])
		})
	}
}

func TestRepairRefusesAKeyFileWhoseFirstKeyIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, node := createArchive(t)
		require.NoError(t, blobstore.NewWithBackend(backends[1], func() ([]blobstore.Key, error) {
			return []blobstore.Key{{2}, {}}, nil
		}).SaveRetiredKeys(t.Context()))
		require.ErrorContains(t, node.RepairAll(t.Context()), "expected the current key file")
	})
}
