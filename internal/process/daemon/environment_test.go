package daemon

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvironmentIsCompletedOnceAndKeepsConfiguredValues(t *testing.T) {
	for _, test := range []struct {
		current, expected string
		processorCount    int
	}{
		{"A=1", "A=1 MALLOC_ARENA_MAX=1", minMonitorProcessors - 1},
		{"A=1", "A=1 MALLOC_ARENA_MAX=1 GODEBUG=" + monitorSetting, minMonitorProcessors},
		{"GODEBUG=gctrace=1", "GODEBUG=gctrace=1," + monitorSetting + " MALLOC_ARENA_MAX=1", 8},
		{"MALLOC_ARENA_MAX=4 GODEBUG=schedtrace=0", "MALLOC_ARENA_MAX=4 GODEBUG=schedtrace=0", 8},
	} {
		completed := completeEnvironment(strings.Fields(test.current), test.processorCount)
		require.Equal(t, strings.Fields(test.expected), completed)
		require.Equal(t, completed, completeEnvironment(completed, test.processorCount))
	}
}
