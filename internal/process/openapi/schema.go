package openapi

import (
	"encoding/json"
	"math"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// direction selects between the rules of schema.EncodeJSON and those of schema.DecodeToJSON.
type direction bool

const (
	directionRequest direction = true
	directionResult  direction = false
)

// describeStruct returns a JSON Schema. That of a result allows the fields that a later version adds.
func describeStruct(fields []*wire.Field, use direction) object {
	properties, required := orderedObject{}, []string{}
	for _, field := range fields {
		property := describeElement(field, use)
		if field.Nonzero {
			property["description"] = "Must not be 0 or empty. Omit it for its default."
		}
		if field.Repeated {
			property = object{"type": "array", "items": property}
		}
		properties = append(properties, member{field.Name, property})
		if !field.Optional {
			required = append(required, field.Name)
		}
	}
	schema := object{"type": "object", "properties": properties}
	if len(required) > 0 { // OpenAPI 3.0 refuses an empty list.
		schema["required"] = required
	}
	if use == directionRequest {
		schema["additionalProperties"] = false
	}
	return schema
}

// describeElement ignores field.Repeated.
func describeElement(field *wire.Field, use direction) object {
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_BOOL:
		return object{"type": "boolean"}
	case wire.FieldKind_FIELD_KIND_INT:
		maximum := int64(math.MaxInt64) >> (64 - field.BitSize)
		return object{"type": "integer", "format": getIntegerFormat(uint64(maximum)), "minimum": -maximum - 1, "maximum": maximum}
	case wire.FieldKind_FIELD_KIND_UINT:
		maximum := uint64(math.MaxUint64) >> (64 - field.BitSize)
		return object{"type": "integer", "format": getIntegerFormat(maximum), "minimum": 0, "maximum": maximum}
	case wire.FieldKind_FIELD_KIND_FLOAT:
		number := object{"type": "number", "format": "double"}
		if field.BitSize == 32 {
			number["format"] = "float"
		}
		if use == directionRequest {
			return number
		}
		return object{"oneOf": []object{number, {"type": "string", "enum": []string{"NaN", "Infinity", "-Infinity"}}}}
	case wire.FieldKind_FIELD_KIND_STRING:
		return object{"type": "string"}
	case wire.FieldKind_FIELD_KIND_BYTES:
		return object{"type": "string", "format": "byte"}
	default:
		return describeStruct(field.Fields, use)
	}
}

// getIntegerFormat prefers int32 and int64, which every code generator knows.
func getIntegerFormat(maximum uint64) string {
	switch {
	case maximum <= math.MaxInt32:
		return "int32"
	case maximum <= math.MaxInt64:
		return "int64"
	default:
		return "uint64"
	}
}

// orderedObject is a JSON object that keeps the order of its members, as generated code then does.
type orderedObject []member

type member struct {
	// name needs no escape.
	name  string
	value any
}

// MarshalJSON implements json.Marshaler.
func (o orderedObject) MarshalJSON() ([]byte, error) {
	output := []byte{'{'}
	for index, next := range o {
		value, err := json.Marshal(next.value)
		if err != nil {
			return nil, err
		}
		if index > 0 {
			output = append(output, ',')
		}
		output = append(append(strconv.AppendQuote(output, next.name), ':'), value...)
	}
	return append(output, '}'), nil
}
