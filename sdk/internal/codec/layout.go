package codec

import (
	"math"
	"reflect"
	"unsafe"
)

const minPoolElementCount = 16

// elementPool holds zero elements for the lists of one field. The sandbox reads and writes it.
type elementPool struct {
	// elements is an array of which the first unusedCount are unused.
	elements    unsafe.Pointer
	unusedCount int
	// requiredCount is the length of a list for which the sandbox found too few elements.
	requiredCount int
}

// ReserveLists fills the pools that were never filled, or that the sandbox found too small.
// Memory images that are captured afterwards decode short lists without allocating.
func (p *Plan) ReserveLists() {
	for index := range p.Fields {
		field := &p.Fields[index]
		if field.Repeated && (field.pool.elements == nil || field.pool.requiredCount > 0) {
			count := max(field.pool.requiredCount, minPoolElementCount)
			field.pool = elementPool{elements: field.allocateElements(count), unusedCount: count}
		}
		if field.Kind == KindStruct {
			field.Struct.ReserveLists()
		}
	}
}

func (f *Field) allocateElements(count int) unsafe.Pointer {
	return reflect.MakeSlice(f.sliceType, count, count).UnsafePointer()
}

func (f *Field) takeElements(count int) unsafe.Pointer {
	if count > f.pool.unusedCount {
		return f.allocateElements(count)
	}
	f.pool.unusedCount -= count
	return unsafe.Add(f.pool.elements, uintptr(f.pool.unusedCount)*f.Size)
}

// EncodeLayout returns the descriptor of define_struct. Nested plans must have their HostIndex.
// getAddress returns the guest address of a list's pool.
func (p *Plan) EncodeLayout(getAddress func(pool unsafe.Pointer) uint32) []byte {
	words := []uint32{uint32(p.Type.Size()), math.MaxUint32}
	if p.isRow {
		words[1] = uint32(p.unknownOffset)
	}
	for index := range p.Fields {
		field := &p.Fields[index]
		var poolAddress, nestedIndex uint32
		if field.Repeated {
			poolAddress = getAddress(unsafe.Pointer(&field.pool))
		}
		if field.Kind == KindStruct {
			nestedIndex = field.Struct.HostIndex
		}
		words = append(words, uint32(field.Number), uint32(field.Kind), uint32(field.Offset), uint32(field.Size), poolAddress, nestedIndex)
	}
	// Wasm is little-endian.
	return unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 4*len(words))
}
