package restartmarker

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const owner = "boot node"

// createRegion returns a marker with records for partition 1 and the control group, and log digests 7 and 8.
func createRegion() []byte {
	region := make([]byte, GetSize(2))
	m := Open(region, owner)
	m.VerifyLog(7)
	m.StoreGroup(1, []byte("old"))
	m.StoreGroup(1, []byte("partition"))
	m.StoreGroup(group.ControlID, []byte("control"))
	m.RecordLog(7, 8)
	return region
}

func loadPartition(region []byte, owner string, logDigest uint64) string {
	m := Open(region, owner)
	m.VerifyLog(logDigest)
	return string(m.LoadGroup(1))
}

func TestRecordsNeedTheSameOwnerAndLog(t *testing.T) {
	require.Equal(t, "partition", loadPartition(createRegion(), owner, 7))
	require.Equal(t, "partition", loadPartition(createRegion(), owner, 8))
	require.Empty(t, loadPartition(createRegion(), owner, 9))
	require.Empty(t, loadPartition(createRegion(), "another boot", 7))
	require.Equal(t, "control", string(Open(createRegion(), owner).LoadGroup(group.ControlID)))
}

func TestStartWithAnotherLogEndsTheRecordsForGood(t *testing.T) {
	region := createRegion()
	require.Empty(t, loadPartition(region, owner, 9))
	require.Empty(t, loadPartition(region, owner, 7))
}

func TestInvalidationOutlastsLaterStores(t *testing.T) {
	region := createRegion()
	m := Open(region, owner)
	m.Invalidate()
	m.StoreGroup(1, []byte("later"))
	require.Empty(t, loadPartition(region, owner, 7))
}

func TestRecordThatDoesNotFitErasesItsPredecessor(t *testing.T) {
	m := Open(createRegion(), owner)
	m.StoreGroup(1, make([]byte, MaxRecordBytes+1))
	require.Nil(t, m.LoadGroup(1))
	m.StoreGroup(2, []byte("no such partition"))
	require.Nil(t, m.LoadGroup(2))
}

func TestDamageNeverRevivesAnOlderRecord(t *testing.T) {
	intact := createRegion()
	for offset := range intact {
		region := slices.Clone(intact)
		region[offset] ^= 1
		require.Contains(t, []string{"partition", ""}, loadPartition(region, owner, 7), "offset %d", offset)
	}
}

func TestTornStoreLeavesTheOldRecord(t *testing.T) {
	before, after := createRegion(), createRegion()
	Open(after, owner).StoreGroup(1, []byte("new record"))
	start := bytes.Index(after, []byte("new record")) - slotHeaderBytes
	for length := range slotHeaderBytes + len("new record") {
		region := slices.Clone(before)
		copy(region[start:start+length], after[start:])
		require.Equal(t, "partition", loadPartition(region, owner, 7), "length %d", length)
	}
}

func TestRecordLogDoesNotAllocate(t *testing.T) {
	m := Open(createRegion(), owner)
	require.Zero(t, testing.AllocsPerRun(10, func() { m.RecordLog(1, 2) }))
}

func BenchmarkRecordLog(b *testing.B) {
	m := Open(createRegion(), owner)
	for b.Loop() {
		m.RecordLog(1, 2)
	}
}

func TestFrontierHasRecordsOfItsOwnAndNeedsTheSameLog(t *testing.T) {
	for partitionCount := 1; partitionCount <= 3*PartitionsPerFrontierRecord+1; partitionCount++ {
		m, lastID := Open(make([]byte, GetSize(partitionCount)), owner), group.ID(partitionCount-1)
		lastIndex := int(lastID) / PartitionsPerFrontierRecord
		m.VerifyLog(7)
		m.StoreGroup(lastID, []byte("partition"))
		for index := range lastIndex + 1 {
			m.StoreFrontier(index, []byte{byte(index)})
		}
		m.VerifyLog(7)
		require.Equal(t, "partition", string(m.LoadGroup(lastID)))
		require.Equal(t, []byte{byte(lastIndex)}, m.LoadFrontier(lastIndex))
		m.VerifyLog(9)
		require.Nil(t, m.LoadFrontier(lastIndex))
	}
}

func TestMarkerWithoutAFrontierKeepsItsRecordsWhenItGrows(t *testing.T) {
	region := slices.Concat(createRegion()[:(firstPartitionCell+2)*cellBytes], make([]byte, cellBytes))
	require.Len(t, region, GetSize(2))
	require.Equal(t, "partition", loadPartition(region, owner, 7))
}

func TestGrowthMovesNoRecord(t *testing.T) {
	const partitionCount = 40
	for _, initialCount := range []int{1, 7, 8, 9, 16} {
		region := make([]byte, GetSize(initialCount))
		open := func() *Marker {
			return OpenGrowing(region, owner, initialCount, func(byteCount int) []byte {
				region = append(region, make([]byte, byteCount-len(region))...)
				return region
			})
		}
		m := open()
		m.VerifyLog(7)
		m.StoreGroup(partitionCount-1, []byte("no room"))
		require.Nil(t, m.LoadGroup(partitionCount-1))
		for id := range group.ID(partitionCount) {
			m.Grow(int(id) + 1)
			m.StoreGroup(id, []byte{'g', byte(id)})
			m.StoreFrontier(int(id)/PartitionsPerFrontierRecord, []byte{'f', byte(id / PartitionsPerFrontierRecord)})
		}
		m = open()
		m.VerifyLog(7)
		for id := range group.ID(partitionCount) {
			require.Equal(t, []byte{'g', byte(id)}, m.LoadGroup(id), "initial count %d", initialCount)
			require.Equal(t, []byte{'f', byte(id / PartitionsPerFrontierRecord)}, m.LoadFrontier(int(id)/PartitionsPerFrontierRecord))
		}
		// A build without growth finds its records in the same cells.
		fixed := Open(region[:GetSize(initialCount)], owner)
		require.Equal(t, []byte{'g', byte(initialCount - 1)}, fixed.LoadGroup(group.ID(initialCount-1)))
		require.Equal(t, []byte{'f', 0}, fixed.LoadFrontier(0))
		m.VerifyLog(9)
		require.Nil(t, m.LoadGroup(partitionCount-1))
	}
}
