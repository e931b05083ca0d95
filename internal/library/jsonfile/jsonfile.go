// Package jsonfile decodes the JSON files that people edit. It refuses every file with more than one
// reading: a repeated or unknown key, a key in another letter case, null, and data after the document.
// Errors give the line, and quote no value, since a file may hold secrets.
package jsonfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// MaxFileBytes is far above the size of the config of a cluster of 1,000 nodes.
const MaxFileBytes = 16 << 20

// maxDepth bounds the nesting, and so the length of a path.
const maxDepth = 16

// Document locates the values of a decoded file. A path is a value's address, such as "nodes[0].url".
type Document struct {
	content []byte
	// offsets holds, by path, the offset of the end of each value's first token.
	offsets map[string]int64
}

// Read returns the content of the file at path.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("%s has more than %d bytes", path, MaxFileBytes)
	}
	return content, err
}

// Load decodes the file at path into target, and then calls validate, if it is not nil.
// An error of validate gets a line as in Document.Locate.
func Load(path string, target any, validate func() error, nullablePaths ...string) error {
	content, err := Read(path)
	if err != nil {
		return err
	}
	document, err := Decode(content, target, nullablePaths...)
	if err == nil && validate != nil {
		err = document.Locate(validate())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode decodes content, which may begin with a byte-order mark, into target. Only nullablePaths may be null.
func Decode(content []byte, target any, nullablePaths ...string) (*Document, error) {
	d := &Document{content: bytes.TrimPrefix(content, []byte("\uFEFF")), offsets: map[string]int64{}}
	decoder := jsontext.NewDecoder(bytes.NewReader(d.content), jsontext.AllowDuplicateNames(true))
	err := d.indexValue(decoder, "", nullablePaths)
	if err == nil {
		err = json.Unmarshal(d.content, target, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return nil, d.explainError(err)
	}
	return d, nil
}

// Has reports whether the file has a value at path.
func (d *Document) Has(path string) bool {
	_, found := d.offsets[path]
	return found
}

// Locate adds to a validation error the line of the value that it names, or else of the nearest enclosing value.
// The message must begin with that value's path, in which ": " may replace a dot. Locate(nil) is nil.
func (d *Document) Locate(err error) error {
	if err == nil {
		return nil
	}
	path, _, _ := strings.Cut(strings.ReplaceAll(err.Error(), ": ", "."), " ")
	for path != "" && !d.Has(path) {
		path = path[:max(0, strings.LastIndexAny(path, ".["))]
	}
	return d.formatError(d.offsets[path], "%w", err)
}

// indexValue reads the value at path, and records its offset and those of its descendants.
func (d *Document) indexValue(decoder *jsontext.Decoder, path string, nullablePaths []string) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	kind := token.Kind()
	d.offsets[path] = decoder.InputOffset()
	switch {
	case path == "" && kind != '{':
		return d.formatError(d.offsets[path], "the document is not an object")
	case kind == 'n' && !slices.Contains(nullablePaths, path):
		return d.formatError(d.offsets[path], "%s is null, expected a value; omit the key for its default", path)
	case kind != '{' && kind != '[':
		return nil
	case decoder.StackDepth() > maxDepth:
		return d.formatError(d.offsets[path], "values are nested more than %d deep", maxDepth)
	}
	keyOffsets := map[string]int64{}
	for index := 0; decoder.PeekKind() != '}' && decoder.PeekKind() != ']'; index++ {
		childPath := path + "[" + strconv.Itoa(index) + "]"
		if kind == '{' {
			if childPath, err = d.readKey(decoder, path, keyOffsets); err != nil {
				return err
			}
		}
		if err := d.indexValue(decoder, childPath, nullablePaths); err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}

// readKey returns the path of the next member of the object at path. keyOffsets holds its earlier keys, in lower case.
func (d *Document) readKey(decoder *jsontext.Decoder, path string, keyOffsets map[string]int64) (string, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return "", err
	}
	key, offset := token.String(), decoder.InputOffset()
	if key == "" || len(key) > 256 {
		return "", d.formatError(offset, "a key has %d bytes, expected 1 to 256", len(key))
	}
	if earlierOffset, found := keyOffsets[strings.ToLower(key)]; found {
		return "", d.formatError(offset, "the key %q repeats one on line %d", key, d.getLine(earlierOffset))
	}
	keyOffsets[strings.ToLower(key)] = offset
	return strings.TrimPrefix(path+"."+key, "."), nil
}

func (d *Document) explainError(err error) error {
	var syntactic *jsontext.SyntacticError
	var semantic *json.SemanticError
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty, expected a JSON object")
	case errors.As(err, &syntactic):
		return d.formatError(syntactic.ByteOffset, "not valid JSON in UTF-8: %w", syntactic.Err)
	case !errors.As(err, &semantic):
		return err
	case errors.Is(err, json.ErrUnknownName):
		return d.formatError(semantic.ByteOffset, "unknown field %q; keys are lower-case", semantic.JSONPointer.LastToken())
	}
	return d.formatError(semantic.ByteOffset, "%s is invalid, expected %s",
		strings.ReplaceAll(strings.TrimPrefix(string(semantic.JSONPointer), "/"), "/", "."), describeType(semantic.GoType))
}

func describeType(expected reflect.Type) string {
	switch {
	case expected == nil:
		return "another value"
	case expected.Name() == "Duration":
		return `a duration such as "90s" or "168h"`
	case expected == reflect.TypeFor[time.Time]():
		return `an RFC 3339 time such as "2027-01-31T18:00:00Z"`
	case expected == reflect.TypeFor[[]byte]():
		return "a base64 string"
	case expected.Kind() == reflect.Slice:
		return "an array"
	case expected.Kind() == reflect.Struct || expected.Kind() == reflect.Map:
		return "an object"
	}
	return "a value of type " + expected.Kind().String()
}

func (d *Document) getLine(offset int64) int {
	return 1 + bytes.Count(d.content[:min(int(offset), len(d.content))], []byte("\n"))
}

func (d *Document) formatError(offset int64, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", d.getLine(offset), fmt.Errorf(format, arguments...))
}
