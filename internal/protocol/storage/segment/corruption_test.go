package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const damagedRecordCount = 60

func newFixtureWithFiles(t *testing.T) *fixture {
	f := newFixture(t, 1, GetSmallLimits())
	f.directory.EnableFiles()
	f.appendDedupRecords(0, damagedRecordCount)
	f.writeDurableCheckpoint()
	// This record is in the Rows too, so a scan that continued after damage would reach it.
	f.appendDedupRecords(damagedRecordCount/2, damagedRecordCount/2+1)
	f.writeDurableCheckpoint()
	require.Greater(t, len(f.listFiles()), 1)
	return f
}

func readFile(t *testing.T, device disk.Disk, name string) (disk.File, []byte) {
	file, err := device.OpenFile(name)
	require.NoError(t, err)
	size, err := file.GetSize()
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	return file, content
}

// checkDamage requires that every read is right or reports corruption, and that
// the background verification finds whatever a read does. It reports whether they have.
func checkDamage(t *testing.T, f *fixture) (isDetected bool) {
	require.NoError(t, f.openStore(f.markers[0]))
	for position := range uint64(damagedRecordCount) {
		f.fault = nil
		if value := f.store.Get(makeDedupKey(position), true); !bytes.Equal(value, makeReceipt(position)) {
			require.ErrorIs(t, f.fault, disk.ErrCorrupt, "position %d has a wrong value and no fault", position)
			isDetected = true
		}
	}
	visitedCount := uint64(0)
	err := f.store.Scan(nil, keySpaceEnd, true, func(key, value []byte) bool {
		require.True(t, bytes.Equal(makeDedupKey(visitedCount), key) && bytes.Equal(makeReceipt(visitedCount), value), "the scan has skipped or changed a record")
		visitedCount++
		return true
	})
	if isDetected {
		require.ErrorIs(t, err, disk.ErrCorrupt)
	} else {
		require.NoError(t, err)
		require.EqualValues(t, damagedRecordCount, visitedCount)
	}
	f.fault = nil
	for hasEndedPass := false; !hasEndedPass; {
		hasEndedPass = f.directory.VerifyRuns(1)
	}
	require.Equal(t, isDetected, f.fault != nil, "verification: %v", f.fault)
	require.Zero(t, f.disk.openCount)
	return isDetected
}

func TestEveryFlippedByteIsDetectedOrUnused(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFiles(t)
	for _, name := range f.listFiles() {
		file, content := readFile(t, f.disk.Disk, name)
		detectedCount := 0
		for offset, original := range content {
			_, err := file.WriteAt([]byte{original ^ 1<<(offset%8)}, int64(offset))
			require.NoError(t, err)
			if checkDamage(t, f) {
				detectedCount++
			}
			_, err = file.WriteAt([]byte{original}, int64(offset))
			require.NoError(t, err)
		}
		// Only superseded directories are unused.
		require.Greater(t, detectedCount, len(content)*9/10)
	}
}

func TestAnotherValidFileUnderTheNameIsDetected(t *testing.T) {
	f, other := newFixtureWithFiles(t), newFixture(t, 1, GetSmallLimits())
	other.directory.EnableFiles()
	other.appendDedupRecords(800, 800+damagedRecordCount)
	other.writeDurableCheckpoint()
	name := f.listFiles()[0]
	file, _ := readFile(t, f.disk.Disk, name)
	_, content := readFile(t, other.disk.Disk, name)
	_, err := file.WriteAt(content, 0)
	require.NoError(t, err)
	require.True(t, checkDamage(t, f))
}

func TestMissingOrShortFileIsCorrupt(t *testing.T) {
	for _, keptBytes := range []int{-1, 0, 100} {
		f := newFixtureWithFiles(t)
		name := f.listFiles()[0]
		_, content := readFile(t, f.disk.Disk, name)
		require.NoError(t, f.disk.RemoveFile(name))
		if keptBytes >= 0 {
			file, _ := readFile(t, f.disk.Disk, name)
			_, err := file.WriteAt(content[:keptBytes], 0)
			require.NoError(t, err)
		}
		running := f.store
		require.ErrorIs(t, f.openStore(f.markers[0]), disk.ErrCorrupt)
		require.Nil(t, running.Get(makeDedupKey(damagedRecordCount/10), true))
		require.ErrorIs(t, f.fault, disk.ErrCorrupt)
	}
}

func TestFullDiskIsAFaultThatLosesNoRecord(t *testing.T) {
	f := newFixtureWithFiles(t)
	f.disk.SetFull(true)
	f.appendDedupRecords(damagedRecordCount, 3*damagedRecordCount)
	require.ErrorIs(t, f.fault, simdisk.ErrFull)
	_, err := f.store.BeginCheckpoint().WriteFiles()
	require.ErrorIs(t, err, simdisk.ErrFull)
	f.checkAll()

	f.disk.SetFull(false)
	f.restart(0)
	f.appendDedupRecords(damagedRecordCount, 3*damagedRecordCount)
	f.writeDurableCheckpoint()
	f.restart(0)
	f.checkAll()
	require.NoError(t, f.fault)
}
