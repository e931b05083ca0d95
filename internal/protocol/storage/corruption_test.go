package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// contents is everything that a group can read.
type contents struct {
	last, applied Position
	lastEntryData []byte
	rows          []string
}

func readContents(t *testing.T, f *fixture) contents {
	log, state := f.openGroup(0)
	first, _ := log.FirstIndex()
	entries, err := log.Entries(first, log.GetLastPosition().Index+1, math.MaxUint64)
	require.NoError(t, err)
	read := contents{log.GetLastPosition(), state.GetApplied(), entries[len(entries)-1].Data, scanAllRows(state)}
	require.NoError(t, state.Err())
	return read
}

// populateStore leaves a closed store with recycled segments and tables.
func populateStore(t *testing.T, f *fixture) contents {
	f.limits.FlushInterval = time.Hour
	f.openStore()
	log, state := f.openGroup(0)
	state.Set([]byte("Lbody"), bytes.Repeat([]byte("body"), 1000))
	setRows(state, 100, Position{})
	f.commitEntries(log, state, 100)
	f.closeStore()
	f.openStore()
	expected := readContents(t, f)
	f.closeStore()
	return expected
}

// requireDetectedOrHarmless accepts damage that changes nothing that can be read.
func requireDetectedOrHarmless(t *testing.T, f *fixture, expected contents) (isDetected bool) {
	err := f.tryOpen()
	if err == nil {
		actual := readContents(t, f)
		// A damaged end of Pebble's manifest returns the state to an earlier flush, which the log still covers.
		require.LessOrEqual(t, actual.applied.Index, expected.applied.Index)
		actual.applied = expected.applied
		require.Equal(t, expected, actual)
		return false
	}
	require.ErrorIs(t, err, ErrCorrupt)
	require.Empty(t, f.faults)
	require.NoError(t, f.disk.Quarantine())
	f.openStore()
	require.Empty(t, f.store.GetGroups())
	return true
}

func TestSimulatedDamageIsDetected(t *testing.T) {
	f := newSimulatedFixture(t, 1)
	expected := populateStore(t, f)
	detectedCount := 0
	for attempt := range 500 {
		damaged := f.simulatedDisk.Clone()
		if f.disk = damaged; attempt%4 == 0 {
			damaged.TruncateFile()
		} else {
			damaged.FlipBit()
		}
		if requireDetectedOrHarmless(t, f, expected) {
			detectedCount++
		}
		f.process.Kill()
	}
	require.Greater(t, detectedCount, 250)
}

func TestDamageToEachRealFileIsDetected(t *testing.T) {
	original := newRealFixture(t, 1)
	expected := populateStore(t, original)
	random := rand.New(rand.NewPCG(1, 2))
	damageFunctions := map[string]func(path string, data []byte) error{
		"remove":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncate": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
		"flip": func(path string, data []byte) error {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			return os.WriteFile(path, data, 0o600)
		},
	}
	files := os.DirFS(original.directory)
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for _, damage := range []string{"remove", "truncate", "flip", "flip"} {
			t.Run(name+"/"+damage, func(t *testing.T) {
				directory := t.TempDir()
				require.NoError(t, os.CopyFS(directory, files))
				data, err := fs.ReadFile(files, name)
				require.NoError(t, err)
				if len(data) > 0 || damage == "remove" {
					require.NoError(t, damageFunctions[damage](filepath.Join(directory, name), data))
				}
				isDetected := requireDetectedOrHarmless(t, newFixtureInDirectory(t, 1, directory), expected)
				if extension := filepath.Ext(name); extension == ".sst" || extension == ".wal" && damage == "truncate" {
					require.True(t, isDetected)
				}
			})
		}
		return nil
	}))
}

func flipBitInFile(t *testing.T, device disk.Disk, name string, offset int64) {
	file, err := device.OpenFile(name)
	require.NoError(t, err)
	var data [1]byte
	_, readErr := file.ReadAt(data[:], offset)
	data[0] ^= 1
	_, writeErr := file.WriteAt(data[:], offset)
	require.NoError(t, errors.Join(readErr, writeErr, file.Close()))
}

const firstSegmentName = "0000000000000001.wal"

func TestDamagedLastEntryIsCorruptOnceTailIsConfirmed(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 3 * maintenanceInterval} {
		f, log, _ := openSimulatedGroup(t)
		f.appendEntries(log, 2, 100)
		f.scheduler.RunFor(idleTime)
		f.killProcess()
		flipBitInFile(t, f.disk, firstSegmentName, int64(log.slots[1].position)+50)
		if idleTime > 0 {
			require.ErrorIs(t, f.tryOpen(), ErrCorrupt)
			continue
		}
		f.openStore()
		log, _ = f.openGroup(0)
		require.Equal(t, Position{1, 1}, log.GetLastPosition())
	}
}

func TestDamageAfterOpenIsFault(t *testing.T) {
	f, log, state := openSimulatedGroup(t)
	f.commitEntries(log, state, 30)
	flipBitInFile(t, f.disk, firstSegmentName, int64(log.slots[0].position)+50)
	_, err := log.Entries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, <-f.faults, ErrCorrupt)
}

func TestTableDamageAfterOpenIsFault(t *testing.T) {
	f := newRealFixture(t, 1)
	f.openStore()
	_, state := f.openGroup(0)
	setRows(state, 100, Position{1, 1})
	f.waitForCallback(state.Flush)
	state.rows.EvictRows()
	tables, err := filepath.Glob(filepath.Join(f.directory, "store", "state", "*.sst"))
	require.NoError(t, err)
	flipBitInFile(t, f.disk, filepath.Join("state", filepath.Base(tables[0])), 20)
	require.Nil(t, state.Get([]byte("row000000")))
	require.ErrorIs(t, state.Err(), ErrCorrupt)

	f.closeStore()
	require.NoError(t, f.disk.Quarantine())
	f.openStore()
	require.Empty(t, f.store.GetGroups())
}

func TestLaterFormatIsRefusedButNotCorrupt(t *testing.T) {
	f, _, _ := openSimulatedGroup(t)
	f.closeStore()
	file, err := f.disk.OpenFile(formatFileName)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(encodeFormat(latestFormat+1)), 0)
	require.NoError(t, err)
	err = f.tryOpen()
	require.ErrorContains(t, err, "format version 4")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestDataDirectoryIsLocked(t *testing.T) {
	_, err := osdisk.Open(newRealFixture(t, 1).directory, osdisk.Options{})
	require.ErrorIs(t, err, disk.ErrLocked)
}
