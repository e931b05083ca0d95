package schema

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// MaxJSONOutputBytes bounds the JSON of one value, in which zero values take space.
const MaxJSONOutputBytes = 64 << 20

// record is one tag and value of an encoded struct.
type record struct {
	number   uint32
	wireType protowire.Type
	scalar   uint64
	content  []byte
}

// DecodeToJSON converts an encoded struct to a JSON object. Fields appear in
// declaration order; only optional fields with a zero value are omitted.
// Unknown field numbers are skipped.
func DecodeToJSON(fields []*wire.Field, encoded []byte) ([]byte, error) {
	return AppendJSON(make([]byte, 0, 32*len(fields)+2*len(encoded)), fields, encoded)
}

// AppendJSON appends the result of DecodeToJSON to output.
func AppendJSON(output []byte, fields []*wire.Field, encoded []byte) ([]byte, error) {
	if len(output) > MaxJSONOutputBytes {
		return nil, fmt.Errorf("JSON exceeds %d bytes", MaxJSONOutputBytes)
	}
	var storage [12]record
	records, err := parseRecords(storage[:0], encoded)
	if err != nil {
		return nil, err
	}
	output = append(output, '{')
	firstFieldOffset := len(output)
	for _, field := range fields {
		values := selectRecords(records, field.Number)
		if len(values) == 0 && field.Optional {
			continue
		}
		if len(output) > firstFieldOffset {
			output = append(output, ',')
		}
		// Compile allows no character in a name that needs an escape.
		output = append(append(append(output, '"'), field.Name...), '"', ':')
		if output, err = appendField(output, field, values); err != nil {
			return nil, prefixPath(field.Name, err)
		}
	}
	return append(output, '}'), nil
}

// parseRecords appends the records of encoded to records, sorted by number.
func parseRecords(records []record, encoded []byte) ([]record, error) {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		encoded = encoded[length:]
		next := record{number: uint32(number), wireType: wireType}
		switch wireType {
		case protowire.VarintType:
			next.scalar, length = protowire.ConsumeVarint(encoded)
		case protowire.Fixed64Type:
			next.scalar, length = protowire.ConsumeFixed64(encoded)
		case protowire.BytesType:
			next.content, length = protowire.ConsumeBytes(encoded)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if length < 0 {
			return nil, fmt.Errorf("field number %d: %w", number, protowire.ParseError(length))
		}
		records, encoded = append(records, next), encoded[length:]
	}
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.number, b.number) })
	return records, nil
}

func selectRecords(records []record, number uint32) []record {
	start, _ := slices.BinarySearchFunc(records, number, func(r record, number uint32) int { return cmp.Compare(r.number, number) })
	end := start
	for end < len(records) && records[end].number == number {
		end++
	}
	return records[start:end]
}

func appendField(output []byte, field *wire.Field, values []record) (_ []byte, err error) {
	if !field.Repeated {
		if len(values) == 0 {
			return appendValue(output, field, record{wireType: getWireType(field)})
		}
		return appendValue(output, field, values[len(values)-1])
	}
	output = append(output, '[')
	for index, value := range values {
		if index > 0 {
			output = append(output, ',')
		}
		if output, err = appendValue(output, field, value); err != nil {
			return nil, prefixPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return append(output, ']'), nil
}

func appendValue(output []byte, field *wire.Field, value record) ([]byte, error) {
	if value.wireType != getWireType(field) {
		return nil, errors.New("wire type does not match " + formatElementType(field))
	}
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_BOOL:
		return strconv.AppendBool(output, value.scalar != 0), nil
	case wire.FieldKind_FIELD_KIND_INT:
		return strconv.AppendInt(output, protowire.DecodeZigZag(value.scalar), 10), nil
	case wire.FieldKind_FIELD_KIND_UINT:
		return strconv.AppendUint(output, value.scalar, 10), nil
	case wire.FieldKind_FIELD_KIND_FLOAT:
		return appendFloat(output, math.Float64frombits(value.scalar), int(field.BitSize)), nil
	case wire.FieldKind_FIELD_KIND_STRING:
		// Invalid UTF-8 becomes U+FFFD only in an intent of protocol version 1, whose body may never change.
		// Every other value has passed CheckRepresentable.
		output, _ = jsontext.AppendQuote(output, value.content)
		return output, nil
	case wire.FieldKind_FIELD_KIND_BYTES:
		return append(base64.StdEncoding.AppendEncode(append(output, '"'), value.content), '"'), nil
	default:
		return AppendJSON(output, field.Fields, value.content)
	}
}

// appendFloat writes the values that JSON lacks as strings, as the JSON mapping of Protocol Buffers does.
func appendFloat(output []byte, value float64, bitSize int) []byte {
	if bitSize == 32 {
		value = float64(float32(value))
	}
	switch {
	case math.IsNaN(value):
		return append(output, `"NaN"`...)
	case math.IsInf(value, 1):
		return append(output, `"Infinity"`...)
	case math.IsInf(value, -1):
		return append(output, `"-Infinity"`...)
	default:
		return jsontext.AppendFloat(output, value, bitSize)
	}
}
