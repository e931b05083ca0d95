package daemon

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

const retainedFileName = "retained-00000000-0000000000000001-0000000000000002-0000000000000003"

func TestFullDiskLosesOnlyItsRetainedLogs(t *testing.T) {
	directory := t.TempDir()
	device, err := osdisk.Open(directory, osdisk.Options{})
	require.NoError(t, err)
	defer device.Close()
	for _, name := range []string{"FORMAT", retainedFileName} {
		file, err := device.OpenFile(name)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	waiter := spaceWaiter{directory: directory, disk: device, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, waiter.waitForSpace(ctx, syscall.ENOSPC))
	names, err := device.ListFiles()
	require.NoError(t, err)
	require.Equal(t, []string{"FORMAT"}, names)
}
