package osdisk

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

func TestAbandonedEngineStillClosesAfterItsBackgroundWork(t *testing.T) {
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer device.Close()
	opened, err := device.OpenEngine(true, func(error) {})
	require.NoError(t, err)
	e := opened.(*engine)
	e.faults.reportFault(errors.New("checksum mismatch"))
	e.faults.isAbandoned.Store(true)
	require.NoError(t, e.db.Set([]byte("key"), []byte("value"), pebble.NoSync))
	_, err = e.db.AsyncFlush()
	require.NoError(t, err)
	select {
	case err := <-startOperation(e.db.Close):
		require.ErrorIs(t, err, errAbandoned)
	case <-time.After(time.Minute):
		t.Fatal("the engine has not closed")
	}
}

func TestFailedDirectorySyncIsFaultButNoPanic(t *testing.T) {
	directory := t.TempDir()
	faults := &faultReporter{logger: slog.New(slog.DiscardHandler), onFault: func(error) {}, failed: make(chan struct{})}
	fileSystem := engineFileSystem{faults: faults, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && operation.Path == directory {
			return unix.EIO
		}
		return nil
	}))}
	marker, _, err := atomicfs.LocateMarker(fileSystem, directory, "manifest")
	require.NoError(t, err)
	select {
	case err := <-startOperation(func() error { return marker.Move("MANIFEST-000001") }):
		t.Fatalf("Move ended with %v, expected a fault", err)
	case <-faults.failed:
	}
	require.ErrorIs(t, faults.fault, unix.EIO)
	require.NotErrorIs(t, faults.fault, disk.ErrCorrupt)
}
