package schema

import (
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/nivara-health/quorate/internal/library/protofield"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// maxValueJSONBytes bounds the JSON of one number or escaped byte, with its quotes and separators.
const maxValueJSONBytes = 32

var errBinaryString = errors.New("string is not valid UTF-8; declare a field for binary data as []byte")

// CheckRepresentable returns an error unless DecodeToJSON converts the encoded struct without changing a value.
// Its result is part of a command's outcome, so a change to its rules or messages needs a new protocol version.
func CheckRepresentable(fields []*wire.Field, encoded []byte) error {
	if err := checkValues(fields, encoded); err != nil {
		return err
	}
	// Each encoded byte yields at most one zero struct. Only a value that could pass the limit is converted.
	if (len(encoded)+1)*boundZeroJSONBytes(fields) <= MaxJSONOutputBytes {
		return nil
	}
	_, err := DecodeToJSON(fields, encoded)
	return err
}

func boundZeroJSONBytes(fields []*wire.Field) (byteCount int) {
	for _, field := range fields {
		byteCount += len(field.Name) + maxValueJSONBytes + boundZeroJSONBytes(field.Fields)
	}
	return byteCount
}

// checkValues examines strings and floats. It stops at malformed data, which the SDK's encoder cannot produce.
func checkValues(fields []*wire.Field, encoded []byte) error {
	for offset := 0; offset < len(encoded); {
		tag, value, end := protofield.Read(encoded, offset)
		if offset = end; end < 0 {
			return nil
		}
		// Nothing in ASCII is invalid: neither a string, nor a float in a struct, whose exponent would have a high bit.
		var content []byte
		if tag%protofield.Number == protofield.Bytes {
			if content = protofield.GetBytes(encoded, value, end); isASCII(content) {
				continue
			}
		} else if tag%protofield.Number != protofield.Fixed64 {
			continue
		}
		for _, field := range fields {
			if uint64(field.Number) != tag/protofield.Number {
				continue
			}
			if err := checkValue(field, tag, value, content); err != nil {
				return prefixPath(field.Name, err)
			}
			break
		}
	}
	return nil
}

// checkValue takes the bits of a float, or the content of any other value. It ignores one of the wrong wire type.
func checkValue(field *wire.Field, tag, bits uint64, content []byte) error {
	switch {
	case uint64(getWireType(field)) != tag%protofield.Number:
	case field.Kind == wire.FieldKind_FIELD_KIND_FLOAT:
		if number := math.Float64frombits(bits); math.IsNaN(number) || math.IsInf(number, 0) {
			return fmt.Errorf("number is %v, which JSON cannot represent", number)
		}
	case field.Kind == wire.FieldKind_FIELD_KIND_STRUCT:
		return checkValues(field.Fields, content)
	case field.Kind == wire.FieldKind_FIELD_KIND_STRING && !utf8.Valid(content):
		return errBinaryString
	}
	return nil
}
