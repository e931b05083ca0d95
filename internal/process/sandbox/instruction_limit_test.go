package sandbox_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/testmodules/echo"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

var buildCacheMiss = buildOnce("testdata/cachemiss", sandbox.Limits{})

// runCacheMissLoop lowers the fuel limit, so that a run without an instruction limit is short too.
func runCacheMissLoop(t testing.TB, module testModule, limitsInstructions bool) execution.Outcome {
	invocation := module.newInvocation(t, "follow_indexes", `{"id": "s1"}`)
	invocation.FuelLimit, invocation.LimitsInstructions = sandbox.DefaultInstructionLimit*3/2, limitsInstructions
	outcome, err := module.Invoke(invocation, newMemoryHost())
	require.NoError(t, err)
	require.Equal(t, execution.RejectionFuelExhausted, outcome.Rejection.GetCode())
	require.GreaterOrEqual(t, outcome.ConsumedFuel, invocation.FuelLimit)
	return outcome
}

func TestInstructionLimitEndsALoopAndChargesItsWholeFuel(t *testing.T) {
	outcome := runCacheMissLoop(t, loadModule(t, sharedLoader, buildCacheMiss), true)
	require.InEpsilon(t, sandbox.DefaultInstructionLimit, outcome.ExcessInstructionCount, 0.02)
	require.Contains(t, outcome.Rejection.Message, "//quorate:instruction-limit")
}

func TestInstructionLimitNeedsBothItsSectionAndItsProtocol(t *testing.T) {
	withoutSection := loadModule(t, sharedLoader, func() (*wire.Artifact, error) {
		artifact, err := buildCacheMiss()
		require.NoError(t, err)
		artifact = artifact.CloneVT()
		artifact.Wasm = artifact.Wasm[:len(artifact.Wasm)-len(sandbox.AppendInstructionLimit(nil, 0))]
		return artifact, nil
	})
	expected := runCacheMissLoop(t, withoutSection, true)
	require.Equal(t, "module exceeded its fuel limit", expected.Rejection.Message)
	require.Equal(t, expected, runCacheMissLoop(t, loadModule(t, sharedLoader, buildCacheMiss), false))
	knownbug.ExpectFailure(t, "old_module_loop_blocks_partition", func() error {
		if !strings.Contains(expected.Rejection.Message, "//quorate:instruction-limit") {
			return fmt.Errorf("the loop ran until its fuel limit, and used %d units", expected.ConsumedFuel)
		}
		return nil
	})
}

func TestLargestFeeScheduleFitsTheDefaultInstructionLimit(t *testing.T) {
	module, host := loadModule(t, sharedLoader, buildClaims), newMemoryHost()
	for _, date := range []string{"", `,"effective_date":"2027-01-01"`, `,"effective_date":"2027-02-01"`, `,"effective_date":"2027-03-01"`} {
		var fees strings.Builder
		for code := 0; fees.Len() < 1<<20; code++ {
			fmt.Fprintf(&fees, `,{"procedure_code":"%05d","fee_cents":1}`, code)
		}
		invocation := module.newInvocation(t, "set_fees", `{"fees":[`+fees.String()[1:]+`]`+date+`}`)
		invocation.ReferenceAccess, invocation.LimitsCacheMisses = execution.ReferenceAccessFull, true
		outcome, err := module.Invoke(invocation, host)
		require.NoError(t, err)
		require.Nil(t, outcome.Rejection)
		require.Zero(t, outcome.ExcessInstructionCount)
		require.Less(t, outcome.CacheMissCount, sandbox.DefaultInstructionLimit/1000)
	}
}

func runLoopOverLargeInput(t testing.TB, module testModule) execution.Outcome {
	invocation := module.newInvocation(t, "follow_indexes", `{"id": "s1", "padding": "`+strings.Repeat("x", 500_000)+`"}`)
	invocation.FuelLimit, invocation.LimitsCacheMisses = sandbox.DefaultInstructionLimit*3, true
	outcome, err := module.Invoke(invocation, newMemoryHost())
	require.NoError(t, err)
	require.Equal(t, execution.RejectionFuelExhausted, outcome.Rejection.GetCode())
	return outcome
}

func TestInstructionLimitEndsALoopOverALargeInput(t *testing.T) {
	module := loadModule(t, sharedLoader, buildCacheMiss)
	outcome := runLoopOverLargeInput(t, module)
	require.Contains(t, outcome.Rejection.Message, "4000000 cache misses")
	require.GreaterOrEqual(t, outcome.ConsumedFuel, sandbox.DefaultInstructionLimit*3)
}

func TestSequentialScanOfWideRecordsHasNoCacheMisses(t *testing.T) {
	module := loadModule(t, sharedLoader, buildCacheMiss)
	invocation := module.newInvocation(t, "search_records", `{"id": "s1"}`)
	invocation.FuelLimit, invocation.LimitsCacheMisses = 20_000_000, true
	outcome, err := module.Invoke(invocation, newMemoryHost())
	require.NoError(t, err)
	require.GreaterOrEqual(t, outcome.ConsumedFuel, invocation.FuelLimit)
	require.Zero(t, outcome.CacheMissCount)
}

// The first run leaves marks in the instance that the others use.
func TestCacheMissCountDoesNotDependOnEarlierRuns(t *testing.T) {
	module := loadModule(t, sharedLoader, buildCacheMiss)
	countMisses := func(fuelLimit uint64, limitsCacheMisses bool) uint64 {
		invocation := module.newInvocation(t, "follow_indexes", `{"id": "s1"}`)
		invocation.FuelLimit, invocation.LimitsCacheMisses = fuelLimit, limitsCacheMisses
		outcome, err := module.Invoke(invocation, newMemoryHost())
		require.NoError(t, err)
		return outcome.CacheMissCount
	}
	expected := countMisses(3_500_000, true)
	require.Positive(t, expected)
	require.Zero(t, countMisses(10_000_000, false))
	require.Equal(t, expected, countMisses(3_500_000, true))
}

// busyCalleeHost answers each call as if the callee had used 30% of the default instruction limit.
type busyCalleeHost struct{ memoryHost }

func (*busyCalleeHost) Call(_, request []byte, _ uint64) (execution.Outcome, error) {
	const count = sandbox.DefaultInstructionLimit * 3 / 10
	return execution.Outcome{Result: request, ConsumedFuel: 2 * count, ExcessInstructionCount: count}, nil
}

func TestInstructionLimitIncludesCallees(t *testing.T) {
	module := loadModule(t, sharedLoader, buildCaller)
	for callCount, expectedCode := range map[int]string{3: "", 4: execution.RejectionFuelExhausted} {
		outcome, err := module.Invoke(module.newInvocation(t, "echo", fmt.Sprintf(`{"id":"1","call_count":%d}`, callCount)), &busyCalleeHost{})
		require.NoError(t, err)
		require.Equal(t, expectedCode, outcome.Rejection.GetCode())
	}
}

// missingCalleeHost answers each call as if the callee had used 30% of the default limit on cache misses.
type missingCalleeHost struct{ memoryHost }

func (*missingCalleeHost) Call(_, request []byte, _ uint64) (execution.Outcome, error) {
	return execution.Outcome{Result: request, CacheMissCount: 1_200_000}, nil
}

func TestCacheMissLimitIncludesCallees(t *testing.T) {
	module := loadModule(t, sharedLoader, buildCaller)
	for callCount, expectedCode := range map[int]string{3: "", 4: execution.RejectionFuelExhausted} {
		outcome, err := module.Invoke(module.newInvocation(t, "echo", fmt.Sprintf(`{"id":"1","call_count":%d}`, callCount)), &missingCalleeHost{})
		require.NoError(t, err)
		require.Equal(t, expectedCode, outcome.Rejection.GetCode())
	}
}

func TestInstructionLimitAppliesFromProtocol4(t *testing.T) {
	for protocolVersion, expectedCode := range map[uint32]string{version.Third: "", version.Fourth: execution.RejectionFuelExhausted} {
		p := newEchoPartition(t)
		p.protocolVersion = protocolVersion
		require.Equal(t, expectedCode, p.runCommand(p.encodeRequest(echo.Message{Fault: "loop", CallCount: 2})).Rejection.GetCode())
	}
}

func TestCacheMissLimitAppliesFromProtocol5(t *testing.T) {
	request := `{"id": "s1", "padding": "` + strings.Repeat("x", 30_000) + `"}`
	payload := loadModule(t, sharedLoader, buildCacheMiss).newInvocation(t, "follow_indexes", request).Request
	for protocolVersion, expectedLimit := range map[uint32]string{version.Fourth: "100000000 instructions", version.Fifth: "4000000 cache misses"} {
		p := newPartitionWithModules(t, buildCacheMiss)
		p.protocolVersion = protocolVersion
		command := &wire.Command{Id: coretest.MakeID(p.getUnixNanos(), 1), Module: "cachemiss", Handler: "follow_indexes", Home: "subject:s1", Payload: payload}
		result := p.applyItem(&corepb.Item{Operation: &corepb.Item_Command{Command: command}})
		require.Contains(t, result.Record.Rejection.GetMessage(), expectedLimit)
	}
}

// BenchmarkLoopOfCacheMisses times the slowest known loop over a small input. Its target is 1 s.
func BenchmarkLoopOfCacheMisses(b *testing.B) {
	module := loadModule(b, sharedLoader, buildCacheMiss)
	for b.Loop() {
		runCacheMissLoop(b, module, true)
	}
}

// BenchmarkLoopOverLargeInput times that loop until its cache misses end it. Its target is 2 s.
func BenchmarkLoopOverLargeInput(b *testing.B) {
	module := loadModule(b, sharedLoader, buildCacheMiss)
	for b.Loop() {
		runLoopOverLargeInput(b, module)
	}
}
