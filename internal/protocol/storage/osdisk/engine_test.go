package osdisk

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// Pebble itself retries a failed flush for ever. The file size limit stands in for a full disk.
func TestFailedFlushIsFaultButNotCorruption(t *testing.T) {
	const fileLimitBytes = 1 << 20
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer device.Close()
	faults := make(chan error, 1)
	engine, err := device.OpenEngine(true, func(err error) { faults <- err })
	require.NoError(t, err)

	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileLimitBytes, Max: original.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)) }()

	value := make([]byte, 4*fileLimitBytes)
	_, _ = rand.Read(value)
	batch := engine.NewBatch(0)
	batch.Set([]byte("key"), value)
	_ = batch.Commit() // A large batch may start the flush by itself.
	require.ErrorIs(t, engine.Flush(), unix.EFBIG)
	require.NotErrorIs(t, <-faults, disk.ErrCorrupt)
	require.ErrorIs(t, engine.NewBatch(0).Commit(), unix.EFBIG)
	require.NoError(t, engine.Close())
}

func TestAbandonedEngineDoesNotAffectItsSuccessor(t *testing.T) {
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer device.Close()
	opened, err := device.OpenEngine(true, func(error) {})
	require.NoError(t, err)
	abandoned := opened.(*engine)
	require.NoError(t, abandoned.db.Set([]byte("key"), []byte("value"), pebble.NoSync))
	abandoned.faults.reportFault(errors.New("checksum mismatch"))
	require.ErrorIs(t, abandoned.faults.runToCompletion(func() error { select {} }), disk.ErrCorrupt)

	require.NoError(t, device.Quarantine())
	successor, err := device.OpenEngine(true, func(error) {})
	require.NoError(t, err)
	_, err = abandoned.db.AsyncFlush()
	require.NoError(t, err)
	require.Never(t, func() bool {
		tables, _ := filepath.Glob(filepath.Join(device.getPath(engineName), "*.sst"))
		return len(tables) > 0
	}, 300*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, successor.Close())
}
