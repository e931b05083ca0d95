package sdktest

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

var placeholderPattern = regexp.MustCompile(`\{([^{}:]*)(?::([1-9][0-9]{0,3}))?\}`)

// declarations are a handler's templates, expanded for one request.
type declarations struct {
	entities []string
	rows     map[rowAddress]bool
}

func expandDeclarations(handler *guest.Handler, request unsafe.Pointer) (declarations, error) {
	expanded, readField := declarations{rows: map[rowAddress]bool{}}, newFieldReader(handler.Request, request)
	for _, declaration := range handler.Entities {
		id, err := expandTemplate(declaration.IDTemplate, readField)
		if err != nil {
			return expanded, err
		}
		entity := declaration.EntityType + ":" + id
		expanded.entities = append(expanded.entities, entity)
		for _, row := range declaration.Rows {
			key, err := expandTemplate(row.KeyTemplate, readField)
			if err != nil {
				return expanded, err
			}
			expanded.rows[rowAddress{entity, row.Table, key}] = true
		}
	}
	return expanded, nil
}

// fieldReader returns a required string field of a request.
type fieldReader func(path string) (text string, found bool)

// newFieldReader reads a zero request if request is nil.
func newFieldReader(plan *codec.Plan, request unsafe.Pointer) fieldReader {
	if request == nil {
		request = reflect.New(plan.Type).UnsafePointer()
	}
	return func(path string) (string, bool) { return readStringField(plan, request, path) }
}

func expandTemplate(template string, readField fieldReader) (expanded string, err error) {
	if strings.ContainsAny(placeholderPattern.ReplaceAllString(template, ""), "{}") {
		return "", fmt.Errorf("template %q has a malformed placeholder, expected {field} or {field:length}", template)
	}
	expanded = placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		match := placeholderPattern.FindStringSubmatch(placeholder)
		value, found := readField(match[1])
		if !found {
			err = fmt.Errorf("template %q: %q is not a required string field of the request", template, match[1])
		}
		if maxBytes, _ := strconv.Atoi(match[2]); 0 < maxBytes && maxBytes < len(value) {
			return value[:maxBytes]
		}
		return value
	})
	return expanded, err
}

func readStringField(plan *codec.Plan, value unsafe.Pointer, path string) (text string, found bool) {
	name, remainingPath, isNested := strings.Cut(path, ".")
	field := plan.GetField(name)
	switch {
	case field == nil || field.Repeated || field.Optional:
		return "", false
	case isNested && field.Kind == codec.KindStruct:
		return readStringField(field.Struct, unsafe.Add(value, field.Offset), remainingPath)
	case !isNested && field.Kind == codec.KindString:
		return *(*string)(unsafe.Add(value, field.Offset)), true
	}
	return "", false
}
