package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
)

func TestBaselineCountsOnlyWithinItsBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "n1.json.clock")
	require.Zero(t, readBaseline(path, "first"))
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, baselineFormat, "first", 42), 0o600))
	require.Equal(t, int64(42), readBaseline(path, "first"))
	require.Zero(t, readBaseline(path, "second"))
}

func BenchmarkReadTrustedClock(b *testing.B) {
	guard := clockguard.New(clockguard.Config{
		GetUnixNanos: systemloop.New().GetUnixNanos, GetUptime: readUptime, Logger: slog.New(slog.DiscardHandler),
	})
	for b.Loop() {
		guard.ReadTrustedClock()
	}
}
