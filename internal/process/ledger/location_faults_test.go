package ledger_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// openTimedLocations has the goroutines and timeouts of a real process.
func openTimedLocations(isReadOnly bool, backends ...*faultstore.Backend) *ledger.Archive {
	var locations []quorumstore.Location
	for _, backend := range backends {
		locations = append(locations, quorumstore.Location{Store: blobstore.NewWithTimeouts(backend, faultstore.GetKeys)})
	}
	return ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{ClusterID: cluster.ID, IsReadOnly: isReadOnly}))
}

// copyLedger omits the records of membership.
func copyLedger(backend *faultstore.Backend) map[string][]byte {
	objects := backend.CopyObjects()
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return !ledger.IsArchiveName(name) })
	return objects
}

// The old cluster can still complete that segment and pay, and the restored nodes then find exactly the observation.
func TestRestoreFailsIfItsCutLacksAnObservedSegment(t *testing.T) {
	p := newReplicatedPartition(t)
	secondObjects, thirdObjects := p.backends[1].CopyObjects(), p.backends[2].CopyObjects()
	p.runCommands(10)
	mark := p.writeSegment()
	p.backends[1].ReplaceObjects(secondObjects)
	p.backends[2].ReplaceObjects(thirdObjects)
	restorer := openTimedLocations(true, p.backends...)
	observation, err := restorer.ReadObservation(t.Context(), cluster)
	require.NoError(t, err)
	require.Equal(t, mark.LastIndex, observation.EpochEnds[0][0].Index)

	p.backends[0].SetFaults(faultstore.Faults{IsDown: true})
	var lastIndex uint64
	for entry, readErr := range restorer.ReadEntries(t.Context(), 0, 0, ledger.Position{}) {
		if err = readErr; err == nil {
			lastIndex = entry.Index
		}
	}
	require.ErrorContains(t, err, "repeat the command", "the cut ends at index %d, and the observation at %d", lastIndex, mark.LastIndex)

	p.writeSegment()
	_, err = restorer.ReadObservation(t.Context(), cluster)
	require.NoError(t, err)
}

// A rehearsal must use a copy, since it would stop the original. Its records would stop that too, and outrank its history.
func TestCopyThatAnotherHistoryHasContinuedDoesNotJoin(t *testing.T) {
	restored := buildCluster(config.MakeSuccessorID(cluster.ID, time.Unix(1000, 0)))
	for name, continueCopy := range map[string]func(*testPartition){
		"restore": func(clone *testPartition) {
			require.NoError(clone, clone.archive.RecordRestore(clone.Context(), restored, ledger.Restore{}))
		},
		"cold start": func(clone *testPartition) {
			clone.beginEpoch(2)
			clone.writeSegment()
		},
		"accepted gap": func(clone *testPartition) { require.NoError(clone, clone.archive.AcceptGap(clone.Context(), 0, 99)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newReplicatedPartition(t)
			unusedCopy := copyLedger(p.backends[2])
			p.backends[2].ReplaceObjects(unusedCopy)
			clone := p.clonePartition()
			clone.archive = openNodeLocations(p.backends[2])
			continueCopy(clone)
			expectedNames := listLedgerNames(p.backends[0])

			_ = p.repairLocations() // The status has the reason.
			require.NoError(t, p.archive.ConfirmCurrent(t.Context(), cluster))
			require.Equal(t, expectedNames, listLedgerNames(p.backends[0]))
			status := p.maintainer.ListStatuses()[2]
			require.Equal(t, quorumstore.StateRefused, status.State)
			require.Contains(t, status.Detail, "which the archive lacks")
			p.backends[1].SetFaults(faultstore.Faults{IsDown: true})
			require.ErrorIs(t, p.archive.ConfirmCurrent(t.Context(), cluster), quorumstore.ErrNoQuorum)
			p.backends[1].SetFaults(faultstore.Faults{})

			p.backends[2].ReplaceObjects(unusedCopy)
			p.requireRepair()
		})
	}
}

// A partition writes one segment at a time, so the wait for the third location bounds its rate.
func TestSlowLocationDelaysAFullSegmentByAtMostOneSecond(t *testing.T) {
	t.Parallel()
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.runCommands(auditlog.MaxSegmentLeafCount)
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	for _, faults := range []faultstore.Faults{{Latency: 290 * time.Millisecond}, {Latency: 500 * time.Millisecond}, {WriteLatency: time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			backends := []*faultstore.Backend{faultstore.New(), faultstore.New(), faultstore.New()}
			archive := openTimedLocations(false, backends...)
			maintainer := archive.NewMaintainer(cluster, "n1")
			require.NoError(t, archive.Initialize(t.Context(), cluster))
			require.NoError(t, maintainer.Repair(t.Context(), quorumstore.Voters{All: []string{"n1"}, MayGrow: true}))
			backends[2].SetFaults(faults)
			var durations []time.Duration
			for range 3 {
				require.NoError(t, maintainer.Probe(t.Context()))
				start := time.Now()
				require.NoError(t, archive.WriteSegment(t.Context(), segment, cluster))
				durations = append(durations, time.Since(start))
			}
			require.LessOrEqual(t, slices.Max(durations), time.Second, "simulated durations with %+v", faults)
		})
	}
}

// The old nodes would otherwise start again, and give receipts that no history keeps.
func TestOldNodeWithoutAQuorumFindsTheRestore(t *testing.T) {
	t.Parallel()
	backends := []*faultstore.Backend{faultstore.New(), faultstore.New(), faultstore.New()}
	running := openNodeLocations(backends[0])
	require.NoError(t, running.Initialize(t.Context(), cluster))
	restored, successor := buildCluster(config.MakeSuccessorID(cluster.ID, time.Unix(1000, 0))), openNodeLocations(backends...)
	require.NoError(t, successor.RecordRestore(t.Context(), restored, ledger.Restore{}))
	require.NoError(t, successor.NewMaintainer(restored, "n1").Repair(t.Context(), quorumstore.Voters{All: []string{"n1"}, MayGrow: true}))

	backends[1].SetFaults(faultstore.Faults{IsDown: true})
	backends[2].SetFaults(faultstore.Faults{IsDown: true})
	for _, old := range []*ledger.Archive{running, openNodeLocations(backends[0]), openNodeLocations(backends...)} {
		require.ErrorIs(t, old.ConfirmCurrent(t.Context(), cluster), ledger.ErrSuperseded)
		require.ErrorIs(t, old.ConfirmCurrent(t.Context(), restored), quorumstore.ErrNoQuorum)
	}
}

// A copy from before the growth does not say that the archive has other members.
func TestCommandNeedsASecondLocationToTrustOneWithoutMembers(t *testing.T) {
	p := newReplicatedPartition(t)
	objects := copyLedger(p.backends[0])
	p.archiveLeaves(10)
	p.backends[0].ReplaceObjects(objects)
	p.backends[1].SetFaults(faultstore.Faults{IsDown: true})
	p.backends[2].SetFaults(faultstore.Faults{IsDown: true})
	restorer := openTimedLocations(true, p.backends...)
	for range 2 {
		_, err := restorer.ReadObservation(t.Context(), cluster)
		require.ErrorIs(t, err, quorumstore.ErrNoQuorum)
	}
	_, err := openTimedLocations(true, p.backends[0], faultstore.New(), p.backends[2]).ReadObservation(t.Context(), cluster)
	require.NoError(t, err)
}
