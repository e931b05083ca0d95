//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/checker"
)

//ci:cpus 3
func TestFeedStaysGaplessUnderFaults(t *testing.T) {
	t.Parallel()
	registerSources()
	history, err := checker.Run(t.Context(), checker.Options{
		Seed: 1, Duration: 10 * time.Second, Rate: 200, FaultDuration: time.Second, RefusalTimeout: 30 * time.Second,
		Faults: []string{"kill", "pause", "wipe", "truncate", "kill-all", "deploy"}, ChecksFeed: true,
		Directory: t.TempDir(), Executable: executable, Output: t.Output(),
	})
	require.NoError(t, err)
	report := checker.Check(history)
	checker.PrintSummary(t.Output(), history, report)
	require.Empty(t, report.GetFailedChecks())
	require.Positive(t, history.Header.FeedRecordCount)
}
