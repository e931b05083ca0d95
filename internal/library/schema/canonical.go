package schema

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/nivara-health/quorate/internal/library/protofield"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

var (
	errMalformedVarint = errors.New("varint is truncated or not minimal")
	errTruncated       = errors.New("value is truncated")
	errZeroValue       = errors.New("zero value must be omitted")
	errInvalidUTF8     = errors.New("string is not valid UTF-8")
)

// captures holds the values of the string fields that a handler's templates use.
type captures [MaxTemplateFields][]byte

// validateStruct checks that encoded is the canonical form of a struct. Equal
// values then have equal bytes, on which the request hash of dedup relies.
func validateStruct(fields []compiledField, encoded []byte, captured *captures) error {
	for offset, fieldIndex := 0, 0; offset < len(encoded); {
		tag := uint64(encoded[offset])
		if offset++; tag >= 0x80 {
			if tag, offset = readMinimalVarint(encoded, offset-1); offset < 0 {
				return errMalformedVarint
			}
		}
		for fieldIndex < len(fields) && fields[fieldIndex].tag < tag {
			fieldIndex++
		}
		if fieldIndex == len(fields) || fields[fieldIndex].tag != tag {
			return fmt.Errorf("field number %d is unknown, mistyped, repeated or out of order", tag>>3)
		}
		field := &fields[fieldIndex]
		var value uint64
		var err error
		if field.kind != wire.FieldKind_FIELD_KIND_FLOAT {
			value, offset = readMinimalVarint(encoded, offset)
		}
		switch {
		case offset < 0:
			err = errMalformedVarint
		case tag%protofield.Number == protofield.Varint:
			if value > field.maxValue {
				err = newRangeError(field.Field)
			}
		case field.kind == wire.FieldKind_FIELD_KIND_FLOAT:
			value, err = validateFloatField(field, encoded[offset:])
			offset += 8
		case value > uint64(len(encoded)-offset):
			err = errTruncated
		default:
			content := encoded[offset : offset+int(value)]
			switch offset += len(content); {
			case field.kind == wire.FieldKind_FIELD_KIND_STRUCT:
				err = validateStruct(field.children, content, captured)
			case field.kind == wire.FieldKind_FIELD_KIND_STRING && !isASCII(content) && !utf8.Valid(content):
				err = errInvalidUTF8
			case field.captureIndex >= 0:
				captured[field.captureIndex] = content
			}
		}
		if err == nil && !field.isRepeated {
			if fieldIndex++; value == 0 {
				err = errZeroValue
			}
		}
		if err != nil {
			return prefixPath(field.Name, err)
		}
	}
	return nil
}

// isASCII is inlined, and spares most strings the call of utf8.Valid.
func isASCII(text []byte) bool {
	var bits uint64
	for ; len(text) >= 8; text = text[8:] {
		bits |= binary.LittleEndian.Uint64(text)
	}
	for _, character := range text {
		bits |= uint64(character)
	}
	return bits&0x8080808080808080 == 0
}

// validateFloatField checks the value at the start of encoded.
func validateFloatField(field *compiledField, encoded []byte) (bits uint64, err error) {
	if len(encoded) < 8 {
		return 0, errTruncated
	}
	bits = binary.LittleEndian.Uint64(encoded)
	return bits, validateFloat(math.Float64frombits(bits), field.BitSize)
}

func validateFloat(value float64, bitSize uint32) error {
	if math.IsNaN(value) || math.IsInf(value, 0) || (value == 0 && math.Signbit(value)) {
		return errors.New("number is NaN, infinite or negative zero")
	}
	// The magnitude is compared first: converting an overflowing value is implementation-defined.
	if bitSize == 32 && (math.Abs(value) > math.MaxFloat32 || float64(float32(value)) != value) {
		return errors.New("number is not a float32")
	}
	return nil
}

// readMinimalVarint returns a negative end for a malformed or padded varint.
func readMinimalVarint(encoded []byte, offset int) (value uint64, end int) {
	if value, end = protofield.ReadVarint(encoded, offset); end > offset+1 && encoded[end-1] == 0 {
		end = -1
	}
	return value, end
}

func newRangeError(field *wire.Field) error {
	return fmt.Errorf("value is out of range for %s", formatElementType(field))
}
