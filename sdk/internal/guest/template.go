package guest

import (
	"errors"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// TemplatePart is literal text, followed by a string field of the request if Path is not empty.
type TemplatePart struct {
	Literal string
	// Path leads through nested structs to the field.
	Path []*codec.Field
	// MaxBytes truncates the field's value, unless it is 0.
	MaxBytes int
}

// ParseTemplate checks template against the plan of a request.
func ParseTemplate(template string, request *codec.Plan) ([]TemplatePart, error) {
	var parts []TemplatePart
	for remaining := template; remaining != ""; {
		literal, rest, hasPlaceholder := strings.Cut(remaining, "{")
		placeholder, rest, isClosed := strings.Cut(rest, "}")
		part := TemplatePart{Literal: literal}
		var err error
		if hasPlaceholder != isClosed || strings.Contains(literal, "}") {
			err = errors.New("braces are unbalanced")
		} else if hasPlaceholder {
			err = part.parsePlaceholder(placeholder, request)
		}
		if err != nil {
			return nil, errors.New(`template "` + template + `": ` + err.Error())
		}
		parts, remaining = append(parts, part), rest
	}
	return parts, nil
}

func (t *TemplatePart) parsePlaceholder(placeholder string, plan *codec.Plan) error {
	path, lengthText, hasLength := strings.Cut(placeholder, ":")
	if hasLength {
		length, err := strconv.Atoi(lengthText)
		if err != nil || length < 1 {
			return errors.New(`length "` + lengthText + `" is not a positive integer`)
		}
		t.MaxBytes = length
	}
	for remaining := path; ; {
		name, rest, isNested := strings.Cut(remaining, ".")
		field := plan.GetField(name)
		if field == nil || field.Repeated || isNested && field.Kind != codec.KindStruct || !isNested && field.Kind != codec.KindString {
			return errors.New(`the request has no string field "` + path + `"`)
		}
		t.Path = append(t.Path, field)
		if !isNested {
			return nil
		}
		plan, remaining = field.Struct, rest
	}
}
