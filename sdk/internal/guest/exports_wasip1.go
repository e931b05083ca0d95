package guest

import (
	"errors"
	"runtime"
	"unsafe"
)

const (
	statusResult    = 0
	statusRejection = 1

	inputHeaderBytes = int(unsafe.Sizeof(Input{}))
	arenaBytes       = 64 << 10
	warmStackBytes   = 16 << 10

	maxWarmAllocationBytes = 1 << 10
)

var (
	program           *Program
	registrationError = errors.New("the main package does not call sdk.Register from an init function")

	// These make the allocations of fillSpanCache escape to the heap.
	warmBytes    []byte
	warmPointers []*byte

	// arena needs no clearing: the sandbox restores memory before each invocation.
	arena struct {
		call Call
		// handlers is program.Handlers, in a cache line that every invocation needs.
		handlers []Handler
		// isFinished is set once the sandbox has the result.
		isFinished bool
		// prepared and the first half of bytes are the input area.
		prepared preparedInput
		bytes    [arenaBytes]byte
	}
)

// preparedInput is zero unless the sandbox has written the input to arena.bytes, which it can from protocol 2.
type preparedInput struct {
	// usedBytes covers the output of read_input and the struct at request. The guest adds its allocations.
	usedBytes int
	// request is nil if the sandbox has left the decoding to the guest.
	request unsafe.Pointer
	// hasEmptyResult replaces a call of finish.
	hasEmptyResult bool
}

// Register compiles the module that this binary exports.
func Register(compile func() (*Program, error)) {
	if program != nil {
		registrationError = errors.New("sdk.Register is called twice, expected one module per binary")
		return
	}
	program, registrationError = compile()
}

// bumpAllocator keeps its state in the arena: in Wasm, each access through a pointer has a bounds check.
type bumpAllocator struct{}

func (bumpAllocator) getFreeBytes() []byte { return arena.bytes[arena.prepared.usedBytes:] }

func (bumpAllocator) skipBytes(length int) { arena.prepared.usedBytes += length }

// AllocateBytes returns memory for a string. It uses the arena while half of that is left for rows,
// which is several times cheaper than the heap.
func AllocateBytes(length int) []byte {
	free := arena.call.getFreeBytes()
	// The memory image has an empty arena, so initialization uses the heap.
	if len(free)-length < arenaBytes/2 || arena.call.Input == nil {
		return make([]byte, length)
	}
	arena.call.skipBytes(length)
	return free[:length:length]
}

//go:wasmexport quorate_describe
func describeModule() {
	if registrationError != nil {
		hostFinish(statusRejection, CodeHandlerError, registrationError.Error())
		return
	}
	hostFinish(statusResult, "", asString(program.EncodeManifest()))
}

// describeInputArea passes 32-bit words: the input area's address and length, and each handler's request struct.
//
//go:wasmexport quorate_describe_input
func describeInputArea() {
	address := uintptr(unsafe.Pointer(&arena.prepared))
	words := []uint32{uint32(address), uint32(unsafe.Sizeof(arena.prepared) + arenaBytes/2)}
	for index := range program.Handlers {
		words = append(words, program.Handlers[index].RequestStruct)
	}
	hostFinish(statusResult, "", unsafe.String((*byte)(unsafe.Pointer(&words[0])), 4*len(words)))
}

//go:wasmexport quorate_warm
func warmRuntime() {
	for _, plan := range definedPlans {
		plan.ReserveLists()
	}
	// No invocation may inherit a collection in progress.
	runtime.GC()
	growStack(0)
	fillSpanCache()
	// This comes last, since it lets AllocateBytes use the arena.
	arena.handlers, arena.call.Input = program.Handlers, (*Input)(unsafe.Pointer(&arena.bytes))
}

// fillSpanCache allocates in every small size class, with and without pointers.
// A collection empties the allocator's span cache; in the memory image, that
// would put the first allocations of every invocation on the slow path.
func fillSpanCache() {
	for size := 8; size <= maxWarmAllocationBytes; size += max(8, size/16&^7) {
		warmBytes, warmPointers = make([]byte, size), make([]*byte, size/8)
	}
}

// growStack makes the stack large enough that typical handlers never copy it.
//
//go:noinline
func growStack(index int) byte {
	var frame [warmStackBytes]byte
	frame[index] = 1
	return frame[warmStackBytes-1-index]
}

//go:wasmexport quorate_invoke
func invokeHandler(handlerIndex, requestLength uint32) {
	request, isPrepared := unsafe.Pointer(&arena.bytes[inputHeaderBytes]), arena.prepared.usedBytes > 0
	if !isPrepared {
		request = readInput(int(requestLength))
	}
	arena.call.ReferenceAccess = *(*ReferenceAccess)(unsafe.Add(request, requestLength))
	_, rejection := arena.handlers[handlerIndex].Invoke(&arena.call, unsafe.Slice((*byte)(request), requestLength))
	switch {
	case rejection != nil:
		hostFinish(statusRejection, rejection.Code, rejection.Message)
	case arena.isFinished:
	case isPrepared:
		arena.prepared.hasEmptyResult = true
	default:
		hostFinish(statusResult, "", "")
	}
}

// readInput returns the address of the request, which the byte of its ReferenceAccess follows.
//
//go:noinline
func readInput(requestLength int) unsafe.Pointer {
	header := unsafe.Pointer(unsafe.SliceData(AllocateBytes(inputHeaderBytes + requestLength + 1)))
	hostReadInput(header)
	arena.call.Input = (*Input)(header)
	return unsafe.Add(header, inputHeaderBytes)
}
