package schema

// In the binary form, a zero value equals an absent field. A request therefore
// travels with its presence: which fields its JSON had. With that, a partition
// applies its own active version's rules, whichever version encoded the request.
//
// The presence of a struct is one varint for each field that any of its objects
// had, and a 0. A varint is the field's number, shifted left by two, and the flags below.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/protofield"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// presenceInAllFlag means that every object of the struct had the field.
	presenceInAllFlag = 1
	// presenceNestedFlag means that the field held an object. That struct's presence follows.
	presenceNestedFlag = 2
	presenceFlagBits   = 2
)

var errMalformedPresence = errors.New("field presence is malformed")

// fieldSet has one bit for each index into a struct's fields.
type fieldSet [MaxFieldCount / 64]uint64

func (s *fieldSet) add(index int)           { s[uint(index)/64] |= 1 << (uint(index) % 64) }
func (s *fieldSet) contains(index int) bool { return s[uint(index)/64]&(1<<(uint(index)%64)) != 0 }

// structPresence summarizes the objects of the struct whose first field is firstField.
type structPresence struct {
	firstField   *wire.Field
	inAny, inAll fieldSet
}

type presenceTable []structPresence

func (t presenceTable) find(fields []*wire.Field) int {
	return slices.IndexFunc(t, func(summary structPresence) bool { return len(fields) > 0 && summary.firstField == fields[0] })
}

func (t *presenceTable) addObject(fields []*wire.Field, present fieldSet) {
	if index := t.find(fields); index >= 0 {
		for word, bits := range present {
			(*t)[index].inAny[word] |= bits
			(*t)[index].inAll[word] &= bits
		}
	} else if len(fields) > 0 {
		*t = append(*t, structPresence{fields[0], present, present})
	}
}

func (t presenceTable) appendStruct(output []byte, fields []*wire.Field) []byte {
	summaryIndex := t.find(fields)
	for index, field := range fields {
		if !t[summaryIndex].inAny.contains(index) {
			continue
		}
		value := uint64(field.Number) << presenceFlagBits
		if t[summaryIndex].inAll.contains(index) {
			value |= presenceInAllFlag
		}
		// A struct without fields counts as an object, so that a later version's required field is missed.
		if field.Kind == wire.FieldKind_FIELD_KIND_STRUCT && (len(field.Fields) == 0 || t.find(field.Fields) >= 0) {
			output = t.appendStruct(protowire.AppendVarint(output, value|presenceNestedFlag), field.Fields)
		} else {
			output = protowire.AppendVarint(output, value)
		}
	}
	return append(output, 0)
}

// EncodeDeclaredPresence returns the presence of a request that has every one of fields.
func EncodeDeclaredPresence(fields []*wire.Field) []byte {
	var table presenceTable
	var addStruct func(fields []*wire.Field)
	addStruct = func(fields []*wire.Field) {
		var present fieldSet
		for index, field := range fields {
			present.add(index)
			addStruct(field.Fields)
		}
		table.addObject(fields, present)
	}
	addStruct(fields)
	return table.appendStruct(nil, fields)
}

// UnknownFieldError reports a field of a request that the handler does not have.
type UnknownFieldError struct {
	// numbers is the field's path, from the request inward.
	numbers []uint32
}

func (e *UnknownFieldError) Error() string {
	return fmt.Sprintf("field with the numbers %v: is unknown", e.numbers)
}

// Describe returns the error with the field's name in other, a version of the handler, or nil if other lacks the field too.
func (e *UnknownFieldError) Describe(other *wire.Handler) error {
	fields, path := other.Request, ""
	for _, number := range e.numbers {
		index := slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Number == number })
		if index < 0 {
			return nil
		}
		fields, path = fields[index].Fields, path+"."+fields[index].Name
	}
	return prefixPath(path[1:], errors.New("is unknown"))
}

// CheckPresence returns an error if the request had an unknown field, or lacked
// a required one. A caller that sends no presence vouches for its payload.
func (h *Handler) CheckPresence(presence []byte) error {
	if len(presence) == 0 {
		return nil
	}
	remainder, err := checkStructPresence(h.request, presence)
	if err == nil && len(remainder) > 0 {
		return errMalformedPresence
	}
	return err
}

func checkStructPresence(fields []compiledField, presence []byte) (remainder []byte, err error) {
	var inAll fieldSet
	for index := 0; ; index++ {
		if len(presence) == 0 {
			return nil, errMalformedPresence
		}
		value, length := uint64(presence[0]), 1
		if value >= 0x80 {
			if value, length = readMinimalVarint(presence, 0); length < 0 {
				return nil, errMalformedPresence
			}
		}
		if presence = presence[length:]; value == 0 {
			break
		}
		// Fields usually come in order.
		number := value >> presenceFlagBits
		if index == len(fields) || fields[index].tag/protofield.Number != number {
			if index = findFieldNumber(fields, number); index < 0 {
				return nil, &UnknownFieldError{[]uint32{uint32(number)}}
			}
		}
		if value&presenceInAllFlag != 0 {
			inAll.add(index)
		}
		if value&presenceNestedFlag == 0 {
			continue
		}
		if fields[index].kind != wire.FieldKind_FIELD_KIND_STRUCT {
			return nil, errMalformedPresence
		}
		if presence, err = checkStructPresence(fields[index].children, presence); err != nil {
			if unknown, isUnknown := errors.AsType[*UnknownFieldError](err); isUnknown {
				return nil, &UnknownFieldError{slices.Insert(unknown.numbers, 0, uint32(number))}
			}
			return nil, prefixPath(fields[index].Name, err)
		}
	}
	for index := range fields {
		if !fields[index].isOptional && !inAll.contains(index) {
			return nil, prefixPath(fields[index].Name, errors.New("is required"))
		}
	}
	return presence, nil
}

func findFieldNumber(fields []compiledField, number uint64) int {
	for index := range fields {
		if fields[index].tag/protofield.Number == number {
			return index
		}
	}
	return -1
}
