package sandbox

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

// Fuel that host functions charge.
const (
	hostCallFuel = 500
	hostByteFuel = 2
	// rowFuel is charged for each row or intent accessed.
	rowFuel = 10_000
	// grownByteFuel covers the page faults of grown memory and its release. It counts only toward a module's share.
	grownByteFuel = 1
)

// Longer rejection codes, rejection messages and log messages are truncated.
const (
	maxCodeBytes    = 128
	maxMessageBytes = 4096
)

const (
	abiModule = "quorate"
	// inputHeaderBytes covers the time, the seed and the command ID.
	inputHeaderBytes = 8 + 32 + 16
)

// hostFunction is an import. Its signature has one letter for each parameter,
// a colon, and one for the result: "i" is i32 and "I" is i64.
type hostFunction struct {
	signature string
	handle    func(in *instance, stack []uint64)
}

var abiFunctions = map[string]hostFunction{
	"read_input":   {"i:", (*instance).handleReadInput},
	"read_pending": {"i:", (*instance).handleReadPending},
	"scan":         {"iiiiiiiiiii:i", (*instance).handleScan},
	"scan_index":   {"iiiiiiiiiii:i", (*instance).handleScanIndex},
	"delete":       {"iiiiii:", (*instance).handleDelete},
	"send":         {"iiii:", (*instance).handleSend},
	"set_timer":    {"iiiiiiiiI:", (*instance).handleSetTimer},
	"cancel_timer": {"iiii:i", (*instance).handleCancelTimer},
	"get_caller":   {"ii:i", (*instance).handleGetCaller},
	"log":          {"ii:", (*instance).handleLog},
	"finish":       {"iiiii:", (*instance).handleFinish},

	"define_struct": {"iiiiii:i", (*instance).handleDefineStruct},
	"get_struct":    {"iiiiiiii:i", (*instance).handleGetStruct},
	"put_struct":    {"iiiiii:", (*instance).handlePutStruct},
	"emit_struct":   {"iiiiii:", (*instance).handleEmitStruct},
	"finish_struct": {"ii:", (*instance).handleFinishStruct},
	"encode_struct": {"iiii:i", (*instance).handleEncodeStruct},
	"decode_struct": {"iiii:i", (*instance).handleDecodeStruct},
	"call_struct":   {"iiiiii:i", (*instance).handleCallStruct},
}

// guestModules is everything that a module may import.
var guestModules = map[string]map[string]hostFunction{abiModule: abiFunctions, wasiModule: wasiFunctions}

var instrumentationFunctions = map[string]hostFunction{
	rewrite.CheckpointImport: {"I:", (*instance).handleCheckpoint},
	rewrite.RandomImport:     {":I", (*instance).handleRandom},
}

// Call implements api.GoFunction.
func (f hostFunction) Call(ctx context.Context, stack []uint64) {
	in := ctx.(*instance)
	in.chargeFuel(hostCallFuel)
	f.handle(in, stack)
}

func instantiateHostModule(ctx context.Context, runtime wazero.Runtime, moduleName string, functions map[string]hostFunction) error {
	builder := runtime.NewHostModuleBuilder(moduleName)
	for name, function := range functions {
		parameters, results, _ := strings.Cut(function.signature, ":")
		builder.NewFunctionBuilder().WithGoFunction(function, parseTypes(parameters), parseTypes(results)).Export(name)
	}
	_, err := builder.Instantiate(ctx)
	return err
}

func parseTypes(letters string) []api.ValueType {
	types := make([]api.ValueType, len(letters))
	for index, letter := range letters {
		if types[index] = api.ValueTypeI32; letter == 'I' {
			types[index] = api.ValueTypeI64
		}
	}
	return types
}

// readPair returns the bytes that the index-th (pointer, length) pair names.
func (in *instance) readPair(stack []uint64, index int) []byte {
	return in.readGuest(stack[2*index], stack[2*index+1])
}

// accessHost charges for one row and returns the invocation's Host.
func (in *instance) accessHost() execution.Host {
	if in.host == nil {
		in.abort(execution.RejectionHandlerError, "rows and effects are not available during initialization")
	}
	in.chargeFuel(rowFuel)
	return in.host
}

func (in *instance) handleReadInput(stack []uint64) {
	invocation := &in.invocation
	input := in.writeGuest(stack[0], inputHeaderBytes+len(invocation.Request))
	in.inputAddress = uint32(stack[0])
	binary.LittleEndian.PutUint64(input, uint64(invocation.UnixNanos))
	input = input[8:]
	input = input[copy(input, invocation.Seed[:]):]
	input = input[copy(input, invocation.CommandID[:]):]
	copy(input, invocation.Request)
	if access := in.getReferenceAccess(); access != execution.ReferenceAccessNone {
		in.writeGuest(stack[0]+uint64(inputHeaderBytes+len(invocation.Request)), 1)[0] = byte(access)
	}
	if floor := invocation.ExpiryFloorUnixSeconds; floor != 0 { // Only a module with an expiry handler has the space.
		binary.LittleEndian.PutUint64(in.writeGuest(stack[0]+uint64(inputHeaderBytes+len(invocation.Request)+1), 8), uint64(floor))
	}
}

// hasReadTime reports whether the guest has called time.Now, or has cleared the time in its input, as the SDK does at the first ctx.Now.
func (in *instance) hasReadTime() bool {
	return in.hasReadWallClock ||
		in.inputAddress != 0 && binary.LittleEndian.Uint64(in.memory.guest[in.inputAddress:]) != uint64(in.invocation.UnixNanos)
}

func (in *instance) handleGetCaller(stack []uint64) {
	stack[0] = in.deliverAnswer(in.invocation.Caller, stack[0], stack[1])
}

func (in *instance) handleReadPending(stack []uint64) {
	copy(in.writeGuest(stack[0], len(in.pending)), in.pending)
}

func (in *instance) handleScan(stack []uint64) {
	rows, err := in.accessHost().Scan(
		in.readPair(stack, 0), in.readPair(stack, 1), in.readPair(stack, 2), in.readPair(stack, 3), int(uint32(stack[8])))
	in.abortOnError(err)
	in.deliverRows(rows, stack)
}

func (in *instance) handleScanIndex(stack []uint64) {
	host, canScan := in.accessHost().(execution.IndexHost)
	if !canScan {
		in.abort(execution.RejectionHandlerError, "indexes are not available")
	}
	rows, nextCursor, err := host.ScanIndex(
		in.readPair(stack, 0), in.readPair(stack, 1), in.readPair(stack, 2), in.readPair(stack, 3), int(uint32(stack[8])))
	in.abortOnError(err)
	in.deliverRows(append([]execution.Row{{Key: nextCursor}}, rows...), stack)
}

// deliverRows answers a scan, whose last two parameters are the buffer.
func (in *instance) deliverRows(rows []execution.Row, stack []uint64) {
	in.chargeFuel(len(rows) * rowFuel)
	var answer []byte
	for _, row := range rows {
		answer = binary.LittleEndian.AppendUint32(answer, uint32(len(row.Key)))
		answer = binary.LittleEndian.AppendUint32(answer, uint32(len(row.Value)))
		answer = append(append(answer, row.Key...), row.Value...)
		if len(answer) > len(in.memory.mapping) {
			in.abort(execution.RejectionMemoryExhausted, "scan result exceeds the module's memory limit")
		}
	}
	in.addInputAllowance(len(answer))
	stack[0] = in.deliverAnswer(answer, stack[9], stack[10])
}

// deliverAnswer copies answer to the guest's buffer or, if it is longer, keeps it for read_pending.
func (in *instance) deliverAnswer(answer []byte, address, capacity uint64) (length uint64) {
	if len(answer) <= int(uint32(capacity)) {
		copy(in.writeGuest(address, len(answer)), answer)
	} else {
		in.chargeFuel(len(answer) * hostByteFuel)
		in.pending = append(in.pending[:0], answer...)
	}
	return uint64(len(answer))
}

func (in *instance) handleDelete(stack []uint64) {
	in.abortOnError(in.accessHost().Delete(in.readPair(stack, 0), in.readPair(stack, 1), in.readPair(stack, 2)))
}

func (in *instance) handleFinish(stack []uint64) {
	in.finishCall(uint32(stack[0]), in.readPair(stack[1:], 0), in.readPair(stack[1:], 1))
}

func (in *instance) finishCall(status uint32, code, data []byte) {
	switch {
	case in.isFinished:
		in.abort(execution.RejectionHandlerError, "module called finish twice")
	case status > 1:
		in.abort(execution.RejectionHandlerError, "finish status is %d, expected 0 or 1", status)
	case status == 1:
		rejection := &wire.Rejection{Code: convertText(code, maxCodeBytes), Message: convertText(data, maxMessageBytes)}
		if rejection.Code == "" {
			rejection.Code = execution.RejectionHandlerError
		}
		in.outcome.Rejection = rejection
	case len(data) > execution.MaxResultBytes:
		in.abort(execution.RejectionHandlerError, "result has %d bytes, above the limit of %d", len(data), execution.MaxResultBytes)
	default:
		in.outcome.Result = in.invocation.ResultBuffer
		in.outcome.Result = append(in.outcome.Result, data...)
	}
	in.isFinished = true
}

// convertText truncates text and makes it valid UTF-8, as a Protocol Buffers string must be.
func convertText(text []byte, maxBytes int) string {
	return strings.ToValidUTF8(string(text[:min(len(text), maxBytes)]), "?")
}
