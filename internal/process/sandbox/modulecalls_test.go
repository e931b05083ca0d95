package sandbox_test

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/testmodules/echo"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// The caller's fuel covers two runs of the callee that exhaust theirs, and not three.
var (
	buildCaller = buildOnce("../../testmodules/echo/caller", sandbox.Limits{FuelLimit: 250_000_000})
	buildCallee = buildOnce("../../testmodules/echo/callee", testLimits)
)

// echoPartition is a state machine with the modules of package echo in the sandbox.
type echoPartition struct {
	t               testing.TB
	machine         *core.Machine
	store           *kvtest.Store
	handler         *schema.Handler
	logIndex        uint64
	protocolVersion uint32
}

func newEchoPartition(t testing.TB) *echoPartition {
	p := newPartitionWithModules(t, buildCallee, buildCaller)
	p.handler = loadModule(t, sharedLoader, buildCaller).schema.GetHandler("echo")
	return p
}

func newPartitionWithModules(t testing.TB, builds ...func() (*wire.Artifact, error)) *echoPartition {
	p := &echoPartition{t: t, store: kvtest.NewStore(), protocolVersion: version.Second}
	config := core.Config{Placement: &placement.Table{RootPartitionCount: 1}, Store: p.store, Loader: sharedLoader}
	var err error
	p.machine, err = core.Open(config, 0)
	require.NoError(t, err)
	for _, build := range builds {
		artifact, err := build()
		require.NoError(t, err)
		codeHash := execution.ComputeCodeHash(artifact)
		stage := &wire.StageModule{CodeHash: codeHash[:], CompressedArtifact: execution.CompressArtifact(artifact)}
		activation := &wire.ActivateModule{CodeHash: codeHash[:]}
		p.applyItem(&corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}})
		p.applyItem(&corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
	}
	return p
}

// getUnixNanos advances by two minutes for each entry, which repays any debt of fuel.
func (p *echoPartition) getUnixNanos() int64 { return testUnixNanos + int64(p.logIndex)*120e9 }

func (p *echoPartition) applyItem(item *corepb.Item) state.Result {
	entry := &corepb.Entry{Version: p.protocolVersion, UnixNanos: p.getUnixNanos(), Items: []*corepb.Item{item}}
	p.logIndex++
	applied, err := p.machine.Apply(group.Entry{Index: p.logIndex, Data: wire.Marshal(entry)})
	require.NoError(p.t, err)
	require.Equal(p.t, wire.Code_CODE_OK, applied.Results[0].Code, applied.Results[0].Message)
	return applied.Results[0]
}

func (p *echoPartition) encodeRequest(message echo.Message) []byte {
	cents, err := json.Marshal(append([]int64{}, message.Cents...))
	require.NoError(p.t, err)
	payload, err := schema.EncodeJSON(p.handler.Request, fmt.Appendf(nil,
		`{"id":"1","text":%q,"cents":%s,"fault":%q,"call_count":%d}`, message.Text, cents, message.Fault, message.CallCount))
	require.NoError(p.t, err)
	return payload
}

func (p *echoPartition) runCommand(payload []byte) *corepb.DedupRecord {
	return p.applyItem(&corepb.Item{Operation: &corepb.Item_Command{Command: &wire.Command{
		Id: coretest.MakeID(p.getUnixNanos(), 1), Module: "caller", Handler: "echo", Home: "caller:1", Payload: payload,
	}}}).Record
}

// echoEnding is what a command returns, and whether the callee's write has lasted.
type echoEnding struct {
	Text, RejectionCode string
	Cents               []int64
	HasRow              bool
}

func runEchoInSandbox(t *testing.T, message echo.Message) (ending echoEnding) {
	p := newEchoPartition(t)
	record := p.runCommand(p.encodeRequest(message))
	text, err := schema.DecodeToJSON(p.handler.Result, record.Result)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &ending))
	p.store.Scan([]byte{kv.RowPrefix}, []byte{kv.RowPrefix + 1}, func(_, _ []byte) bool {
		ending.HasRow = true
		return false
	})
	ending.RejectionCode = record.Rejection.GetCode()
	return ending
}

func runEchoInSDKTest(t *testing.T, message echo.Message) echoEnding {
	caller, callee := sdktest.New(t, echo.Caller), sdktest.New(t, echo.Callee)
	sdktest.Link(caller, callee)
	result, err := sdktest.Call[echo.Message](caller, "echo", message)
	require.Empty(t, caller.DumpRows())
	return echoEnding{result.Text, sdktest.GetRejectionCode(err), result.Cents, len(callee.DumpRows()) > 0}
}

func TestCallEndsAlikeInTheSandboxAndInSDKTest(t *testing.T) {
	longText, longList := strings.Repeat("x", 900_000), slices.Repeat([]int64{-7, 1 << 60}, 2000)
	for _, test := range []struct {
		message  echo.Message
		expected echoEnding
	}{
		{echo.Message{Text: "short", Cents: []int64{1}}, echoEnding{Text: "short", Cents: []int64{1}}},
		{echo.Message{Text: longText}, echoEnding{Text: longText}},
		{echo.Message{Cents: longList}, echoEnding{Cents: longList}},
		{echo.Message{Fault: "none", Cents: []int64{1, 2}}, echoEnding{Cents: []int64{1, 2}, HasRow: true}},
		{echo.Message{Fault: "reject", Text: longText}, echoEnding{Text: "declined"}},
		{echo.Message{Fault: "error"}, echoEnding{Text: execution.RejectionHandlerError}},
		{echo.Message{Fault: "panic"}, echoEnding{Text: execution.RejectionPanic}},
		{echo.Message{Fault: "invalid_result"}, echoEnding{RejectionCode: execution.RejectionHandlerError}},
		{echo.Message{Fault: "invalid_entity"}, echoEnding{RejectionCode: execution.RejectionHandlerError}},
	} {
		test.message.ID, test.message.CallCount = "1", 3
		require.Equal(t, test.expected, runEchoInSandbox(t, test.message))
		require.Equal(t, test.expected, runEchoInSDKTest(t, test.message))
	}
}

func TestCallerSurvivesTheLimitsOfItsCalleeUntilItsOwnFuelEnds(t *testing.T) {
	for fault, code := range map[string]string{
		"exit": execution.RejectionPanic, "loop": execution.RejectionFuelExhausted,
		"allocate": execution.RejectionMemoryExhausted,
	} {
		require.Equal(t, echoEnding{Text: code}, runEchoInSandbox(t, echo.Message{Fault: fault, CallCount: 2}))
	}
	for _, message := range []echo.Message{{Fault: "loop", CallCount: 3}, {CallCount: 1 << 40}} {
		require.Equal(t, echoEnding{RejectionCode: execution.RejectionFuelExhausted}, runEchoInSandbox(t, message))
	}
}

// nestingHost answers each call with another invocation of the caller, so that each level holds one instance.
type nestingHost struct {
	memoryHost
	module         testModule
	remainingDepth int
}

func (h *nestingHost) Call(_, request []byte, fuelLimit uint64) (execution.Outcome, error) {
	if h.remainingDepth--; h.remainingDepth < 0 {
		return execution.Outcome{Result: request}, nil
	}
	return h.module.Invoke(&execution.Invocation{Request: request, FuelLimit: fuelLimit, IsCall: true}, h)
}

func TestCallNeverWaitsForAnInstance(t *testing.T) {
	host := &nestingHost{module: loadModule(t, sharedLoader, buildCaller), remainingDepth: runtime.GOMAXPROCS(0) + 8}
	invocation := host.module.newInvocation(t, "echo", `{"id":"1","call_count":1}`)
	outcome, err := host.module.Invoke(invocation, host)
	require.NoError(t, err)
	require.Equal(t, invocation.Request, outcome.Result)
}

func readThreadCPUNanos() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock exists on every supported system.
	return now.Nano()
}

// BenchmarkCall reports the thread's CPU time for one more call in a command. The callee returns its request.
func BenchmarkCall(b *testing.B) {
	const addedCallCount = 4
	for _, message := range []echo.Message{
		{Text: strings.Repeat("x", 32)}, {Text: strings.Repeat("x", 4<<10)}, {Text: strings.Repeat("x", 256<<10)},
		{Cents: slices.Repeat([]int64{123_456}, 1000)},
	} {
		b.Run(fmt.Sprintf("bytes=%d/integers=%d", len(message.Text), len(message.Cents)), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			p := newEchoPartition(b)
			var payloads [2][]byte
			var cpuNanos [2]int64
			for index := range payloads {
				message.CallCount = 1 + index*addedCallCount
				payloads[index] = p.encodeRequest(message)
				p.runCommand(payloads[index])
			}
			for b.Loop() {
				for index, payload := range payloads {
					start := readThreadCPUNanos()
					require.Nil(b, p.runCommand(payload).Rejection)
					cpuNanos[index] += readThreadCPUNanos() - start
				}
			}
			b.ReportMetric(float64(cpuNanos[1]-cpuNanos[0])/float64(b.N*addedCallCount), "ns/op")
		})
	}
}
