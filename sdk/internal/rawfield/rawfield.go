// Package rawfield reads single fields of an encoded row or payload, without decoding the others.
package rawfield

import "encoding/binary"

// Wire types of the Protocol Buffers format.
const (
	WireVarint  = 0
	WireFixed64 = 1
	WireBytes   = 2
)

// ReadField returns the tag of the field at offset, its varint or its length, and the offset after it.
// For a malformed field, tag is 0 and end is len(encoded).
func ReadField(encoded []byte, offset int) (tag, value uint64, end int) {
	// Most fields have a tag of one byte, and a varint or a length of one byte.
	if offset+1 < len(encoded) && encoded[offset]|encoded[offset+1] < 0x80 {
		tag, value, end = uint64(encoded[offset]), uint64(encoded[offset+1]), offset+2
		if tag&7 == WireVarint {
			return tag, value, end
		} else if end += int(value); tag&7 == WireBytes && end <= len(encoded) {
			return tag, value, end
		}
	}
	tag, end = readVarint(encoded, offset)
	switch tag & 7 {
	case WireVarint:
		value, end = readVarint(encoded, end)
	case WireFixed64:
		end += 8
	case WireBytes:
		value, end = readVarint(encoded, end)
		end += int(min(value, uint64(len(encoded))))
	default:
		end = len(encoded) + 1
	}
	if end > len(encoded) {
		return 0, 0, len(encoded)
	}
	return tag, value, end
}

// readVarint returns an end beyond len(encoded) for a malformed varint.
func readVarint(encoded []byte, offset int) (value uint64, end int) {
	value, length := binary.Uvarint(encoded[min(offset, len(encoded)):])
	if length <= 0 {
		return 0, len(encoded) + 1
	}
	return value, offset + length
}
