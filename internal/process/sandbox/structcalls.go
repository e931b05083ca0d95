package sandbox

import (
	"bytes"
	"errors"
	"math"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox/structcodec"
)

// maxDefinitionBytes bounds the arguments of all define_struct calls of a module, each counted with definitionOverheadBytes.
const (
	maxDefinitionBytes      = 16 << 20
	definitionOverheadBytes = 64
)

// Results of decode_struct.
const (
	decodeComplete = iota
	decodePoolTooSmall
	decodeUnsupported
)

// definition is a struct type of the guest. entityPrefix and name are set for the row of a table and the payload of an effect.
type definition struct {
	layout             *structcodec.Layout
	entityPrefix, name []byte
	isReference        bool
}

// structState holds the buffers of the host calls that take a struct.
type structState struct {
	codec           structcodec.Codec
	entity, encoded []byte
}

func (in *instance) handleDefineStruct(stack []uint64) {
	module := in.module
	if module.image.memory != nil {
		in.abort(execution.RejectionHandlerError, "tables, effects, targets and handlers must be declared during initialization")
	}
	entityPrefix, name, descriptor := in.readPair(stack, 0), in.readPair(stack, 1), in.readPair(stack, 2)
	module.definitionBytes += definitionOverheadBytes + len(entityPrefix) + len(name) + len(descriptor)
	if module.definitionBytes > maxDefinitionBytes {
		in.abort(execution.RejectionHandlerError, "struct definitions exceed the limit of %d bytes", maxDefinitionBytes)
	}
	layout, err := structcodec.ParseLayout(descriptor, func(index uint32) *structcodec.Layout { return in.getDefinition(uint64(index)).layout })
	if err != nil {
		in.abort(execution.RejectionHandlerError, "define_struct: %v", err)
	}
	stack[0] = uint64(len(module.definitions))
	module.definitions = append(module.definitions,
		definition{layout: layout, entityPrefix: bytes.Clone(entityPrefix), name: bytes.Clone(name)})
}

func (in *instance) getDefinition(index uint64) *definition {
	if int(uint32(index)) >= len(in.module.definitions) {
		in.abort(execution.RejectionHandlerError, "struct %d is not defined", uint32(index))
	}
	return &in.module.definitions[uint32(index)]
}

// readRowAddress reads the arguments (struct, id, key) with which get_struct, put_struct and emit_struct begin.
func (in *instance) readRowAddress(stack []uint64) (bound *definition, entity, key []byte) {
	bound = in.getDefinition(stack[0])
	in.chargeFuel((len(bound.entityPrefix) + len(bound.name)) * hostByteFuel)
	in.entity = append(append(in.entity[:0], bound.entityPrefix...), in.readPair(stack[1:], 0)...)
	return bound, in.entity, in.readPair(stack[1:], 1)
}

// handleGetStruct returns the value's length times 2, plus 1 if it has decoded the value.
func (in *instance) handleGetStruct(stack []uint64) {
	bound, entity, key := in.readRowAddress(stack)
	value, found, err := in.accessHostForGet(bound).Get(entity, bound.name, key)
	in.abortOnError(err)
	if !found {
		stack[0] = math.MaxUint32
		return
	}
	in.addInputAllowance(len(value))
	length := in.deliverAnswer(value, stack[6], stack[7])
	stack[0] = length << 1
	if length <= uint64(uint32(stack[7])) && in.decodeStruct(bound, stack[5], stack[6], length) == decodeComplete {
		stack[0] |= 1
	}
}

func (in *instance) handlePutStruct(stack []uint64) {
	bound, entity, key := in.readRowAddress(stack)
	in.abortOnError(in.accessHost().Put(entity, bound.name, key, in.encodeStruct(bound, stack[5])))
}

func (in *instance) handleEmitStruct(stack []uint64) {
	bound, entity, businessKey := in.readRowAddress(stack)
	in.abortOnError(in.accessHost().Emit(entity, bound.name, businessKey, in.encodeStruct(bound, stack[5])))
}

func (in *instance) handleFinishStruct(stack []uint64) {
	in.finishCall(0, nil, in.encodeStruct(in.getDefinition(stack[0]), stack[1]))
}

func (in *instance) handleEncodeStruct(stack []uint64) {
	stack[0] = in.deliverAnswer(in.encodeStruct(in.getDefinition(stack[0]), stack[1]), stack[2], stack[3])
}

func (in *instance) handleDecodeStruct(stack []uint64) {
	stack[0] = in.decodeStruct(in.getDefinition(stack[0]), stack[1], stack[2], stack[3])
}

// encodeStruct returns bytes that are valid until its next call.
func (in *instance) encodeStruct(d *definition, address uint64) []byte {
	initialFuel := in.prepareCodec()
	encoded, err := in.codec.Append(in.encoded[:0], d.layout, uint32(address))
	in.chargeFuel(int(initialFuel - in.codec.Fuel))
	if errors.Is(err, structcodec.ErrOutputTooLong) {
		in.abort(execution.RejectionMemoryExhausted, "an encoded struct exceeds the module's memory limit")
	} else if err != nil {
		in.abort(execution.RejectionHandlerError, "%v", err)
	}
	in.encoded = encoded
	return encoded
}

func (in *instance) decodeStruct(d *definition, address, dataAddress, length uint64) (status uint64) {
	initialFuel := in.prepareCodec()
	err := in.codec.Decode(d.layout, uint32(address), uint32(dataAddress), uint32(length))
	in.chargeFuel(int(initialFuel - in.codec.Fuel))
	switch {
	case err == nil:
		return decodeComplete
	case errors.Is(err, structcodec.ErrPoolTooSmall):
		return decodePoolTooSmall
	case !errors.Is(err, structcodec.ErrUnsupported):
		in.abort(execution.RejectionHandlerError, "%v", err)
	}
	return decodeUnsupported
}

// prepareCodec gives the codec at least the remaining fuel, so that chargeFuel aborts after ErrFuelExhausted.
func (in *instance) prepareCodec() (fuel int64) {
	in.codec.Memory, in.codec.Fuel = in.memory.guest, in.fuelReserve+fuelSlice
	return in.codec.Fuel
}
