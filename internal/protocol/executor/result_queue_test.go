package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestResultsOfASteadyLoadAreProposedInBatches(t *testing.T) {
	for name, configure := range map[string]func(*config.Gateway){"single": nil, "bulk": enableBulk} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, configure)
			for range 500 {
				p.addIntents(1)
				c.RunFor(2 * time.Millisecond)
			}
			c.RunFor(150 * time.Millisecond)
			require.Equal(t, 500, p.countOutcomes(applied))
			require.LessOrEqual(t, p.resultBatchCount, 23, "one in 50 ms")
		})
	}
}

func TestIsolatedResultIsProposedWithoutTheInterval(t *testing.T) {
	c, p := newLedPartition(t, enableBulk)
	for range 3 {
		requirePromptPayout(c, p, 15*time.Millisecond)
		c.RunFor(60 * time.Millisecond)
	}
}
