// Package structcodec encodes and decodes Go structs that lie in a guest's
// memory, several times faster than the same code runs in Wasm.
//
// sdk/internal/codec defines the canonical form, and its tests compare this
// package with it. Layouts and memory come from the guest, so every address is
// checked and all work is charged.
package structcodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Limits of a layout.
const (
	maxDepth       = 16
	maxStructBytes = 1 << 30
)

// Fuel that the codec consumes.
const (
	// fieldFuel is charged for each field of a struct and each element of a list.
	fieldFuel = 20
	byteFuel  = 2
)

// Sizes in the guest, whose pointers and integers have 8 bytes.
const (
	wordBytes   = 8
	stringBytes = 2 * wordBytes
	sliceBytes  = 3 * wordBytes
	// poolBytes covers the address of the unused elements, their count, and the count that a list required.
	poolBytes = 3 * wordBytes
)

// The kinds of field, with the numbers of the manifest.
const (
	kindBool = iota + 1
	kindInt
	kindUint
	kindFloat
	kindString
	kindBytes
	kindStruct
)

const (
	descriptorHeaderBytes = 8
	descriptorFieldBytes  = 24
	noUnknownFields       = math.MaxUint32
)

// Errors of a Codec.
var (
	ErrOutOfBounds   = errors.New("a struct refers to an address outside the module's memory")
	ErrFuelExhausted = errors.New("the codec exceeded its fuel")
	ErrOutputTooLong = errors.New("an encoded struct exceeds the output limit")
	// ErrPoolTooSmall means that Decode has stored the count that it requires in a list's pool.
	ErrPoolTooSmall = errors.New("a list has more elements than its pool")
	// ErrUnsupported means that the data is malformed or has unknown fields, which the guest's decoder tells apart.
	ErrUnsupported = errors.New("the data does not match the layout")
)

type field struct {
	tag          uint64
	offset, size uint32
	// poolAddress is not zero for a list.
	poolAddress uint32
	kind        uint8
	// shortTag is set if the field is a single string or 64-bit signed integer with a one-byte tag.
	// The codec handles these without a call.
	shortTag byte
	nested   *Layout
}

// Layout is an immutable description of a struct type. Each of its fields lies within size.
type Layout struct {
	fields              []field
	size, unknownOffset uint32
	depth               int
}

// ParseLayout parses descriptor, a sequence of little-endian 32-bit words: the struct's size; the offset of its unknown
// fields, or 2^32 - 1; then for each field in ascending order its number, its kind in the manifest, its offset, the
// size of one value, the address of its pool (0 unless it is a list) and its nested struct. A pool is three 64-bit
// words: the address of an array of zero elements, the count of unused ones, and the count that decode_struct required.
// getLayout returns an earlier layout, or nil.
func ParseLayout(descriptor []byte, getLayout func(index uint32) *Layout) (*Layout, error) {
	if len(descriptor)%descriptorFieldBytes != descriptorHeaderBytes {
		return nil, fmt.Errorf("descriptor has %d bytes, expected 8 plus a multiple of 24", len(descriptor))
	}
	readWord := func() uint32 {
		word := binary.LittleEndian.Uint32(descriptor)
		descriptor = descriptor[4:]
		return word
	}
	layout := &Layout{size: readWord(), unknownOffset: readWord(), depth: 1}
	if layout.size > maxStructBytes || layout.unknownOffset != noUnknownFields && !layout.containsRange(layout.unknownOffset, stringBytes) {
		return nil, fmt.Errorf("struct size %d or unknown fields offset %d is out of range", layout.size, layout.unknownOffset)
	}
	for previousNumber := uint32(0); len(descriptor) > 0; {
		number, kind, offset, size, poolAddress, nestedIndex := readWord(), readWord(), readWord(), readWord(), readWord(), readWord()
		next := field{kind: uint8(min(kind, math.MaxUint8)), offset: offset, size: size, poolAddress: poolAddress}
		if kind == kindStruct {
			next.nested = getLayout(nestedIndex)
		}
		wireType, isValid := next.getWireType()
		if poolAddress != 0 {
			size = sliceBytes
		}
		if !isValid || number <= previousNumber || number > uint32(protowire.MaxValidNumber) || !layout.containsRange(offset, size) {
			return nil, fmt.Errorf("field %d has an invalid number, kind, offset, size or nested layout", number)
		}
		if next.nested != nil {
			layout.depth = max(layout.depth, next.nested.depth+1)
		}
		next.tag, previousNumber = protowire.EncodeTag(protowire.Number(number), wireType), number
		if poolAddress == 0 && next.tag < 0x80 && (kind == kindString || kind == kindInt && size == 8) {
			next.shortTag = byte(next.tag)
		}
		layout.fields = append(layout.fields, next)
	}
	return layout, nil
}

func (l *Layout) containsRange(offset, length uint32) bool {
	return uint64(offset)+uint64(length) <= uint64(l.size)
}

// getWireType also reports whether the field's size suits its kind.
func (f *field) getWireType() (wireType protowire.Type, isValid bool) {
	switch f.kind {
	case kindBool:
		return protowire.VarintType, f.size == 1
	case kindInt, kindUint:
		return protowire.VarintType, f.size == 1 || f.size == 2 || f.size == 4 || f.size == 8
	case kindFloat:
		return protowire.Fixed64Type, f.size == 4 || f.size == 8
	case kindString:
		return protowire.BytesType, f.size == stringBytes
	case kindBytes:
		return protowire.BytesType, f.size == sliceBytes
	}
	return protowire.BytesType, f.nested != nil && f.size == f.nested.size && f.nested.depth < maxDepth
}

// Codec works on the memory of one guest.
type Codec struct {
	Memory []byte
	// MarkWritten is called for each range of Memory that Decode may change.
	MarkWritten func(address, length int)
	// Fuel is reduced by each call. It is negative after ErrFuelExhausted.
	Fuel           int64
	MaxOutputBytes int
}

// getArray returns count values of size bytes at address.
func (c *Codec) getArray(address, count uint64, size uint32) ([]byte, error) {
	end := address + count*uint64(size)
	if address > math.MaxUint32 || count > math.MaxUint32 || end > uint64(len(c.Memory)) {
		return nil, ErrOutOfBounds
	}
	return c.Memory[address:end], nil
}

// chargeFuel reports whether the fuel was sufficient.
func (c *Codec) chargeFuel(amount int) bool {
	c.Fuel -= int64(amount)
	return c.Fuel >= 0
}

// readHeader returns the pointer and the length of a string or a slice.
func readHeader(header []byte) (address, length uint64) {
	return binary.LittleEndian.Uint64(header), binary.LittleEndian.Uint64(header[wordBytes:])
}

// getCanonicalBits keeps a NaN's sign and payload, in which CPUs differ, out of the result.
func getCanonicalBits(number float64) (bits64 uint64, bits32 uint32) {
	if math.IsNaN(number) {
		return 0x7ff8000000000001, 0x7fc00000
	}
	return math.Float64bits(number), math.Float32bits(float32(number))
}
