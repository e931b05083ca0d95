package quorumstore_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	current = quorumstore.StateCurrent
	joining = quorumstore.StateJoining
)

func TestGrowthWaitsForEveryLiveNodeAndTheProtocol(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends := createBackends()
		node := openNode(t, "n1", backends...)
		require.NoError(t, node.writeObject("old"))
		require.NoError(t, openNode(t, "n2", backends...).Probe(t.Context()))
		require.NoError(t, node.Repair(t.Context(), voters))
		require.NoError(t, node.Repair(t.Context(), quorumstore.Voters{All: voters.All, Live: voters.Live[:2]}))
		require.Equal(t, joining, node.ListStatuses()[1].State)
		require.Empty(t, listStoredObjects(backends[1]))

		require.NoError(t, node.Repair(t.Context(), quorumstore.Voters{All: voters.All, Live: voters.Live[:2], MayGrow: true}))
		node.requireAllCurrent()
		require.Equal(t, []string{"old"}, listStoredObjects(backends[1]))
	})
}

// The change fails before each of its writes in turn, while a node with the old config writes before each.
func TestEveryWriteThatSucceedsDuringAGrowthSurvivesTheFirstLocation(t *testing.T) {
	for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
		synctest.Test(t, func(t *testing.T) {
			backends := createBackends()
			oldNode, repairer := openNode(t, "", backends[0]), castVotes(t, clusterID, backends...)
			var written []string
			writeCount := 0
			writeObject := func() {
				if name := fmt.Sprintf("%03d", len(written)); oldNode.writeObject(name) == nil {
					written = append(written, name)
				}
			}
			repairer.content.beforeCopy = writeObject
			backends[2].SetFaults(faultstore.Faults{BeforeWrite: func(string) {
				if writeObject(); writeCount == failingIndex {
					backends[2].SetFaults(down)
				}
				writeCount++
			}})
			writeObject()
			_ = repairer.Repair(t.Context(), voters)
			hasFailed = writeCount > failingIndex
			// No part of the copy may pass for the archive.
			if names, err := openNode(t, "", backends[1]).listObjects(); err == nil {
				require.Empty(t, names)
			}
			backends[2].SetFaults(faultstore.Faults{})
			voteAndRepair(t, clusterID, backends...).requireAllCurrent()

			require.ErrorIs(t, oldNode.writeObject("late"), quorumstore.ErrNoQuorum)
			backends[0].SetFaults(down)
			names, err := openNode(t, "", backends...).listObjects()
			require.NoError(t, err)
			require.Subset(t, names, written)
		})
	}
}

func TestToolNeedsTwoOfTheMembersInAnyOrder(t *testing.T) {
	forEachPair(t, func(t *testing.T, first, second int) {
		backends, _ := createArchive(t)
		foreign := createBackends()
		require.NoError(t, openNodeOf(t, "other", "", foreign[0]).writeObject("foreign"))
		voteAndRepair(t, "other", foreign...)
		clone := faultstore.New()
		clone.ReplaceObjects(backends[first].CopyObjects())
		for _, toolClusterID := range []string{"", clusterID} {
			for _, given := range [][]*faultstore.Backend{
				{backends[first]}, {backends[first], faultstore.New(), faultstore.New()}, {backends[first], clone}, {backends[first], foreign[second]},
			} {
				_, err := openNodeOf(t, toolClusterID, "", given...).listObjects()
				require.Error(t, err)
			}
			openNodeOf(t, toolClusterID, "", backends[first], backends[second]).requireObjects("old")
			openNodeOf(t, toolClusterID, "", foreign[0], backends[first], backends[second]).requireObjects("old")
		}
	})
}

func TestEmptyMountPointOfOneNodeNeverJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, _ := createArchive(t)
		mountPoint := faultstore.New()
		node := openNode(t, "n1", backends[0], backends[1], mountPoint)
		require.NoError(t, node.Repair(t.Context(), voters))
		require.NoError(t, node.writeObject("new"))
		node.requireStates(current, current, joining)
		require.Empty(t, listStoredObjects(mountPoint))
	})
}

func TestReplacedLocationNoLongerCounts(t *testing.T) {
	forEachPair(t, func(t *testing.T, replaced, kept int) {
		backends, _ := createArchive(t)
		oldLocation := backends[replaced]
		staleNode := openNode(t, "", backends[kept], oldLocation)
		staleNode.requireObjects("old")
		backends[replaced] = faultstore.New()
		voteAndRepair(t, clusterID, backends...).requireAllCurrent()

		require.ErrorIs(t, staleNode.writeObject("new"), quorumstore.ErrNoQuorum)
		require.Equal(t, []string{"old"}, listStoredObjects(backends[replaced]))
		// It returns, as a mount does that had been missing on all nodes.
		backends[replaced] = oldLocation
		voteAndRepair(t, clusterID, backends...).requireAllCurrent()
	})
}

// As by a cluster and its restored successor, which have been given different new locations.
func TestOfTwoConcurrentGrowthsAtMostOneHasAQuorum(t *testing.T) {
	for interruptedCopyIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			first, second := createBackends(), createBackends()
			second[0] = first[0]
			repairer, rival := castVotes(t, clusterID, first...), castVotes(t, clusterID, second...)
			copyCount := 0
			repairer.content.beforeCopy = func() {
				if copyCount++; copyCount-1 == interruptedCopyIndex {
					_ = rival.Repair(t.Context(), voters)
				}
			}
			_ = repairer.Repair(t.Context(), voters)
			firstErr, secondErr := openNode(t, "", first...).writeObject("a"), openNode(t, "", second...).writeObject("b")
			require.NotEqual(t, firstErr == nil, secondErr == nil)
		})
	}
}

func TestCopyOrAliasOfALocationIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends := createBackends()
		node := castVotes(t, clusterID, backends[0], backends[1], backends[1])
		require.ErrorContains(t, node.Repair(t.Context(), voters), "it has the ID of url1")
		require.Equal(t, quorumstore.StateRefused, node.ListStatuses()[2].State)
		require.NoError(t, node.writeObject("new"))
	})
}

// The status of each zone counts every location that is current or behind, so any two of those must be a quorum.
func TestLocationIsJoiningUntilItsSetIsCommitted(t *testing.T) {
	forEachPair(t, func(t *testing.T, emptied, lost int) {
		backends, _ := createArchive(t)
		backends[emptied] = faultstore.New()
		repairer, observer := castVotes(t, clusterID, backends...), openNode(t, "n2", backends...)
		expectedStates := []quorumstore.State{current, current, current}
		expectedStates[emptied] = joining
		copyCount := 0
		repairer.content.beforeCopy = func() {
			// The second copy is between the proposal and the commit.
			if copyCount++; copyCount == 2 {
				backends[lost].SetFaults(down)
				require.ErrorIs(t, openNode(t, "", backends...).writeObject("new"), quorumstore.ErrNoQuorum)
				backends[lost].SetFaults(faultstore.Faults{})
				observer.requireStates(expectedStates...)
			}
		}
		require.NoError(t, repairer.Repair(t.Context(), voters))
		require.GreaterOrEqual(t, copyCount, 2)
		observer.requireAllCurrent()
	})
}
