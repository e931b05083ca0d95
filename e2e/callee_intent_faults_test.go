//go:build long

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/checker"
)

func TestIntentsOfACalleeArePaidOnceUnderFaults(t *testing.T) {
	t.Parallel()
	registerSources()
	history, err := checker.Run(t.Context(), checker.Options{
		Executable: executable, Directory: t.TempDir(), Output: t.Output(),
		Faults: []string{"deploy", "kill", "partition", "kill-all", "gateway-drop", "gateway-errors"},
		Seed:   2, Rate: 100, Duration: 10 * time.Second, FaultDuration: time.Second, RefusalTimeout: 30 * time.Second,
	})
	require.NoError(t, err)
	for _, result := range checker.Check(history) {
		require.Empty(t, result.Messages, result.Name)
	}
	require.True(t, slices.ContainsFunc(history.Refunds, func(r *checker.RefundRecord) bool { return r.IsCommitted }))
	require.True(t, slices.ContainsFunc(history.Refunds, func(r *checker.RefundRecord) bool { return !r.IsCommitted }))
}
