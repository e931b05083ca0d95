package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

const (
	// fuelSlice is the fuel that the guest may consume before it calls the host.
	// Go cannot preempt native code, so this bounds the delay of a garbage collection.
	fuelSlice = 1_000_000
	// maxRetainedBytes bounds the grown memory and the buffers that an idle instance keeps.
	maxRetainedBytes = 16 << 20
)

// errAborted unwinds the guest. The cause is in callState.
var errAborted = errors.New("guest call aborted")

// callState belongs to one call of an export.
type callState struct {
	invocation execution.Invocation
	// host is nil during initialization.
	host execution.Host
	// fuelReserve plus the guest's fuel global is the remaining fuel.
	fuelReserve int64
	// guestFuel is the fuel limit minus the charges of host functions and the allowances for input.
	guestFuel  int64
	outcome    execution.Outcome
	isFinished bool
	// failure or hostError is set when a host function aborts the call.
	failure        *wire.Rejection
	hostError      error
	elapsedNanos   uint64
	isRandomSeeded bool
	// inputAddress is where read_input has written, or 0.
	inputAddress     uint32
	hasReadWallClock bool
	cacheModel
}

// instance is one instantiation of a module, used by one goroutine at a time.
// It is the context of its own calls, which is how host functions find it.
type instance struct {
	context.Context
	callState
	wasiState
	structState
	nativeStackState

	module       *compiledModule
	engineModule api.Module
	memory       *linearMemory
	globals      []api.MutableGlobal
	fuel         api.MutableGlobal
	arguments    [2]uint64
	// pending is the last answer that did not fit the guest's buffer.
	pending []byte
	// listedState is nil except in the call of exportListState.
	listedState *packageState
}

// newInstance returns an instance with zeroed memory.
func newInstance(module *compiledModule) (*instance, error) {
	memory, err := newLinearMemory(module.reservedBytes, module.memoryLimitPages)
	if err != nil {
		return nil, err
	}
	ctx := experimental.WithMemoryAllocator(context.Background(), memory)
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions()
	engineModule, err := module.runtime.InstantiateModule(ctx, module.code, config)
	if err != nil {
		memory.unmap()
		return nil, fmt.Errorf("instantiate module: %w", err)
	}
	in := &instance{
		Context:      context.Background(),
		module:       module,
		engineModule: engineModule,
		memory:       memory,
		fuel:         engineModule.ExportedGlobal(rewrite.FuelExport).(api.MutableGlobal),
	}
	in.resetNativeStack()
	in.codec.MarkWritten, in.codec.MaxOutputBytes = memory.markWritten, len(memory.mapping)
	for _, name := range module.globalExports {
		in.globals = append(in.globals, engineModule.ExportedGlobal(name).(api.MutableGlobal))
	}
	return in, nil
}

func (in *instance) close() {
	// Close reports only failures to close files, and the guest has none.
	_ = in.engineModule.Close(context.Background())
	in.memory.unmap()
}

// call runs an export until it returns or fails. It leaves the instance dirty.
func (in *instance) call(export api.Function, invocation *execution.Invocation, host execution.Host, fuelLimit uint64) (execution.Outcome, error) {
	slice := min(fuelLimit, fuelSlice)
	in.callState = callState{invocation: *invocation, host: host, fuelReserve: int64(fuelLimit - slice), guestFuel: int64(fuelLimit)}
	in.countedFuel = int64(fuelLimit)
	in.fuel.Set(slice)
	in.addInputAllowance(len(invocation.Request))
	in.pending, in.fatalOutput = in.pending[:0], in.fatalOutput[:0]
	in.arguments = [2]uint64{uint64(uint32(invocation.HandlerIndex)), uint64(len(invocation.Request))}
	err := export.CallWithStack(in, in.arguments[:])
	in.invocation.Request, in.host = nil, nil
	switch {
	case err == nil:
		in.outcome.HasReadTime = in.hasReadTime()
		return in.outcome, nil
	case in.hostError != nil:
		return execution.Outcome{}, in.hostError
	case in.failure != nil:
		return execution.Outcome{Rejection: in.failure, HasReadTime: in.hasReadTime()}, nil
	case isStackOverflow(err):
		// The fuel consumed until then depends on the CPU.
		in.fuelReserve = 0
		in.fuel.Set(0)
		return execution.Outcome{Rejection: newCallDepthRejection()}, nil
	case isTrap(err):
		return execution.Outcome{Rejection: in.describeCrash("module trapped"), HasReadTime: in.hasReadTime()}, nil
	default:
		return execution.Outcome{}, fmt.Errorf("run module: %w", err)
	}
}

// trapPrefix identifies the errors of a guest, which wazero does not export.
const trapPrefix = "wasm error: "

// isTrap reports whether the Wasm specification requires err, unless it is a stack overflow.
func isTrap(err error) bool { return strings.HasPrefix(err.Error(), trapPrefix) }

// isStackOverflow reports whether native frames, far larger than those of Go code, have reached the engine's
// limit before the call depth limit. As a fault of the host, that would end every replica at each start.
func isStackOverflow(err error) bool {
	return strings.HasPrefix(strings.TrimPrefix(err.Error(), trapPrefix), "stack overflow")
}

func newCallDepthRejection() *wire.Rejection {
	message := fmt.Sprintf("module exceeded the call depth limit of %d", rewrite.MaxCallDepth)
	return &wire.Rejection{Code: execution.RejectionMemoryExhausted, Message: message}
}

// reset returns the instance to the image, and reports whether it can be reused. It requires collectWritten.
func (in *instance) reset() bool {
	image := &in.module.image
	if len(in.memory.guest) > len(image.memory)+maxRetainedBytes ||
		cap(in.pending)+cap(in.entity)+cap(in.encoded) > maxRetainedBytes {
		return false
	}
	if in.module.options.useFullReset {
		in.memory.restoreAll(image.memory)
	} else {
		in.memory.restoreWritten(image.memory)
	}
	in.restoreGlobals()
	in.resetNativeStack()
	return in.memory.resize(in.engineModule.Memory(), len(image.memory))
}

func (in *instance) restoreGlobals() {
	for index, global := range in.globals {
		global.Set(in.module.image.globals[index])
	}
}

// abort ends the call with a rejection. It does not return.
func (in *instance) abort(code, format string, arguments ...any) {
	in.abortWith(&wire.Rejection{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

func (in *instance) abortWith(rejection *wire.Rejection) {
	in.failure = rejection
	panic(errAborted)
}

// abortOnError ends the call if the Host returned an error.
func (in *instance) abortOnError(err error) {
	if err != nil {
		in.hostError = err
		panic(errAborted)
	}
}

// chargeFuel subtracts the cost of work that the host does for the guest.
func (in *instance) chargeFuel(amount int) {
	in.guestFuel -= int64(amount)
	if in.fuelReserve -= int64(amount); in.fuelReserve < 0 {
		in.refillFuel()
	}
}

// refillFuel gives the guest its next slice, or aborts if no fuel remains.
func (in *instance) refillFuel() {
	remaining := in.fuelReserve + int64(in.fuel.Get())
	if remaining < 0 {
		in.abort(execution.RejectionFuelExhausted, "module exceeded its fuel limit")
	}
	in.countCacheMisses(remaining)
	in.checkInstructionLimit()
	slice := min(remaining, fuelSlice)
	in.fuelReserve = remaining - slice
	in.fuel.Set(uint64(slice))
}

func (in *instance) handleCheckpoint(stack []uint64) {
	if remainingDepth := int64(stack[0]); remainingDepth < 0 {
		in.abortWith(newCallDepthRejection())
	}
	// Only initialization has a context that can be cancelled.
	in.abortOnError(in.Err())
	in.refillFuel()
}

// readGuest returns a view of guest memory and charges for its length. Both
// arguments are i32 values, whose upper bits wazero leaves undefined.
func (in *instance) readGuest(address, length uint64) []byte {
	start := uint64(uint32(address))
	end := start + uint64(uint32(length))
	if end > uint64(len(in.memory.guest)) {
		in.abort(execution.RejectionHandlerError, "host call argument is outside the module's memory")
	}
	in.chargeFuel(int(end-start) * hostByteFuel)
	return in.memory.guest[start:end:end]
}

// writeGuest is readGuest for memory that the host is about to overwrite.
func (in *instance) writeGuest(address uint64, length int) []byte {
	view := in.readGuest(address, uint64(length))
	in.memory.markWritten(int(uint32(address)), len(view))
	return view
}
