package sdktest

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"unicode/utf8"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// checkRepresentable applies the runtime's rule that a value which leaves or enters a module has a JSON form.
// plan is nil for a handler without a result.
func checkRepresentable(plan *codec.Plan, encoded []byte) error {
	if plan == nil {
		return nil
	}
	value := reflect.New(plan.Type).UnsafePointer()
	plan.Decode(encoded, value)
	if path, err := findUnrepresentableField(plan, value); err != nil {
		return fmt.Errorf("field %s: %w", path, err)
	}
	return nil
}

func findUnrepresentableField(plan *codec.Plan, value unsafe.Pointer) (path string, err error) {
	for _, field := range plan.Fields {
		first, count := unsafe.Add(value, field.Offset), 1
		if field.Repeated {
			// Slices of all element types have one layout.
			list := *(*[]byte)(first)
			first, count = unsafe.Pointer(unsafe.SliceData(list)), len(list)
		}
		for index := range count {
			element := unsafe.Add(first, uintptr(index)*field.Size)
			if field.Kind != codec.KindStruct {
				if err := checkScalar(&field, element); err != nil {
					return field.Name, err
				}
			} else if path, err := findUnrepresentableField(field.Struct, element); err != nil {
				return field.Name + "." + path, err
			}
		}
	}
	return "", nil
}

func checkScalar(field *codec.Field, element unsafe.Pointer) error {
	var number float64
	switch {
	case field.Kind == codec.KindString && !utf8.ValidString(*(*string)(element)):
		return errors.New("string is not valid UTF-8; declare a field for binary data as []byte")
	case field.Kind == codec.KindFloat && field.Size == 4:
		number = float64(*(*float32)(element))
	case field.Kind == codec.KindFloat:
		number = *(*float64)(element)
	}
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return fmt.Errorf("number is %v, which JSON cannot represent", number)
	}
	return nil
}
