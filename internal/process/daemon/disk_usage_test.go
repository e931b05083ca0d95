package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainedLogsAreNotReportedAsData(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), make([]byte, 700), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, retainedFileName), make([]byte, 300), 0o600))
	readDiskUsage := newDiskUsageReader(directory, func() uint64 { return 300 })
	require.Eventually(t, func() bool {
		dataBytes, _ := readDiskUsage()
		return dataBytes == 700
	}, time.Minute, time.Millisecond)
}
