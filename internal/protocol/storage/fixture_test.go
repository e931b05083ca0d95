package storage

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// testingT is the common part of testing.T and rapid.T.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// fixture runs a Store on simulated loops, over a simulated or a real disk.
type fixture struct {
	t         testingT
	scheduler *simloop.Scheduler
	limits    Limits
	disk      disk.Disk
	// simulatedDisk is nil on a real disk, and directory is empty on a simulated one.
	simulatedDisk *simdisk.Disk
	directory     string
	// markerRegion is nil unless the test uses a restart marker.
	markerRegion []byte
	entryMemory  *EntryMemory

	process *simloop.Process
	store   *Store
	faults  chan error
}

type fixtureFactory func(t testingT, seed uint64) *fixture

func newSimulatedFixture(t testingT, seed uint64) *fixture {
	f := &fixture{t: t, scheduler: simloop.NewScheduler(seed), limits: GetSmallLimits()}
	f.simulatedDisk = simdisk.New(f.scheduler)
	f.disk = f.simulatedDisk
	return f
}

func newRealFixture(t testingT, seed uint64) *fixture {
	directory, err := os.MkdirTemp("", "storage")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return newFixtureInDirectory(t, seed, directory)
}

func newFixtureInDirectory(t testingT, seed uint64, directory string) *fixture {
	realDisk, err := osdisk.Open(directory, osdisk.Options{BlockCacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	require.NoError(t, err)
	f := &fixture{t: t, scheduler: simloop.NewScheduler(seed), limits: GetSmallLimits(), disk: realDisk, directory: directory}
	t.Cleanup(func() {
		if f.store != nil {
			_ = f.store.Close()
		}
		require.NoError(t, realDisk.Close())
	})
	return f
}

func runOnBothDisks(t *testing.T, test func(t *testing.T, newFixture fixtureFactory)) {
	t.Run("simulated", func(t *testing.T) { test(t, newSimulatedFixture) })
	t.Run("real", func(t *testing.T) { test(t, newRealFixture) })
}

func (f *fixture) tryOpen() (err error) {
	faults := make(chan error, 2)
	f.process, f.faults = f.scheduler.NewProcess(), faults
	options := Options{Disk: f.disk, Runtime: f.process, Limits: f.limits, OnFault: func(err error) { faults <- err }}
	options.EntryMemory = f.entryMemory
	if f.markerRegion != nil {
		options.RestartMarker = restartmarker.Open(f.markerRegion, "test")
	}
	f.store, err = Open(options)
	return err
}

func (f *fixture) openStore() { require.NoError(f.t, f.tryOpen()) }

func (f *fixture) openGroup(id group.ID) (*Log, *State) {
	return f.store.OpenGroup(id, f.process.NewLoop("raft"), f.process.NewLoop("apply"))
}

func (f *fixture) closeStore() {
	f.process.Kill()
	require.NoError(f.t, f.store.Close())
}

// killProcess loses the queued log frames and the engine's memtable.
func (f *fixture) killProcess() {
	f.process.Kill()
	f.store.gate.close()
	require.NoError(f.t, f.store.engine.Close())
}

func (f *fixture) losePower() {
	f.killProcess()
	if f.simulatedDisk != nil {
		f.simulatedDisk.LosePower()
	}
}

// waitForCallback runs start, and then the loops until start's argument is called.
func (f *fixture) waitForCallback(start func(done func())) {
	isDone := false
	start(func() { isDone = true })
	require.True(f.t, f.scheduler.RunUntil(time.Minute, func() bool { return isDone }), "no callback; fault: %v", f.store.Err())
}

// appendEntries appends count entries of term 1, each with its own sync.
func (f *fixture) appendEntries(log *Log, count, dataBytes int) {
	for range count {
		entry := newEntry(log.GetLastPosition().Index+1, 1, dataBytes)
		f.waitForCallback(func(done func()) { log.Append(Update{Entries: []*raftpb.Entry{entry}}, done) })
	}
}

func newEntry(index, term uint64, dataBytes int) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(index % 3).Enum()}
	if dataBytes > 0 {
		entry.Data = bytes.Repeat([]byte{byte(index + 31*term)}, dataBytes)
	}
	return entry
}

// scanRows returns at most limit rows as "key=value".
func scanRows(store kv.Store, start, end []byte, limit int) []string {
	var rows []string
	store.Scan(start, end, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return len(rows) < limit
	})
	return rows
}

func scanAllRows(store kv.Store) []string {
	return scanRows(store, nil, bytes.Repeat([]byte{0xFF}, 8), 1<<30)
}

// copyState writes a snapshot of source into a new Install of target.
func copyState(t require.TestingT, source *Snapshot, target *State, chunkBytes int) *Install {
	defer source.Close()
	install := target.BeginInstall()
	for !install.IsComplete() {
		chunk, _, err := source.ReadChunk(chunkBytes)
		require.NoError(t, err)
		require.NoError(t, install.WriteChunk(chunk))
	}
	return install
}
