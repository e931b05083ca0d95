// Package codec converts tagged Go structs to and from their canonical binary form.
//
// Reflection runs once per type and produces a Plan of field offsets; encoding
// and decoding follow the Plan through unsafe pointers. In Wasm the sandbox
// follows it instead (layout.go), and only decodes unusual data with this package.
package codec

import (
	"errors"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// Limits of a struct type.
const (
	MaxFieldNumber = 1<<29 - 1
	MaxNameBytes   = 64
	MaxDepth       = 16
)

// Kind is the type of a field's values. The numbers are those of the manifest.
type Kind uint8

// The kinds of field.
const (
	KindBool Kind = iota + 1
	KindInt
	KindUint
	KindFloat
	KindString
	KindBytes
	KindStruct
)

// Wire types of the Protocol Buffers format.
const (
	wireVarint  = 0
	wireFixed64 = 1
	wireBytes   = 2
)

// UnknownFields holds the encoded fields that a Plan does not list, in ascending order.
type UnknownFields struct{ encoded string }

// Field is one numbered field of a Plan.
type Field struct {
	Number   uint64
	Name     string
	Kind     Kind
	Repeated bool
	Optional bool
	// Nonzero implies Optional. A JSON request must not state the field's zero value.
	Nonzero bool
	// Offset is the field's position in its struct, and Size the size of one value, in bytes.
	Offset, Size uintptr
	// Struct is set for KindStruct.
	Struct *Plan

	tag       uint64
	sliceType reflect.Type
	pool      elementPool
}

// Plan describes the layout of a struct type. It is safe for concurrent use until ReserveLists.
type Plan struct {
	Type reflect.Type
	// Fields are sorted by number.
	Fields []Field
	// HostIndex identifies the plan to the sandbox.
	HostIndex uint32

	// isRow selects whether unknown fields are preserved, at unknownOffset, or dropped.
	isRow            bool
	hasUnknownFields bool
	unknownOffset    uintptr
}

// NewPlan returns the plan of a request, result or payload. It drops unknown fields.
func NewPlan(structType reflect.Type) (*Plan, error) { return buildPlan(structType, false, 1) }

// NewRowPlan returns the plan of a row. It preserves unknown fields at every depth.
func NewRowPlan(structType reflect.Type) (*Plan, error) { return buildPlan(structType, true, 1) }

// ValidateName checks the name of a module, handler, entity type, table, effect or field.
func ValidateName(name string) error {
	isValid := name != "" && len(name) <= MaxNameBytes && 'a' <= name[0] && name[0] <= 'z'
	for _, character := range []byte(name) {
		isValid = isValid && ('a' <= character && character <= 'z' || '0' <= character && character <= '9' || character == '_')
	}
	if !isValid {
		return errors.New(`name "` + name + `" is invalid, expected 1 to 64 of a-z, 0-9 and _, starting with a letter`)
	}
	return nil
}

// GetField returns the field with the given JSON name, or nil.
func (p *Plan) GetField(name string) *Field {
	for index := range p.Fields {
		if p.Fields[index].Name == name {
			return &p.Fields[index]
		}
	}
	return nil
}

func buildPlan(structType reflect.Type, isRow bool, depth int) (*Plan, error) {
	if structType.Kind() != reflect.Struct {
		return nil, errors.New("type " + structType.String() + " is not a struct")
	}
	if depth > MaxDepth {
		return nil, errors.New("type " + structType.String() + " is recursive or nested more than 16 deep")
	}
	plan := &Plan{Type: structType, isRow: isRow}
	if err := plan.addFields(structType, 0, depth); err != nil {
		return nil, err
	}
	if isRow && !plan.hasUnknownFields {
		return nil, errors.New("type " + structType.String() + " is stored in a row and must embed sdk.UnknownFields directly")
	}
	return plan, nil
}

// addFields adds the fields of structType, and those of the structs that it embeds without a tag.
func (p *Plan) addFields(structType reflect.Type, baseOffset uintptr, depth int) error {
	for index := range structType.NumField() {
		structField := structType.Field(index)
		offset := baseOffset + structField.Offset
		tag := structField.Tag.Get("quorate")
		var err error
		switch {
		case tag == "-":
		case structField.Type == reflect.TypeFor[UnknownFields]():
			// That of an embedded struct is lost, or copied from another row, when the struct is assigned.
			if structType == p.Type {
				p.hasUnknownFields, p.unknownOffset = true, offset
			}
		case tag == "" && structField.Anonymous && structField.Type.Kind() == reflect.Struct:
			err = p.addFields(structField.Type, offset, depth)
		default:
			err = p.addField(structField.Type, tag, offset, depth)
		}
		if err != nil {
			return errors.New("field " + structType.String() + "." + structField.Name + ": " + err.Error())
		}
	}
	return nil
}

func (p *Plan) addField(fieldType reflect.Type, tag string, offset uintptr, depth int) error {
	field, err := parseTag(tag)
	if err != nil {
		return err
	}
	field.Offset = offset
	if err := field.setType(fieldType); err != nil {
		return err
	}
	if field.Nonzero && (field.Repeated || field.Kind != KindInt && field.Kind != KindUint && field.Kind != KindString) {
		return errors.New("type " + fieldType.String() + " has the option nonzero, expected an integer or a string")
	}
	if field.Kind == KindStruct {
		if field.Repeated {
			fieldType = fieldType.Elem()
		}
		if field.Struct, err = buildPlan(fieldType, p.isRow, depth+1); err != nil {
			return err
		}
	}
	if p.GetField(field.Name) != nil {
		return errors.New(`name "` + field.Name + `" is used twice`)
	}
	index := 0
	for index < len(p.Fields) && p.Fields[index].Number < field.Number {
		index++
	}
	if index < len(p.Fields) && p.Fields[index].Number == field.Number {
		return errors.New("number " + strconv.FormatUint(field.Number, 10) + " is used twice")
	}
	p.Fields = slices.Insert(p.Fields, index, field)
	return nil
}

func parseTag(tag string) (Field, error) {
	numberText, rest, _ := strings.Cut(tag, ",")
	name, option, hasOption := strings.Cut(rest, ",")
	number, err := strconv.Atoi(numberText)
	if err != nil || number < 1 || number > MaxFieldNumber || hasOption && option != "optional" && option != "nonzero" {
		return Field{}, errors.New(`tag "` + tag + `" is invalid, expected quorate:"NUMBER,NAME", ` +
			`quorate:"NUMBER,NAME,optional", quorate:"NUMBER,NAME,nonzero" or quorate:"-", with NUMBER from 1 to 536870911`)
	}
	return Field{Number: uint64(number), Name: name, Optional: hasOption, Nonzero: option == "nonzero"}, ValidateName(name)
}

func (f *Field) setType(fieldType reflect.Type) error {
	valueType := fieldType
	if fieldType.Kind() == reflect.Slice && !isByteSlice(fieldType) {
		f.Repeated, f.sliceType, valueType = true, fieldType, fieldType.Elem()
	}
	wireType := uint64(wireVarint)
	switch kind := valueType.Kind(); {
	case kind == reflect.Bool:
		f.Kind = KindBool
	case reflect.Int <= kind && kind <= reflect.Int64:
		f.Kind = KindInt
	case reflect.Uint <= kind && kind <= reflect.Uint64:
		f.Kind = KindUint
	case kind == reflect.Float32 || kind == reflect.Float64:
		f.Kind, wireType = KindFloat, wireFixed64
	case kind == reflect.String:
		f.Kind, wireType = KindString, wireBytes
	case isByteSlice(valueType):
		f.Kind, wireType = KindBytes, wireBytes
	case kind == reflect.Struct && valueType.PkgPath() != "time":
		f.Kind, wireType = KindStruct, wireBytes
	default:
		return errors.New("type " + fieldType.String() +
			" is not supported, expected a bool, integer, float, string, []byte, tagged struct or a slice of these")
	}
	f.Size, f.tag = valueType.Size(), f.Number<<3|wireType
	return nil
}

func isByteSlice(valueType reflect.Type) bool {
	return valueType.Kind() == reflect.Slice && valueType.Elem().Kind() == reflect.Uint8
}
