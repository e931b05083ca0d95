package modulebuild

import (
	"context"
	"go/scanner"
	"go/token"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// maxLiteralBytes omits messages, and keeps a row key that is made of several strings within its limit.
const maxLiteralBytes = 40

// valueGenerator makes the JSON values of fields. It prefers the literals of the module's source,
// with which its branches compare, and has a fixed seed, so that equal sources get the same verdict.
type valueGenerator struct {
	random   *rand.Rand
	integers []int64
	texts    []string
	// hasEqualStrings is set in a case whose strings all equal lastText. In any case, a value often repeats the last.
	hasEqualStrings bool
	lastText        string
	lastInteger     int64
}

func newValueGenerator(ctx context.Context, directory string) (*valueGenerator, error) {
	packages, err := listPackages(ctx, directory)
	if err != nil {
		return nil, err
	}
	g := &valueGenerator{random: rand.New(rand.NewPCG(1, 1)), integers: []int64{0, 1}, texts: []string{"", "a"}}
	for _, listed := range slices.DeleteFunc(packages, func(listed goPackage) bool { return listed.isSDK() || !listed.Module.Main }) {
		for _, name := range listed.GoFiles {
			source, err := os.ReadFile(filepath.Join(listed.Dir, name))
			if err != nil {
				return nil, err
			}
			g.addLiterals(source)
		}
	}
	slices.Sort(g.integers)
	slices.Sort(g.texts)
	g.integers, g.texts = slices.Compact(g.integers), slices.Compact(g.texts)
	return g, nil
}

func (g *valueGenerator) addLiterals(source []byte) {
	var tokens scanner.Scanner
	tokens.Init(token.NewFileSet().AddFile("", -1, len(source)), source, nil, 0)
	for _, kind, literal := tokens.Scan(); kind != token.EOF; _, kind, literal = tokens.Scan() {
		if integer, err := strconv.ParseInt(literal, 0, 64); kind == token.INT && err == nil {
			g.integers = append(g.integers, integer)
		}
		text, err := strconv.Unquote(literal)
		if kind == token.STRING && err == nil && len(text) <= maxLiteralBytes && utf8.ValidString(text) && !strings.HasPrefix(text, "quorate:") {
			g.texts = append(g.texts, text)
		}
	}
}

func (g *valueGenerator) beginCase() {
	g.hasEqualStrings = g.random.IntN(4) == 0
	g.lastText = g.texts[g.random.IntN(len(g.texts))]
}

func (g *valueGenerator) generateString() string {
	if !g.hasEqualStrings && g.random.IntN(4) > 0 {
		g.lastText = g.texts[g.random.IntN(len(g.texts))]
	}
	return g.lastText
}

func (g *valueGenerator) generateUnixNanos() int64 {
	return time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano() + g.random.Int64N(int64(20*365*24*time.Hour))
}

// generateInteger returns 0 in place of a value outside the range of field.
func (g *valueGenerator) generateInteger(field *wire.Field) int64 {
	switch g.random.IntN(8) {
	case 0, 1:
		return 0
	case 2:
	case 3, 4:
		g.lastInteger = g.integers[g.random.IntN(len(g.integers))] + []int64{-1, 0, 0, 1}[g.random.IntN(4)]
	case 5:
		g.lastInteger = -(g.random.Int64() >> g.random.IntN(63))
	default:
		g.lastInteger = g.random.Int64() >> g.random.IntN(63)
	}
	isSigned, excess := field.Kind == wire.FieldKind_FIELD_KIND_INT, g.lastInteger>>(field.BitSize-1)
	if excess == 0 || isSigned && excess == -1 || !isSigned && excess == 1 {
		return g.lastInteger
	}
	return 0
}

func (g *valueGenerator) generateValue(field *wire.Field) any {
	switch field.Kind {
	case wire.FieldKind_FIELD_KIND_BOOL:
		return g.random.IntN(2) == 0
	case wire.FieldKind_FIELD_KIND_FLOAT:
		return float32(g.random.IntN(4000)) / 4
	case wire.FieldKind_FIELD_KIND_STRING:
		return g.generateString()
	case wire.FieldKind_FIELD_KIND_BYTES:
		return []byte(g.generateString())
	case wire.FieldKind_FIELD_KIND_STRUCT:
		return g.generateStruct(field.Fields)
	}
	return g.generateInteger(field)
}

func (g *valueGenerator) generateStruct(fields []*wire.Field) map[string]any {
	values := map[string]any{}
	for _, field := range fields {
		if !field.Repeated {
			setValue(values, field, g.generateValue(field))
			continue
		}
		elements := make([]any, g.random.IntN(3))
		for index := range elements {
			elements[index] = g.generateValue(field)
		}
		values[field.Name] = elements
	}
	return values
}

// setValue omits the zero value of a field whose JSON must not state it.
func setValue(values map[string]any, field *wire.Field, value any) {
	if values[field.Name] = value; field.Nonzero && (value == int64(0) || value == "" || value == false || value == float32(0)) {
		delete(values, field.Name)
	}
}

// satisfyConditions assigns the operand of each valid condition "FIELD == OPERAND" to its field. Random values would rarely meet several.
func satisfyConditions(sources map[string]map[string]any, fieldsBySource map[string][]*wire.Field, conditions []string) {
	for _, condition := range slices.Repeat(conditions, len(conditions)) { // An operand may be the field of a later condition.
		words := strings.Fields(condition)
		source, name, _ := strings.Cut(words[0], ".")
		fieldIndex := slices.IndexFunc(fieldsBySource[source], func(field *wire.Field) bool { return field.Name == name })
		if words[1] != "==" || fieldIndex < 0 {
			continue
		}
		operandSource, operandName, _ := strings.Cut(words[2], ".")
		operand, field := sources[operandSource][operandName], fieldsBySource[source][fieldIndex]
		integer, _ := strconv.ParseInt(words[2], 10, 64)
		if fieldInteger, isInteger := operand.(int64); isInteger {
			integer = fieldInteger
		} else if operand == true || words[2] == "true" {
			integer = 1
		}
		if field.Kind == wire.FieldKind_FIELD_KIND_BOOL {
			setValue(sources[source], field, integer != 0)
		} else {
			setValue(sources[source], field, integer)
		}
	}
}
