package sandbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/execution"
)

func TestPreparedInputChangesOnlyTheFuel(t *testing.T) {
	module := loadModule(t, sharedLoader, buildClaims)
	in := module.newInstance(t)
	defer in.Close()
	// A pool has 16 lines, and 999 lines with these modifiers exceed the input area.
	for _, lineCount := range []int{1, 16, 17, 700, 999} {
		var hosts [2]*memoryHost
		var outcomes [2]execution.Outcome
		for index := range hosts {
			invocation := newClaim(t, module, lineCount, "99213-25-59-76-77-LT-RT-TC-GT")
			invocation.AllowsPreparedInput = index == 1
			hosts[index] = setUpClaims(t, module)
			hosts[index].isReadOnly = false
			run, err := in.Run(invocation, hosts[index])
			require.NoError(t, err)
			require.Nil(t, run.Outcome.Rejection)
			require.True(t, in.Reset())
			outcomes[index] = run.Outcome
		}
		require.Equal(t, outcomes[0], outcomes[1])
		require.Equal(t, hosts[0].rows, hosts[1].rows)
	}
	require.True(t, in.EqualsImage())
}

func TestPreparedInputKeepsEveryFailure(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	for _, scenario := range scenarios {
		invocation := module.newInvocation(t, scenario.handler, formatRequest(scenario.count))
		expected, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		invocation.AllowsPreparedInput = true
		actual, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		expected.ConsumedFuel = actual.ConsumedFuel
		require.Equal(t, expected, actual, scenario.handler)
	}
}

func TestPreparedInputCountsTowardTheFuelLimit(t *testing.T) {
	module := loadModule(t, sharedLoader, buildClaims)
	invocation, host := newClaim(t, module, 5, "99213"), setUpClaims(t, module)
	invokeWithLimit := func(fuelLimit uint64) execution.Outcome {
		invocation.FuelLimit = fuelLimit
		outcome, err := module.Invoke(invocation, host)
		require.NoError(t, err)
		return outcome
	}
	unprepared := invokeWithLimit(0)
	invocation.AllowsPreparedInput = true
	prepared := invokeWithLimit(0)
	require.Less(t, prepared.ConsumedFuel, unprepared.ConsumedFuel)
	require.Equal(t, prepared, invokeWithLimit(prepared.ConsumedFuel+1))
	for fuelLimit := uint64(1); fuelLimit < 5000; fuelLimit += 97 {
		outcome := invokeWithLimit(fuelLimit)
		require.Equal(t, execution.RejectionFuelExhausted, outcome.Rejection.GetCode())
		require.Equal(t, fuelLimit, outcome.ConsumedFuel)
	}
}
