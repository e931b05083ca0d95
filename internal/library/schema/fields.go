package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// compiledField is a validated field. A struct's fields are sorted by number.
// It repeats what the validation of a request needs, which then does not load Field.
type compiledField struct {
	*wire.Field
	tag uint64
	// maxValue bounds a varint. Zigzag encoding maps a signed integer onto an unsigned one of the same size.
	maxValue uint64
	children []compiledField
	kind     wire.FieldKind
	// captureIndex locates the field's value among a handler's template inputs; -1 if unused.
	captureIndex           int8
	isRepeated, isOptional bool
}

func compileStruct(fields []*wire.Field, depth int) ([]compiledField, error) {
	if depth > MaxDepth {
		return nil, fmt.Errorf("structs are nested deeper than %d", MaxDepth)
	}
	if len(fields) > MaxFieldCount {
		return nil, fmt.Errorf("struct has %d fields, expected at most %d", len(fields), MaxFieldCount)
	}
	compiled := make([]compiledField, len(fields))
	for index, field := range fields {
		err := validateField(field, fields[:index])
		var children []compiledField
		if err == nil && field.Kind == wire.FieldKind_FIELD_KIND_STRUCT {
			children, err = compileStruct(field.Fields, depth+1)
		}
		if err != nil {
			return nil, prefixPath(fmt.Sprintf("%.64s", field.GetName()), err)
		}
		compiled[index] = compiledField{
			Field: field, tag: getTag(field), maxValue: 1<<max(field.BitSize, 1) - 1, children: children,
			kind: field.Kind, captureIndex: -1, isRepeated: field.Repeated, isOptional: field.Optional,
		}
	}
	slices.SortFunc(compiled, func(a, b compiledField) int { return cmp.Compare(a.Number, b.Number) })
	return compiled, nil
}

func validateField(field *wire.Field, earlierFields []*wire.Field) error {
	if err := validateName(field.GetName()); err != nil {
		return err
	}
	if strings.Contains(field.Name, ".") {
		return errors.New("name contains a dot")
	}
	if field.Number < 1 || field.Number > uint32(protowire.MaxValidNumber) {
		return fmt.Errorf("number is %d, expected 1 to %d", field.Number, protowire.MaxValidNumber)
	}
	for _, earlier := range earlierFields {
		if earlier.Number == field.Number || earlier.Name == field.Name {
			return fmt.Errorf("repeats the name or number of field %q (%d)", earlier.Name, earlier.Number)
		}
	}
	if field.Kind != wire.FieldKind_FIELD_KIND_STRUCT && len(field.Fields) > 0 {
		return errors.New("has fields but is not a struct")
	}
	var bitSizes []uint32
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_INT, wire.FieldKind_FIELD_KIND_UINT:
		bitSizes = []uint32{8, 16, 32, 64}
	case wire.FieldKind_FIELD_KIND_FLOAT:
		bitSizes = []uint32{32, 64}
	case wire.FieldKind_FIELD_KIND_BOOL, wire.FieldKind_FIELD_KIND_STRING,
		wire.FieldKind_FIELD_KIND_BYTES, wire.FieldKind_FIELD_KIND_STRUCT:
		bitSizes = []uint32{0}
	default:
		return fmt.Errorf("kind %d is unknown", field.Kind)
	}
	if !slices.Contains(bitSizes, field.BitSize) {
		return fmt.Errorf("bit size is %d, expected one of %v", field.BitSize, bitSizes)
	}
	return nil
}

func getWireType(field *wire.Field) protowire.Type {
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_BOOL, wire.FieldKind_FIELD_KIND_INT, wire.FieldKind_FIELD_KIND_UINT:
		return protowire.VarintType
	case wire.FieldKind_FIELD_KIND_FLOAT:
		return protowire.Fixed64Type
	default:
		return protowire.BytesType
	}
}

func getTag(field *wire.Field) uint64 {
	return protowire.EncodeTag(protowire.Number(field.Number), getWireType(field))
}

// formatElementType returns a name such as "int64", ignoring field.Repeated.
func formatElementType(field *wire.Field) string {
	name := strings.ToLower(strings.TrimPrefix(field.Kind.String(), "FIELD_KIND_"))
	if field.BitSize != 0 {
		return fmt.Sprint(name, field.BitSize)
	}
	return name
}

// FormatType returns the name of a field's type, such as "int64" or "list of string".
func FormatType(field *wire.Field) string {
	if field.Repeated {
		return "list of " + formatElementType(field)
	}
	return formatElementType(field)
}

// fieldError is a fault at a path such as "lines[2].billed_cents".
type fieldError struct {
	path  string
	fault error
}

func (e *fieldError) Error() string { return fmt.Sprintf("field %s: %v", e.path, e.fault) }

// prefixPath puts a field name or a "[index]" in front of the path of err.
func prefixPath(segment string, err error) error {
	var inner *fieldError
	if !errors.As(err, &inner) {
		return &fieldError{segment, err}
	}
	if !strings.HasPrefix(inner.path, "[") {
		segment += "."
	}
	return &fieldError{segment + inner.path, inner.fault}
}
