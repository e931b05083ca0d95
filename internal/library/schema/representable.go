package schema

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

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
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return nil
		}
		encoded = encoded[tagLength:]
		length := protowire.ConsumeFieldValue(number, wireType, encoded)
		if length < 0 {
			return nil
		}
		value := encoded[:length]
		if encoded = encoded[length:]; wireType == protowire.VarintType {
			continue
		}
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == uint32(number) })
		if index < 0 || getWireType(fields[index]) != wireType {
			continue
		}
		if err := checkValue(fields[index], value); err != nil {
			return prefixPath(fields[index].Name, err)
		}
	}
	return nil
}

func checkValue(field *wire.Field, value []byte) error {
	if field.Kind == wire.FieldKind_FIELD_KIND_FLOAT {
		bits, _ := protowire.ConsumeFixed64(value)
		if number := math.Float64frombits(bits); math.IsNaN(number) || math.IsInf(number, 0) {
			return fmt.Errorf("number is %v, which JSON cannot represent", number)
		}
		return nil
	}
	content, _ := protowire.ConsumeBytes(value)
	if field.Kind == wire.FieldKind_FIELD_KIND_STRUCT {
		return checkValues(field.Fields, content)
	}
	if field.Kind == wire.FieldKind_FIELD_KIND_STRING && !utf8.Valid(content) {
		return errBinaryString
	}
	return nil
}
