//go:build long

package sandbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// Load on the machine only lengthens the run, so it cannot hide the expected failure.
func TestDefaultFuelEndsALoopOfCacheMissesWithinASecond(t *testing.T) {
	module := loadModule(t, sharedLoader, buildOnce("testdata/cachemiss", sandbox.Limits{}))
	invocation, startTime := module.newInvocation(t, "follow_indexes", `{"id": "s1"}`), time.Now()
	outcome, err := module.Invoke(invocation, newMemoryHost())
	duration := time.Since(startTime)
	require.NoError(t, err)
	require.Equal(t, execution.RejectionFuelExhausted, outcome.Rejection.GetCode())
	knownbug.ExpectFailure(t, "K29", func() error {
		if duration > time.Second {
			return fmt.Errorf("the run took %v, expected at most 1s", duration)
		}
		return nil
	})
}
