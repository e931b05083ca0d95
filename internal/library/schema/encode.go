package schema

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const maxPooledBufferBytes = 64 << 10

var (
	byteOrderMark = []byte("\uFEFF")
	// The encoder detects duplicates itself, more cheaply and with their path.
	tokenizerOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true)}
	encoderPool      = sync.Pool{New: func() any { return &encoder{} }}
)

// span is the part of encoder.output that holds one field.
type span struct {
	number     uint32
	start, end int
}

type encoder struct {
	json      []byte
	input     bytes.Buffer
	tokenizer jsontext.Decoder
	output    []byte
	scratch   []byte
	// spans is a stack with the fields of every open object.
	spans    []span
	presence presenceTable
}

// EncodeJSON converts one JSON object to the canonical binary form of fields,
// which must come from a manifest that Compile accepts. Key order, white space,
// escapes and a leading byte-order mark make no difference.
func EncodeJSON(fields []*wire.Field, json []byte) ([]byte, error) {
	payload, _, err := EncodeRequest(fields, json)
	return payload, err
}

// EncodeRequest is EncodeJSON that also returns the input of Handler.CheckPresence.
func EncodeRequest(fields []*wire.Field, json []byte) (payload, presence []byte, err error) {
	e := encoderPool.Get().(*encoder)
	defer e.release()
	e.json = bytes.TrimPrefix(json, byteOrderMark)
	// The tokenizer reads a bytes.Buffer in place.
	e.input = *bytes.NewBuffer(e.json)
	e.tokenizer.Reset(&e.input, tokenizerOptions...)
	if err := e.encodeObject(fields); err != nil {
		return nil, nil, err
	}
	endOffset := e.tokenizer.InputOffset()
	if len(bytes.TrimLeft(e.json[endOffset:], " \t\r\n")) > 0 {
		return nil, nil, fmt.Errorf("unexpected data after the JSON object, which ends at byte %d", endOffset)
	}
	payloadLength := len(e.output)
	e.output = e.presence.appendStruct(e.output, fields)
	output := bytes.Clone(e.output)
	return output[:payloadLength:payloadLength], output[payloadLength:], nil
}

func (e *encoder) release() {
	if max(len(e.json), cap(e.output)) <= maxPooledBufferBytes {
		e.output, e.spans, e.presence = e.output[:0], e.spans[:0], e.presence[:0]
		encoderPool.Put(e)
	}
}

func (e *encoder) encodeObject(fields []*wire.Field) error {
	if err := e.readDelimiter('{', "an object"); err != nil {
		return err
	}
	var present fieldSet
	firstSpan, index := len(e.spans), -1
	for e.tokenizer.PeekKind() != '}' {
		name, err := e.readString()
		if err != nil {
			return err
		}
		if index = findField(fields, name, index+1); index < 0 {
			return newUnknownFieldError(name)
		}
		field, start := fields[index], len(e.output)
		if present.contains(index) {
			return prefixPath(field.Name, errors.New("appears twice"))
		}
		present.add(index)
		if err := e.encodeField(field); err != nil {
			return prefixPath(field.Name, err)
		}
		e.spans = append(e.spans, span{field.Number, start, len(e.output)})
	}
	if err := e.readDelimiter('}', "the end of an object"); err != nil {
		return err
	}
	for index, field := range fields {
		if !present.contains(index) && !field.Optional {
			return prefixPath(field.Name, errors.New("is required"))
		}
	}
	e.presence.addObject(fields, present)
	e.sortFields(e.spans[firstSpan:])
	e.spans = e.spans[:firstSpan]
	return nil
}

// findField searches from firstIndex, since keys usually come in declaration order.
func findField(fields []*wire.Field, name []byte, firstIndex int) int {
	if firstIndex < len(fields) && fields[firstIndex].Name == string(name) {
		return firstIndex
	}
	return slices.IndexFunc(fields, func(field *wire.Field) bool { return field.Name == string(name) })
}

// newUnknownFieldError quotes only an identifier: any other key may be data.
func newUnknownFieldError(name []byte) error {
	if validateName(string(name)) != nil {
		return fmt.Errorf("unknown field with a name of %d bytes", len(name))
	}
	return prefixPath(string(name), errors.New("is unknown"))
}

// sortFields reorders the adjacent spans of one object by field number.
func (e *encoder) sortFields(spans []span) {
	compare := func(a, b span) int { return cmp.Compare(a.number, b.number) }
	if slices.IsSortedFunc(spans, compare) {
		return
	}
	start := spans[0].start
	slices.SortFunc(spans, compare)
	e.scratch = e.scratch[:0]
	for _, field := range spans {
		e.scratch = append(e.scratch, e.output[field.start:field.end]...)
	}
	copy(e.output[start:], e.scratch)
}

func (e *encoder) encodeField(field *wire.Field) error {
	if !field.Repeated {
		start := len(e.output)
		isZero, err := e.encodeValue(field)
		if isZero {
			if field.Nonzero && err == nil {
				return errors.New("must not be 0 or empty; omit it for its default")
			}
			e.output = e.output[:start]
		}
		return err
	}
	if err := e.readDelimiter('[', "an array"); err != nil {
		return err
	}
	for index := 0; e.tokenizer.PeekKind() != ']'; index++ {
		if _, err := e.encodeValue(field); err != nil {
			return prefixPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return e.readDelimiter(']', "the end of an array")
}

func (e *encoder) encodeValue(field *wire.Field) (isZero bool, err error) {
	e.output = protowire.AppendVarint(e.output, getTag(field))
	if wireType := getWireType(field); wireType != protowire.BytesType {
		value, err := e.readScalar(field)
		if wireType == protowire.VarintType {
			e.output = protowire.AppendVarint(e.output, value)
		} else {
			e.output = protowire.AppendFixed64(e.output, value)
		}
		return value == 0, err
	}
	// Most lengths fit the one byte that is reserved here.
	e.output = append(e.output, 0)
	start := len(e.output)
	if err := e.encodeContent(field); err != nil {
		return false, err
	}
	length := len(e.output) - start
	var prefix [10]byte
	e.output = slices.Replace(e.output, start-1, start, protowire.AppendVarint(prefix[:0], uint64(length))...)
	return length == 0, nil
}

func (e *encoder) encodeContent(field *wire.Field) error {
	if field.Kind == wire.FieldKind_FIELD_KIND_STRUCT {
		return e.encodeObject(field.Fields)
	}
	text, err := e.readString()
	if err != nil {
		return err
	}
	if field.Kind == wire.FieldKind_FIELD_KIND_STRING {
		e.output = append(e.output, text...)
	} else if e.output, err = base64.StdEncoding.AppendDecode(e.output, text); err != nil {
		return errors.New("string is not valid base64")
	}
	return nil
}

// readScalar returns a bool or number as the integer that goes on the wire.
func (e *encoder) readScalar(field *wire.Field) (uint64, error) {
	if field.Kind == wire.FieldKind_FIELD_KIND_BOOL {
		if e.tokenizer.PeekKind() == 't' {
			_, err := e.readValue('t', "a boolean")
			return 1, err
		}
		_, err := e.readValue('f', "a boolean")
		return 0, err
	}
	text, err := e.readValue('0', "a number")
	if err != nil {
		return 0, err
	}
	var value uint64
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_INT:
		var signed int64
		signed, err = strconv.ParseInt(string(text), 10, int(field.BitSize))
		value = protowire.EncodeZigZag(signed)
	case wire.FieldKind_FIELD_KIND_UINT:
		value, err = strconv.ParseUint(string(text), 10, int(field.BitSize))
	default:
		var number float64
		// Negative zero becomes zero.
		if number, err = strconv.ParseFloat(string(text), int(field.BitSize)); number != 0 {
			value = math.Float64bits(number)
		} else if hasNonzeroMantissa(text) {
			err = strconv.ErrRange
		}
	}
	switch {
	case err == nil:
		return value, nil
	case field.Kind != wire.FieldKind_FIELD_KIND_FLOAT && bytes.ContainsAny(text, ".eE"):
		return 0, errors.New("expected an integer, found a number with a fraction or exponent")
	default:
		return 0, newRangeError(field)
	}
}

func hasNonzeroMantissa(number []byte) bool {
	digits := bytes.TrimLeft(number, "-0.")
	return len(digits) > 0 && digits[0] != 'e' && digits[0] != 'E'
}

// readString returns the next string, valid until the next read.
func (e *encoder) readString() ([]byte, error) {
	quoted, err := e.readValue('"', "a string")
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	if e.scratch, err = jsontext.AppendUnquote(e.scratch[:0], quoted); err != nil {
		return nil, errInvalidUTF8
	}
	return e.scratch, nil
}

func (e *encoder) readValue(kind jsontext.Kind, description string) ([]byte, error) {
	if e.tokenizer.PeekKind() != kind {
		return nil, e.newKindError(description)
	}
	value, err := e.tokenizer.ReadValue()
	if err != nil {
		return nil, e.newSyntaxError(err)
	}
	return value, nil
}

func (e *encoder) readDelimiter(kind jsontext.Kind, description string) error {
	if e.tokenizer.PeekKind() != kind {
		return e.newKindError(description)
	}
	if _, err := e.tokenizer.ReadToken(); err != nil {
		return e.newSyntaxError(err)
	}
	return nil
}

var kindDescriptions = map[jsontext.Kind]string{
	'n': "null", 't': "a boolean", 'f': "a boolean", '"': "a string", '0': "a number", '{': "an object", '[': "an array",
}

func (e *encoder) newKindError(expected string) error {
	token, err := e.tokenizer.ReadToken()
	if err != nil {
		return e.newSyntaxError(err)
	}
	return fmt.Errorf("expected %s, found %s", expected, kindDescriptions[token.Kind()])
}

// newSyntaxError replaces a tokenizer's error, which may quote the input.
func (e *encoder) newSyntaxError(err error) error {
	var syntaxError *jsontext.SyntacticError
	if errors.Is(err, io.ErrUnexpectedEOF) || !errors.As(err, &syntaxError) {
		return errors.New("unexpected end of JSON")
	}
	offset := min(int(syntaxError.ByteOffset), len(e.json))
	if character, size := utf8.DecodeRune(e.json[offset:]); character == utf8.RuneError && size == 1 {
		return fmt.Errorf("invalid UTF-8 at byte %d", offset)
	}
	return fmt.Errorf("malformed JSON at byte %d", offset)
}
