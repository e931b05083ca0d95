package osdisk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/knownbug"
)

func isSearchingForBitFlip() bool {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A Builder returns no error.
	return strings.Contains(stacks.String(), "bitflip.CheckSliceForBitFlip")
}

// After a mismatch, Pebble computes the block's checksum 327,680 times: 320 GiB of input for this block.
func TestKnownBugEngineIsAbandonedWhileACompactionDiagnosesALargeBlock(t *testing.T) {
	const valueBytes = 1 << 20
	device, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer device.Close()
	opened, err := device.OpenEngine(true, func(error) {})
	require.NoError(t, err)
	e := opened.(*engine)
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	for range 2 {
		require.NoError(t, e.db.Set([]byte("key"), value, pebble.NoSync))
		require.NoError(t, e.Flush())
	}
	tables, err := filepath.Glob(filepath.Join(device.getPath(engineName), "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[valueBytes/2] ^= 1
	table, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = table.Write(content)
	require.NoError(t, errors.Join(err, table.Close()))

	startOperation(func() error { return e.db.Compact(context.Background(), []byte("a"), []byte("z"), false) })
	require.Eventually(t, isSearchingForBitFlip, time.Minute, 10*time.Millisecond)
	e.faults.reportFault(errors.New("checksum mismatch in another read"))
	knownbug.ExpectFailure(t, "K28", func() error {
		if err := e.Close(); e.faults.isAbandoned.Load() {
			return fmt.Errorf("the engine did not close within %s: %w", closeTimeout, err)
		}
		return nil
	})
}
