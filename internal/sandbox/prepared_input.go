package sandbox

// A guest begins each invocation with two host calls, read_input and decode_struct, and ends it with a third. From
// protocol 2 the host does the first two before it enters the guest, and an empty result needs no call either.
// A module asks for that with an export, which builds of protocol 1 ignore, so it runs on them too.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/sandbox/structcodec"
)

const exportDescribeInput = "quorate_describe_input"

// The input area begins with three 64-bit words. The output of read_input follows, and then the request's struct.
const (
	// usedBytesOffset holds the number of bytes after the words that the host has used.
	usedBytesOffset = 0
	// requestAddressOffset holds the address of the decoded request, or 0 if the guest must decode it.
	requestAddressOffset = 8
	// emptyResultOffset is set by the guest instead of calling finish with an empty result.
	emptyResultOffset = 16
	inputOffset       = 24

	structAlignment = 8
)

// inputArea is zeroed memory of the image, into which the host may write an invocation's input.
type inputArea struct {
	address, length int
	// requests is indexed by handler. It is empty for a module that reads its input itself.
	requests []*structcodec.Layout
}

// describeInputArea runs after the image has been captured, which is therefore that of protocol 1. The export
// passes little-endian 32-bit words to finish: the area's address and length, and each handler's request struct.
// An invalid answer gives no area, since builds of protocol 1 accept such a module.
func (in *instance) describeInputArea() (inputArea, error) {
	export := in.engineModule.ExportedFunction(exportDescribeInput)
	if export == nil || !hasSignature(export.Definition(), ":") {
		return inputArea{}, nil
	}
	outcome, err := in.callExport(export, &execution.Invocation{}, nil, initializationFuelLimit)
	return in.module.parseInputArea(outcome.Result), err
}

func (m *compiledModule) parseInputArea(descriptor []byte) inputArea {
	words := make([]uint32, 2+len(m.handlerNames))
	if length, err := binary.Decode(descriptor, binary.LittleEndian, words); err != nil || length != len(descriptor) {
		return inputArea{}
	}
	area := inputArea{address: int(words[0]), length: int(words[1])}
	if area.address+area.length > len(m.image.memory) {
		return inputArea{}
	}
	for _, structIndex := range words[2:] {
		if int(structIndex) >= len(m.definitions) {
			return inputArea{}
		}
		area.requests = append(area.requests, m.definitions[structIndex].layout)
	}
	return area
}

// prepareInput returns its cost in fuel, which exceeds fuelLimit if that ends the decoding. It runs outside the
// guest's call, so it must not abort. Input that does not fit the area is left to read_input.
func (in *instance) prepareInput(fuelLimit int64) (consumedFuel int64) {
	area, invocation := &in.module.inputArea, &in.invocation
	if !invocation.AllowsPreparedInput || uint(invocation.HandlerIndex) >= uint(len(area.requests)) {
		return 0
	}
	layout, requestLength := area.requests[invocation.HandlerIndex], len(invocation.Request)
	requestEnd := inputOffset + inputHeaderBytes + requestLength
	structOffset := (requestEnd + structAlignment) &^ (structAlignment - 1)
	usedBytes := structOffset + layout.GetSize()
	if usedBytes > area.length {
		return 0
	}
	in.isInputPrepared = true
	in.memory.markWritten(area.address, usedBytes)
	memory := in.memory.guest[area.address:][:usedBytes]
	binary.LittleEndian.PutUint64(memory[usedBytesOffset:], uint64(usedBytes-inputOffset))
	in.writeInput(memory[inputOffset:])
	memory[requestEnd] = byte(in.getReferenceAccess())

	in.codec.Memory, in.codec.Fuel = in.memory.guest, fuelLimit-int64(requestEnd*hostByteFuel)
	structAddress, requestAddress := area.address+structOffset, area.address+requestEnd-requestLength
	if in.codec.Decode(layout, uint32(structAddress), uint32(requestAddress), uint32(requestLength)) == nil {
		binary.LittleEndian.PutUint64(memory[requestAddressOffset:], uint64(structAddress))
	}
	return fuelLimit - in.codec.Fuel
}

// hasEmptyResult reports whether the guest has ended with an empty result, without a host call.
func (in *instance) hasEmptyResult() bool {
	return in.isInputPrepared && in.memory.guest[in.module.inputArea.address+emptyResultOffset] != 0
}
