package sandbox_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

const sourcePath = "github.com/nivara-health/quorate/internal/process/sandbox/testdata/nondeterministic/main.go"

// scenarios covers every command of the nondeterministic module. The expected
// text is the output or, if there is a code, the rejection's message; "*" accepts any.
var scenarios = []struct {
	handler      string
	count        int
	code         string
	expectedText string
}{
	{"use_globals", 1, "", "1 1 1"},
	{"iterate_map", 0, "", "*"},
	{"read_time", 0, "", fmt.Sprint(int64(testUnixNanos), int64(testUnixNanos), 60)},
	{"read_random", 0, "", "*"},
	{"run_goroutines", 0, "", "*"},
	{"compute_nan", 0, "", "7ff8000000000001 7ff8000000000001 7fc00000 1 0"},
	{"collect_garbage", 8, "", "*"},
	{"count_collections", 0, "", "0"},
	{"recurse", 1800, "", "1800"},
	{"repeat_output", 300_000, "", strings.Repeat("x", 300_000)},
	{"open_file", 0, "", "open input.txt: Bad file number\nopen output.txt: Bad file number"},
	{"open_socket", 0, "", "Not implemented on wasip1\nBad file number"},
	{"loop_forever", 0, execution.RejectionFuelExhausted, "module exceeded its fuel limit"},
	{"exhaust_memory", 0, execution.RejectionMemoryExhausted, "module exceeded its memory limit"},
	{"exhaust_stack", 0, execution.RejectionMemoryExhausted, "module exceeded the call depth limit of 1900"},
	{"panic", 3, execution.RejectionPanic, "runtime error: index out of range [3] with length 0 (at " + sourcePath + ":70, " + sourcePath + ":85)"},
	{"panic_in_goroutine", 0, execution.RejectionPanic, "panic: raised in a goroutine (at " + sourcePath + ":232)"},
	{"deadlock", 0, execution.RejectionPanic, "fatal error: all goroutines are asleep - deadlock!"},
	{"exit", 7, execution.RejectionPanic, "module exited with status 7"},
	{"write_out_of_bounds", 0, execution.RejectionPanic, "module trapped"},
	{"repeat_output", 1 << 20, execution.RejectionHandlerError, "result has 1048580 bytes, above the limit of 1048576"},
	{"use_globals", 2, "", "1 1 1"},
}

func TestHandlersHaveExpectedOutcomes(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	for _, scenario := range scenarios {
		t.Run(scenario.handler, func(t *testing.T) {
			invocation := module.newInvocation(t, scenario.handler, formatRequest(scenario.count))
			if scenario.code == "" {
				if output := module.invokeForOutput(t, invocation, newMemoryHost()); scenario.expectedText != "*" {
					require.Equal(t, scenario.expectedText, output)
				}
				return
			}
			outcome, err := module.Invoke(invocation, newMemoryHost())
			require.NoError(t, err)
			require.Equal(t, scenario.code, outcome.Rejection.GetCode(), outcome.Rejection.GetMessage())
			require.Equal(t, scenario.expectedText, outcome.Rejection.GetMessage())
		})
	}
}

// A fresh instance stands for a restarted replica, and the interpreter for another CPU.
func TestReusedInstancesMatchFreshOnes(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	reusedInstances := map[string]sandbox.Instance{}
	for name, options := range map[string]sandbox.Options{
		"card reset":  {},
		"full reset":  sandbox.Options{}.WithFullReset(),
		"interpreter": sandbox.Options{}.WithInterpreter(),
	} {
		reusedInstances[name] = loadModule(t, newLoader(t, options), buildNondeterministic).newInstance(t)
		defer reusedInstances[name].Close()
	}
	for index, scenario := range scenarios {
		invocation := module.newInvocation(t, scenario.handler, formatRequest(scenario.count))
		invocation.Seed[0] = byte(index)
		fresh := module.newInstance(t)
		expected, err := fresh.Run(invocation, newMemoryHost())
		require.NoError(t, err)
		for name, reused := range reusedInstances {
			description := scenario.handler + " with " + name
			actual, err := reused.Run(invocation, newMemoryHost())
			require.NoError(t, err, description)
			require.Equal(t, expected, actual, description)
			require.True(t, bytes.Equal(fresh.GetMemory(), reused.GetMemory()), description)
			require.True(t, reused.Reset(), description)
			require.True(t, reused.EqualsImage(), description)
		}
		fresh.Close()
	}
}

func TestRandomnessDependsOnSeed(t *testing.T) {
	module := loadModule(t, sharedLoader, buildNondeterministic)
	invokeWithSeed := func(handler string, seed byte) string {
		invocation := module.newInvocation(t, handler, formatRequest(0))
		invocation.Seed[31] = seed
		return module.invokeForOutput(t, invocation, newMemoryHost())
	}
	first, second := strings.Fields(invokeWithSeed("read_random", 1)), strings.Fields(invokeWithSeed("read_random", 2))
	for index, source := range []string{"math/rand", "math/rand/v2", "crypto/rand"} {
		require.NotEqual(t, first[index], second[index], source)
	}
	require.Equal(t, first, strings.Fields(invokeWithSeed("read_random", 1)))
	require.NotEqual(t, invokeWithSeed("iterate_map", 1), invokeWithSeed("iterate_map", 2))
}
