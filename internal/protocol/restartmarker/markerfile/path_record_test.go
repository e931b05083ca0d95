package markerfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/restartmarker/markerfile"
)

func TestChangeOfDirectoryLeavesNoStaleMarker(t *testing.T) {
	recordPath := filepath.Join(t.TempDir(), "record")
	firstPath, secondPath := markerfile.GetPath(t.TempDir(), "c", 1), markerfile.GetPath(t.TempDir(), "c", 1)
	require.NoError(t, os.WriteFile(firstPath, nil, 0o600))
	for range 2 {
		require.NoError(t, markerfile.RecordPath(recordPath, firstPath))
		require.FileExists(t, firstPath)
	}

	require.NoError(t, markerfile.RecordPath(recordPath, secondPath))
	require.NoFileExists(t, firstPath)

	require.NoError(t, os.WriteFile(firstPath, nil, 0o600)) // As if the second process could not reach it.
	require.NoError(t, markerfile.RecordPath(recordPath, firstPath))
	require.NoFileExists(t, firstPath)
}
