// Package protofield reads the fields of an encoded Protocol Buffers message in place.
//
// It serves the few messages that every replica reads for every command. Their generated decoders allocate each nested
// message, and repeat the varint loop for each field, so that most of their time goes to fetching instructions.
package protofield

import (
	"errors"
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is for the callers of Read to return.
var ErrMalformed = errors.New("a field is truncated, or has an invalid tag or length")

// A tag is a field's number times Number, plus its wire type.
const (
	Number  = 1 << 3
	Varint  = uint64(protowire.VarintType)
	Fixed64 = uint64(protowire.Fixed64Type)
	Bytes   = uint64(protowire.BytesType)
)

// Read returns the field of message that begins at offset, and the offset of its end. For a malformed field, tag is 0
// and end is negative. value is the length for the wire type Bytes, and is 0 for a group or a fixed32.
func Read(message []byte, offset int) (tag, value uint64, end int) {
	if offset+1 < len(message) {
		tag, value, end = uint64(message[offset]), uint64(message[offset+1]), offset+2
		if tag|value < 0x80 && tag >= Number {
			if tag%Number == Varint {
				return tag, value, end
			}
			if end += int(value); tag%Number == Bytes && end <= len(message) {
				return tag, value, end
			}
		}
	}
	return readLongField(message, offset)
}

func readLongField(message []byte, offset int) (tag, value uint64, end int) {
	if tag, end = ReadVarint(message, offset); end < 0 || tag < Number || tag/Number > math.MaxInt32 {
		return 0, 0, -1
	}
	var length int
	switch tag % Number {
	case Varint:
		if value, end = ReadVarint(message, end); end < 0 {
			return 0, 0, -1
		}
		return tag, value, end
	case Bytes:
		if value, end = ReadVarint(message, end); end < 0 || value > uint64(len(message)-end) {
			return 0, 0, -1
		}
		return tag, value, end + int(value)
	case Fixed64:
		value, length = protowire.ConsumeFixed64(message[end:])
	default:
		length = protowire.ConsumeFieldValue(protowire.Number(tag/Number), protowire.Type(tag%Number), message[end:])
	}
	if length < 0 {
		return 0, 0, -1
	}
	return tag, value, end + length
}

// ReadVarint returns the varint at offset, and the offset of its end, which is negative if it is truncated or overflows.
func ReadVarint(message []byte, offset int) (value uint64, end int) {
	for shift := uint(0); offset < len(message); shift += 7 {
		next := uint64(message[offset])
		if offset++; shift == 63 && next > 1 {
			break
		}
		if value |= next & 0x7F << (shift & 63); next < 0x80 {
			return value, offset
		}
	}
	return 0, -1
}

// GetBytes returns the content of a field of the wire type Bytes, given the results of Read. It aliases message.
func GetBytes(message []byte, length uint64, end int) []byte {
	return message[end-int(length) : end : end]
}

// GetString is GetBytes for a string. message must not change while that is in use.
func GetString(message []byte, length uint64, end int) string {
	content := message[end-int(length) : end]
	return unsafe.String(unsafe.SliceData(content), len(content))
}
