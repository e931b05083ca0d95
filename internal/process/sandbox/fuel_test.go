package sandbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
)

func TestInvocationLowersButNeverRaisesTheFuelLimit(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	invocation := module.newInvocation(t, "loop_forever", formatRequest(0))
	moduleFuel := testLimits.FuelLimit
	for fuelLimit, expectedFuel := range map[uint64]uint64{0: moduleFuel, 500_000: 500_000, 2 * moduleFuel: moduleFuel} {
		invocation.FuelLimit = fuelLimit
		outcome, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		require.Equal(t, execution.RejectionFuelExhausted, outcome.Rejection.GetCode())
		require.Equal(t, expectedFuel, outcome.ConsumedFuel)
	}
}

// The core takes a speculated run in place of a throttled one, and replicas reuse instances differently.
func TestConsumedFuelDependsOnNeitherTheInstanceNorAnUnreachedLimit(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	for _, scenario := range scenarios {
		invocation := module.newInvocation(t, scenario.handler, formatRequest(scenario.count))
		expected, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		invocation.FuelLimit = expected.ConsumedFuel + 1
		actual, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		require.Equal(t, expected, actual, scenario.handler)
	}
}
