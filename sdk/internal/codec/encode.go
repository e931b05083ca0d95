package codec

import (
	"math"
	"unsafe"
)

// sliceHeader is the layout of a slice of any element type.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

// Append appends the canonical form of the struct at value to buffer.
func (p *Plan) Append(buffer []byte, value unsafe.Pointer) []byte {
	var unknown string
	if p.isRow {
		unknown = (*UnknownFields)(unsafe.Add(value, p.unknownOffset)).encoded
	}
	for index := range p.Fields {
		buffer, unknown = appendUnknownBelow(buffer, unknown, p.Fields[index].Number)
		buffer = p.Fields[index].appendField(buffer, value)
	}
	return append(buffer, unknown...)
}

// appendField appends this field of the struct at value.
func (f *Field) appendField(buffer []byte, value unsafe.Pointer) []byte {
	pointer, count := unsafe.Add(value, f.Offset), 1
	if f.Repeated {
		list := (*sliceHeader)(pointer)
		pointer, count = list.data, list.length
	}
	for index := range count {
		element := unsafe.Add(pointer, uintptr(index)*f.Size)
		switch f.Kind {
		case KindStruct:
			buffer = f.appendStruct(buffer, element)
		case KindString, KindBytes:
			// A slice header starts with a string header.
			if text := *(*string)(element); text != "" || f.Repeated {
				buffer = append(AppendVarint(AppendVarint(buffer, f.tag), uint64(len(text))), text...)
			}
		case KindFloat:
			buffer = f.appendFloat(buffer, element)
		default:
			if number := f.loadVarint(element); number != 0 || f.Repeated {
				buffer = AppendVarint(AppendVarint(buffer, f.tag), number)
			}
		}
	}
	return buffer
}

// AppendVarint appends number as a minimal varint.
func AppendVarint(buffer []byte, number uint64) []byte {
	for number >= 0x80 {
		buffer = append(buffer, byte(number)|0x80)
		number >>= 7
	}
	return append(buffer, byte(number))
}

// loadVarint returns the wire value of a bool or an integer.
func (f *Field) loadVarint(element unsafe.Pointer) uint64 {
	var number uint64
	switch f.Size {
	case 8:
		number = *(*uint64)(element)
	case 1:
		number = uint64(*(*uint8)(element))
	case 4:
		number = uint64(*(*uint32)(element))
	default:
		number = uint64(*(*uint16)(element))
	}
	if f.Kind != KindInt {
		return number
	}
	unusedBits := (64 - 8*f.Size) & 63
	signed := int64(number<<unusedBits) >> unusedBits
	return uint64(signed<<1 ^ signed>>63)
}

func (f *Field) appendFloat(buffer []byte, element unsafe.Pointer) []byte {
	var number float64
	if f.Size == 4 {
		number = float64(*(*float32)(element))
	} else {
		number = *(*float64)(element)
	}
	// Negative zero is not canonical.
	var bits uint64
	if number != 0 {
		bits = math.Float64bits(number)
	} else if !f.Repeated {
		return buffer
	}
	buffer = AppendVarint(buffer, f.tag)
	for range 8 {
		buffer = append(buffer, byte(bits))
		bits >>= 8
	}
	return buffer
}

// appendStruct reserves one byte for the length, and moves the body if the length needs more.
func (f *Field) appendStruct(buffer []byte, element unsafe.Pointer) []byte {
	fieldStart := len(buffer)
	buffer = append(AppendVarint(buffer, f.tag), 0)
	bodyStart := len(buffer)
	buffer = f.Struct.Append(buffer, element)
	bodyLength := len(buffer) - bodyStart
	if bodyLength == 0 && !f.Repeated {
		return buffer[:fieldStart]
	}
	if bodyLength < 0x80 {
		buffer[bodyStart-1] = byte(bodyLength)
		return buffer
	}
	prefix := AppendVarint(make([]byte, 0, maxVarintBytes), uint64(bodyLength))
	buffer = append(buffer, prefix[1:]...)
	copy(buffer[bodyStart-1+len(prefix):], buffer[bodyStart:bodyStart+bodyLength])
	copy(buffer[bodyStart-1:], prefix)
	return buffer
}

// appendUnknownBelow moves the fields numbered below number from unknown to buffer.
// It drops those numbered number, which only a struct converted from another row type has.
func appendUnknownBelow(buffer []byte, unknown string, number uint64) (extended []byte, remaining string) {
	for unknown != "" {
		tag, end := skipField(unknown, 0)
		if tag>>3 > number {
			break
		}
		if tag>>3 < number {
			buffer = append(buffer, unknown[:end]...)
		}
		unknown = unknown[end:]
	}
	return buffer, unknown
}
