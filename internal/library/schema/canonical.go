package schema

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

var (
	errMalformedVarint = errors.New("varint is truncated or not minimal")
	errTruncated       = errors.New("value is truncated")
	errInvalidUTF8     = errors.New("string is not valid UTF-8")
)

// captures holds the values of the string fields that a handler's templates use.
type captures [MaxTemplateFields][]byte

// validateStruct checks that encoded is the canonical form of a struct. Equal
// values then have equal bytes, on which the request hash of dedup relies.
func validateStruct(fields []compiledField, encoded []byte, captured *captures) error {
	fieldIndex := 0
	for len(encoded) > 0 {
		tag, tagLength := consumeMinimalVarint(encoded)
		if tagLength < 0 {
			return errMalformedVarint
		}
		for fieldIndex < len(fields) && fields[fieldIndex].tag < tag {
			fieldIndex++
		}
		if fieldIndex == len(fields) || fields[fieldIndex].tag != tag {
			return fmt.Errorf("field number %d is unknown, mistyped, repeated or out of order", tag>>3)
		}
		field := &fields[fieldIndex]
		valueLength, isZero, err := validateValue(field, encoded[tagLength:], captured)
		if err != nil {
			return prefixPath(field.Name, err)
		}
		if !field.Repeated {
			if isZero {
				return prefixPath(field.Name, errors.New("zero value must be omitted"))
			}
			fieldIndex++
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return nil
}

// validateValue checks the value at the start of encoded.
func validateValue(field *compiledField, encoded []byte, captured *captures) (length int, isZero bool, err error) {
	if field.Kind == wire.FieldKind_FIELD_KIND_FLOAT {
		if len(encoded) < 8 {
			return 0, false, errTruncated
		}
		bits := binary.LittleEndian.Uint64(encoded)
		return 8, bits == 0, validateFloat(math.Float64frombits(bits), field.BitSize)
	}
	value, length := consumeMinimalVarint(encoded)
	if length < 0 {
		return 0, false, errMalformedVarint
	}
	if protowire.Type(field.tag&7) == protowire.VarintType {
		// Zigzag encoding maps a signed integer onto an unsigned one of the same size.
		if value>>max(field.BitSize, 1) != 0 {
			err = newRangeError(field.Field)
		}
		return length, value == 0, err
	}
	if value > uint64(len(encoded)-length) {
		return 0, false, errTruncated
	}
	content := encoded[length : length+int(value)]
	switch {
	case field.Kind == wire.FieldKind_FIELD_KIND_STRUCT:
		err = validateStruct(field.children, content, captured)
	case field.Kind == wire.FieldKind_FIELD_KIND_STRING && !utf8.Valid(content):
		err = errInvalidUTF8
	case field.captureIndex >= 0:
		captured[field.captureIndex] = content
	}
	return length + len(content), value == 0, err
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

// consumeMinimalVarint returns a negative length for a malformed or padded varint.
func consumeMinimalVarint(encoded []byte) (value uint64, length int) {
	if len(encoded) > 0 && encoded[0] < 0x80 {
		return uint64(encoded[0]), 1
	}
	value, length = protowire.ConsumeVarint(encoded)
	if length < 0 || encoded[length-1] == 0 {
		return 0, -1
	}
	return value, length
}

func newRangeError(field *wire.Field) error {
	return fmt.Errorf("value is out of range for %s", formatElementType(field))
}
