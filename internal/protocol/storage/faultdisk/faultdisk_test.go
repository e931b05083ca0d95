package faultdisk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// openFiles returns one file as seen through a Disk with fault, and directly.
func openFiles(t *testing.T, fault Fault) (wrapped, direct disk.File) {
	path := filepath.Join(t.TempDir(), "fault")
	require.NoError(t, os.WriteFile(path, []byte(fault+"\n"), 0o600))
	realDisk, err := osdisk.Open(t.TempDir(), osdisk.Options{})
	require.NoError(t, err)
	faultyDisk := Wrap(realDisk, path, slog.New(slog.DiscardHandler))
	wrapped, err = faultyDisk.OpenFile("log")
	require.NoError(t, err)
	direct, err = realDisk.OpenFile("log")
	require.NoError(t, err)
	t.Cleanup(func() {
		faultyDisk.Close()
		require.NoError(t, errors.Join(wrapped.Close(), direct.Close(), realDisk.Close()))
	})
	return wrapped, direct
}

func TestVolatileWriteReachesTheFileOnlyWithASync(t *testing.T) {
	wrapped, direct := openFiles(t, FaultVolatile)
	_, err := wrapped.WriteAt([]byte("entry"), 0)
	require.NoError(t, err)
	for _, expectedSize := range []int64{0, 5} {
		size, err := direct.GetSize()
		require.NoError(t, err)
		require.Equal(t, expectedSize, size)
		require.NoError(t, wrapped.Sync())
	}
}

func TestFullDiskRefusesWrites(t *testing.T) {
	wrapped, _ := openFiles(t, FaultFull)
	_, err := wrapped.WriteAt([]byte("entry"), 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
}
