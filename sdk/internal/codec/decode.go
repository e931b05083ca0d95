package codec

import (
	"math"
	"unsafe"
)

const (
	maxVarintBytes = 10
	// invalidOffset is beyond every input, so one bounds check finds truncation and malformed data.
	invalidOffset = math.MaxInt32
)

// Decode fills the zero struct at value from data. It returns false if data is
// malformed, is not in field order, or has a value that its field cannot hold.
// Strings and byte slices of the struct alias data, which must never be reused.
func (p *Plan) Decode(data []byte, value unsafe.Pointer) bool {
	return p.decode(unsafe.String(unsafe.SliceData(data), len(data)), value)
}

func (p *Plan) decode(data string, value unsafe.Pointer) bool {
	offset := 0
	for index := 0; offset < len(data); index++ {
		offset, index = p.decodeField(data, offset, index, value)
	}
	return offset == len(data)
}

// decodeField decodes the field at offset, searching Fields from index. It
// returns the offset after the field, and the last index that is now excluded.
func (p *Plan) decodeField(data string, offset, index int, value unsafe.Pointer) (end, lastIndex int) {
	tag, valueOffset := readVarint(data, offset)
	for index < len(p.Fields) && p.Fields[index].Number < tag>>3 {
		index++
	}
	if index == len(p.Fields) || p.Fields[index].tag != tag {
		return p.decodeUnknown(data, offset, index, value), index - 1
	}
	field := &p.Fields[index]
	pointer := unsafe.Add(value, field.Offset)
	if field.Repeated {
		return field.decodeList(data, offset, (*sliceHeader)(pointer)), index
	}
	return field.decodeValue(data, valueOffset, pointer), index
}

// decodeUnknown consumes the field at offset, whose number must lie between
// those of Fields[nextIndex-1] and Fields[nextIndex].
func (p *Plan) decodeUnknown(data string, offset, nextIndex int, value unsafe.Pointer) int {
	tag, end := skipField(data, offset)
	number := tag >> 3
	if end > len(data) || number == 0 ||
		nextIndex > 0 && number <= p.Fields[nextIndex-1].Number ||
		nextIndex < len(p.Fields) && number == p.Fields[nextIndex].Number {
		return invalidOffset
	}
	// Taking a whole list at once keeps the concatenation linear.
	_, end = countElements(data, offset, tag)
	if p.isRow && end <= len(data) {
		(*UnknownFields)(unsafe.Add(value, p.unknownOffset)).encoded += data[offset:end]
	}
	return end
}

func (f *Field) decodeList(data string, offset int, list *sliceHeader) int {
	count, end := countElements(data, offset, f.tag)
	if end > len(data) {
		return invalidOffset
	}
	elements := f.takeElements(count)
	*list = sliceHeader{elements, count, count}
	for index := range count {
		_, offset = readVarint(data, offset)
		offset = f.decodeValue(data, offset, unsafe.Add(elements, uintptr(index)*f.Size))
	}
	return offset
}

// decodeValue stores the value at offset in element and returns the offset after it.
func (f *Field) decodeValue(data string, offset int, element unsafe.Pointer) int {
	if f.Kind == KindFloat {
		return f.decodeFloat(data, offset, element)
	}
	number, offset := readVarint(data, offset)
	if f.Kind < KindString {
		if !f.storeVarint(number, element) {
			return invalidOffset
		}
		return offset
	}
	if offset > len(data) || number > uint64(len(data)-offset) {
		return invalidOffset
	}
	body := data[offset : offset+int(number)]
	switch f.Kind {
	case KindString:
		*(*string)(element) = body
	case KindStruct:
		if !f.Struct.decode(body, element) {
			return invalidOffset
		}
	default:
		*(*[]byte)(element) = unsafe.Slice(unsafe.StringData(body), len(body))
	}
	return offset + len(body)
}

// storeVarint stores a bool or an integer, and reports whether it fits.
func (f *Field) storeVarint(number uint64, element unsafe.Pointer) bool {
	stored := number
	if f.Kind == KindInt {
		stored = number>>1 ^ -(number & 1)
	}
	switch f.Size {
	case 8:
		*(*uint64)(element) = stored
		return true
	case 1:
		*(*uint8)(element) = uint8(stored)
	case 4:
		*(*uint32)(element) = uint32(stored)
	default:
		*(*uint16)(element) = uint16(stored)
	}
	return number>>(8*f.Size) == 0 && (f.Kind != KindBool || number <= 1)
}

func (f *Field) decodeFloat(data string, offset int, element unsafe.Pointer) int {
	if offset > len(data)-8 {
		return invalidOffset
	}
	var bits uint64
	for index := range 8 {
		bits |= uint64(data[offset+index]) << (8 * index)
	}
	if f.Size == 4 {
		*(*float32)(element) = float32(math.Float64frombits(bits))
	} else {
		*(*uint64)(element) = bits
	}
	return offset + 8
}

// readVarint returns the varint at offset and the offset after it, or invalidOffset.
func readVarint(data string, offset int) (number uint64, end int) {
	for shift := uint(0); shift < 64 && uint(offset) < uint(len(data)); shift += 7 {
		next := data[offset]
		offset++
		number |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			return number, offset
		}
	}
	return 0, invalidOffset
}

// skipField returns the tag of the field at offset and the offset after its
// value. That offset exceeds len(data) if the field is malformed.
func skipField(data string, offset int) (tag uint64, end int) {
	tag, offset = readVarint(data, offset)
	number, end := readVarint(data, offset)
	switch {
	case tag&7 == wireBytes && end <= len(data) && number <= uint64(len(data)):
		return tag, end + int(number)
	case tag&7 == wireVarint:
		return tag, end
	case tag&7 == wireFixed64 && offset <= len(data):
		return tag, offset + 8
	}
	return tag, invalidOffset
}

// countElements counts the consecutive fields with listTag from offset, and returns the offset after them.
func countElements(data string, offset int, listTag uint64) (count, end int) {
	for offset < len(data) {
		tag, next := skipField(data, offset)
		if tag != listTag {
			break
		}
		count, offset = count+1, next
	}
	return count, offset
}
