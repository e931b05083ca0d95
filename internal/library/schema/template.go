package schema

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// segment is literal text, followed by a captured field unless captureIndex is -1.
type segment struct {
	literal      string
	captureIndex int
	maxBytes     int
}

type template []segment

func (s *segment) getValue(captured *captures) []byte {
	if s.captureIndex < 0 {
		return nil
	}
	value := captured[s.captureIndex]
	return value[:min(len(value), s.maxBytes)]
}

func (t template) getLength(captured *captures) int {
	length := 0
	for index := range t {
		length += len(t[index].literal) + len(t[index].getValue(captured))
	}
	return length
}

func (t template) appendText(buffer []byte, captured *captures) []byte {
	for index := range t {
		if t[index].literal != "" {
			buffer = append(buffer, t[index].literal...)
		}
		if t[index].captureIndex >= 0 {
			buffer = append(buffer, t[index].getValue(captured)...)
		}
	}
	return buffer
}

func (h *Handler) compileTemplate(text string) (template, error) {
	if len(text) > MaxTemplateBytes {
		return nil, fmt.Errorf("template has %d bytes, expected at most %d", len(text), MaxTemplateBytes)
	}
	var compiled template
	for remainder := text; remainder != ""; {
		literal, afterBrace, isOpened := strings.Cut(remainder, "{")
		placeholder, afterPlaceholder, isClosed := strings.Cut(afterBrace, "}")
		if isOpened != isClosed || strings.Contains(literal, "}") {
			return nil, fmt.Errorf("template %q has unbalanced braces", text)
		}
		next := segment{literal: literal, captureIndex: -1}
		if isOpened {
			if err := h.bindPlaceholder(&next, placeholder); err != nil {
				return nil, fmt.Errorf("template %q: %w", text, err)
			}
		}
		compiled, remainder = append(compiled, next), afterPlaceholder
	}
	return compiled, nil
}

func (h *Handler) bindPlaceholder(target *segment, placeholder string) error {
	path, prefixText, hasPrefix := strings.Cut(placeholder, ":")
	target.maxBytes = math.MaxInt
	if hasPrefix {
		prefixLength, err := strconv.ParseUint(prefixText, 10, 16)
		if err != nil || prefixLength == 0 {
			return errors.New("prefix length must be 1 to 65535")
		}
		target.maxBytes = int(prefixLength)
	}
	field := findRequiredField(h.request, path)
	if field == nil || field.Kind != wire.FieldKind_FIELD_KIND_STRING {
		return fmt.Errorf("%q is not a required string field of the request", path)
	}
	if field.captureIndex < 0 {
		if len(h.capturePaths) == MaxTemplateFields {
			return fmt.Errorf("templates use more than %d fields", MaxTemplateFields)
		}
		field.captureIndex, h.capturePaths = int8(len(h.capturePaths)), append(h.capturePaths, path)
	}
	target.captureIndex = int(field.captureIndex)
	return nil
}

// findRequiredField follows a dotted path through fields that are neither optional nor lists.
func findRequiredField(fields []compiledField, path string) *compiledField {
	name, remainder, isNested := strings.Cut(path, ".")
	index := slices.IndexFunc(fields, func(field compiledField) bool { return field.Name == name })
	if index < 0 || fields[index].Optional || fields[index].Repeated {
		return nil
	}
	if isNested {
		return findRequiredField(fields[index].children, remainder)
	}
	return &fields[index]
}
