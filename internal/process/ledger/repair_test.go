package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/replay"
)

// directoryLeafCount is the number of leaves whose segments share a directory.
const directoryLeafCount = 4096

// replicatedPartition has an archive that has grown to three locations after its first segment.
type replicatedPartition struct {
	*testPartition
	backends   []*faultstore.Backend
	maintainer *quorumstore.Maintainer
}

func newReplicatedPartition(t *testing.T) *replicatedPartition {
	t.Parallel()
	p := &replicatedPartition{testPartition: newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())}
	p.backends = []*faultstore.Backend{faultstore.New(), faultstore.New(), faultstore.New()}
	p.archive = openNodeLocations(p.backends...)
	require.NoError(t, p.archive.Initialize(t.Context(), cluster))
	p.maintainer = p.archive.NewMaintainer(cluster, "n1")
	p.archiveLeaves(10)
	p.requireRepair()
	return p
}

func openNodeLocations(backends ...*faultstore.Backend) *ledger.Archive {
	var locations []quorumstore.Location
	for _, backend := range backends {
		locations = append(locations, quorumstore.Location{Store: blobstore.NewWithBackend(backend, faultstore.GetKeys)})
	}
	return ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{ClusterID: cluster.ID}))
}

func (p *replicatedPartition) archiveLeaves(leafCount int) {
	p.runCommands(leafCount)
	p.applyMark(p.writeSegment())
}

func (p *replicatedPartition) repairLocations() error {
	return p.maintainer.Repair(p.Context(), quorumstore.Voters{All: []string{"n1"}, MayGrow: true})
}

func listLedgerNames(backend *faultstore.Backend) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(backend.CopyObjects())), func(name string) bool { return !ledger.IsArchiveName(name) })
}

func (p *replicatedPartition) requireRepair() {
	p.Helper()
	require.NoError(p, p.repairLocations())
	for index, status := range p.maintainer.ListStatuses() {
		require.Equal(p, quorumstore.StateCurrent, status.State, status.Detail)
		require.Equal(p, listLedgerNames(p.backends[0]), listLedgerNames(p.backends[index]))
	}
}

func TestRepairAfterAnOutageCostsTheSameAfterMoreHistory(t *testing.T) {
	p := newReplicatedPartition(t)
	var costs [][2]int
	for range 4 {
		p.backends[1].SetFaults(faultstore.Faults{IsDown: true})
		p.archiveLeaves(directoryLeafCount)
		p.backends[1].SetFaults(faultstore.Faults{})
		p.backends[1].TakeCounts()
		p.requireRepair()
		callCount, listedCount := p.backends[1].TakeCounts()
		costs = append(costs, [2]int{callCount, listedCount})
	}
	require.LessOrEqual(t, costs[3][0], costs[1][0], "calls")
	require.LessOrEqual(t, costs[3][1], costs[1][1], "listed names")
	p.backends[0].SetFaults(faultstore.Faults{IsDown: true})
	p.archiveBacklog(0)
	p.requireProofs()
	require.NoError(t, p.replayArchive(replay.Options{}).Err)
}

// A new leader's segment begins at an older mark, in a directory that the repair has left.
func TestRepairFindsASegmentBehindItsCursor(t *testing.T) {
	p := newReplicatedPartition(t)
	p.runCommands(directoryLeafCount)
	otherLeader := p.clonePartition()
	p.applyMark(p.writeSegment())
	p.archiveLeaves(10)
	p.requireRepair()
	p.backends[2].SetFaults(faultstore.Faults{IsDown: true})
	for range 5 {
		otherLeader.runCommands(10)
	}
	otherLeader.writeSegment()
	p.backends[2].SetFaults(faultstore.Faults{})
	p.requireRepair()
}

func TestRepairNoticesLostSegmentsBesideACurrentCursor(t *testing.T) {
	p := newReplicatedPartition(t)
	older := p.backends[1].CopyObjects()
	for range 3 {
		p.archiveLeaves(directoryLeafCount)
	}
	p.requireRepair()
	older[quorumstore.CursorName] = p.backends[1].CopyObjects()[quorumstore.CursorName]
	p.backends[1].ReplaceObjects(older)
	p.requireRepair()
}

func TestLineageIsTheCopyThatReachesFurthest(t *testing.T) {
	p := newReplicatedPartition(t)
	p.backends[0].SetFaults(faultstore.Faults{IsDown: true})
	p.archiveLeaves(10)
	p.backends[0].SetFaults(faultstore.Faults{})
	p.requireRepair()
	p.backends[1].ReplaceObjects(nil)
	p.requireRepair()
	lineage, err := openNodeLocations(p.backends[0], p.backends[1]).ReadLineage(t.Context(), 0, 0)
	require.NoError(t, err)
	require.Equal(t, p.GetLedger().GetArchiveState().ArchivedIndex, lineage.LastIndex)
}

func TestAnotherClustersArchiveNeitherJoinsNorIsWrittenTo(t *testing.T) {
	p, foreign := newReplicatedPartition(t), faultstore.New()
	require.NoError(t, ledger.NewArchiveAt(blobstore.NewWithBackend(foreign, faultstore.GetKeys)).Initialize(t.Context(), buildCluster("other")))
	p.backends[2].ReplaceObjects(foreign.CopyObjects())
	p.archiveLeaves(10)
	require.NoError(t, p.repairLocations())
	status := p.maintainer.ListStatuses()[2]
	require.Equal(t, quorumstore.StateRefused, status.State)
	require.True(t, strings.HasPrefix(status.Detail, ledger.ErrForeign.Error()), status.Detail)
	require.Equal(t, foreign.CopyObjects(), p.backends[2].CopyObjects())
}

func TestRepairCopiesRecentReadsAndFillsAnEmptiedLocationWithAll(t *testing.T) {
	p := newReplicatedPartition(t)
	writeReads := func(recordTime time.Time) {
		name := ledger.GetReadsDirectory(recordTime) + "0000000000000001-00000001-00000001-00000001"
		require.True(t, ledger.IsArchiveName(name))
		require.NoError(t, p.archive.WriteOwnedObject(t.Context(), cluster, name, []byte("batch")))
	}
	for dayCount := range 30 {
		writeReads(time.Now().AddDate(0, 0, -1-dayCount))
	}
	p.requireRepair()
	p.backends[1].SetFaults(faultstore.Faults{IsDown: true})
	writeReads(time.Now())
	p.backends[1].SetFaults(faultstore.Faults{})
	p.backends[1].TakeCounts()
	p.requireRepair()
	callCount, _ := p.backends[1].TakeCounts()
	require.Less(t, callCount, 60, "a listing of each old directory alone would take that many")
	p.backends[1].ReplaceObjects(map[string][]byte{})
	require.NoError(t, p.maintainer.Probe(t.Context()))
	p.requireRepair()
}
