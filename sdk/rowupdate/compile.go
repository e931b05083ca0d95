// Package rowupdate compiles and evaluates an sdk.RowUpdate. The runtime and package sdktest share it, so that
// they cannot differ. Modules do not import it.
//
// An update never fails. Wherever its result could differ from that of Go code over the decoded rows, as for an
// overflow or a missing row, it does not apply, and the callback runs. Replays depend on those cases, so they
// change only with a protocol version.
package rowupdate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Limits of a declaration.
const (
	MaxRowCount = 4
	// MaxStatementCount bounds the conditions and the assignments together.
	MaxStatementCount = 16
	// MaxKeyFieldCount bounds the placeholders in the key of one row.
	MaxKeyFieldCount = 8
	// MaxTextBytes bounds a statement and a key template.
	MaxTextBytes = 256
)

// payloadName stands for the intent's payload in an operand.
const payloadName = "payload"

// Kind is the type of a field.
type Kind uint8

// The kinds that an update can use. A list, and a field of any other type, has KindOther.
const (
	KindOther Kind = iota
	KindBool
	KindInt
	KindUint
	KindString
)

// Field is a top-level field of a row or a payload.
type Field struct {
	Name   string
	Number uint32
	Kind   Kind
	// BitSize is set for KindInt and KindUint.
	BitSize uint32
}

// Row is a row that an update reads, with the schema of its table.
type Row struct {
	Table, KeyTemplate string
	IsRecord           bool
	Fields             []Field
}

// Declaration is an sdk.RowUpdate with the schemas that it refers to.
type Declaration struct {
	Payload                 []Field
	Rows                    []Row
	Conditions, Assignments []string
}

// Update is a compiled Declaration. It is immutable.
type Update struct {
	payload source
	rows    []source
	// initial has the constants, and 0 for each field.
	initial    Values
	valueCount int
	// statements has the conditions before the assignments.
	statements []statement
}

// source is the payload or a row.
type source struct {
	name string
	key  []keySegment
	// variables are the used fields, in ascending order of their numbers.
	variables []variable
	isWritten bool
}

// variable is a field with its index in Values.
type variable struct {
	Field
	valueIndex int
	isAssigned bool
}

// keySegment is literal text, followed by a string field of the payload unless fieldNumber is 0.
type keySegment struct {
	literal         string
	fieldNumber     uint32
	hasLengthPrefix bool
}

type operator uint8

const (
	operatorEqual operator = iota
	operatorNotEqual
	operatorSet
	operatorAdd
	operatorSubtract
)

var (
	conditionOperators  = map[string]operator{"==": operatorEqual, "!=": operatorNotEqual}
	assignmentOperators = map[string]operator{"=": operatorSet, "+=": operatorAdd, "-=": operatorSubtract}
)

type statement struct {
	operator              operator
	leftIndex, rightIndex int
	// minimum and maximum are the range of the left operand.
	minimum, maximum int64
}

// Compile validates declaration. An error quotes the faulty statement or template.
func Compile(declaration *Declaration) (*Update, error) {
	if rowCount := len(declaration.Rows); rowCount == 0 || rowCount > MaxRowCount {
		return nil, fmt.Errorf("the update has %d rows, expected 1 to %d", rowCount, MaxRowCount)
	}
	if count := len(declaration.Conditions) + len(declaration.Assignments); count > MaxStatementCount {
		return nil, fmt.Errorf("the update has %d conditions and assignments, expected at most %d", count, MaxStatementCount)
	}
	if len(declaration.Assignments) == 0 {
		return nil, errors.New("the update has no assignment")
	}
	c := compiler{declaration, &Update{payload: source{name: payloadName}}}
	for _, row := range declaration.Rows {
		if err := c.addRow(row); err != nil {
			return nil, fmt.Errorf("row of table %.64q: %w", row.Table, err)
		}
	}
	for _, text := range declaration.Conditions {
		if err := c.addStatement(text, conditionOperators, "== or !="); err != nil {
			return nil, fmt.Errorf("condition %.256q: %w", text, err)
		}
	}
	for _, text := range declaration.Assignments {
		if err := c.addStatement(text, assignmentOperators, "=, += or -="); err != nil {
			return nil, fmt.Errorf("assignment %.256q: %w", text, err)
		}
	}
	return c.update, nil
}

type compiler struct {
	declaration *Declaration
	update      *Update
}

func (c compiler) addRow(row Row) error {
	if existing, _ := c.findSource(row.Table); existing != nil {
		return fmt.Errorf("the name is %q or that of an earlier row, so an operand could not select it", payloadName)
	}
	if row.IsRecord && row.KeyTemplate != "" {
		return errors.New("a record has no key")
	}
	key, err := compileKey(row.KeyTemplate, c.declaration.Payload)
	if err != nil {
		return fmt.Errorf("key template %.256q: %w", row.KeyTemplate, err)
	}
	c.update.rows = append(c.update.rows, source{name: row.Table, key: key})
	return nil
}

func compileKey(template string, payload []Field) (segments []keySegment, err error) {
	if len(template) > MaxTextBytes || strings.Count(template, "{") > MaxKeyFieldCount {
		return nil, fmt.Errorf("expected at most %d bytes and %d placeholders", MaxTextBytes, MaxKeyFieldCount)
	}
	for template != "" {
		literal, afterBrace, isOpened := strings.Cut(template, "{")
		placeholder, remaining, isClosed := strings.Cut(afterBrace, "}")
		if isOpened != isClosed || strings.Contains(literal, "}") {
			return nil, errors.New("the braces are unbalanced")
		}
		segment := keySegment{literal: literal}
		if isOpened {
			placeholder, segment.hasLengthPrefix = strings.CutPrefix(placeholder, "#")
			field := findField(payload, placeholder)
			if field.Kind != KindString {
				return nil, fmt.Errorf("%q is not a top-level string field of the payload", placeholder)
			}
			segment.fieldNumber = field.Number
		}
		segments, template = append(segments, segment), remaining
	}
	return segments, nil
}

// findField returns the zero Field if fields has none with name.
func findField(fields []Field, name string) Field {
	if index := slices.IndexFunc(fields, func(field Field) bool { return field.Name == name }); index >= 0 {
		return fields[index]
	}
	return Field{}
}

// findSource returns nil unless name is payloadName or the table of a row that has been added.
func (c compiler) findSource(name string) (*source, []Field) {
	if name == payloadName {
		return &c.update.payload, c.declaration.Payload
	}
	for index := range c.update.rows {
		if c.update.rows[index].name == name {
			return &c.update.rows[index], c.declaration.Rows[index].Fields
		}
	}
	return nil, nil
}

func (c compiler) addStatement(text string, operators map[string]operator, operatorNames string) error {
	words := strings.Fields(text)
	if len(text) > MaxTextBytes || len(words) != 3 {
		return fmt.Errorf("expected a field, an operator and an operand with spaces between them, in at most %d bytes", MaxTextBytes)
	}
	selected, isKnown := operators[words[1]]
	if !isKnown {
		return fmt.Errorf("the operator is %q, expected %s", words[1], operatorNames)
	}
	left, err := c.addVariable(words[0], selected >= operatorSet)
	if err != nil {
		return err
	}
	if left.Kind == KindBool && selected >= operatorAdd {
		return fmt.Errorf("%s is a bool, expected an integer", words[0])
	}
	compiled := statement{operator: selected, leftIndex: left.valueIndex}
	compiled.minimum, compiled.maximum = left.getRange()
	if compiled.rightIndex, err = c.addOperand(words[2], left.Field); err != nil {
		return err
	}
	c.update.statements = append(c.update.statements, compiled)
	return nil
}

// addOperand returns the index in Values of a constant or a field, which must suit the left operand.
func (c compiler) addOperand(text string, left Field) (int, error) {
	if strings.Contains(text, ".") {
		right, err := c.addVariable(text, false)
		if err == nil && (right.Kind == KindBool) != (left.Kind == KindBool) {
			err = errors.New("one field is a bool and the other an integer")
		}
		return right.valueIndex, err
	}
	constant, err := parseConstant(text, left)
	c.update.initial[c.update.valueCount] = constant
	c.update.valueCount++
	return c.update.valueCount - 1, err
}

func parseConstant(text string, left Field) (int64, error) {
	if left.Kind == KindBool {
		index := slices.Index([]string{"false", "true"}, text)
		if index < 0 {
			return 0, fmt.Errorf("%q is not true, false or a field", text)
		}
		return int64(index), nil
	}
	constant, err := strconv.ParseInt(text, 10, 64)
	if minimum, maximum := left.getRange(); err != nil || constant < minimum || constant > maximum {
		return 0, fmt.Errorf("%q is not a field or an integer from %d to %d", text, minimum, maximum)
	}
	return constant, nil
}

// addVariable takes "TABLE.FIELD" or "payload.FIELD". The name of a table may contain dots, and that of a field none.
func (c compiler) addVariable(text string, isAssigned bool) (variable, error) {
	dotIndex := strings.LastIndexByte(text, '.')
	owner, fields := c.findSource(text[:max(dotIndex, 0)])
	if owner == nil {
		return variable{}, fmt.Errorf("%q does not begin with %q or the table of a declared row, and a dot", text, payloadName)
	}
	field := findField(fields, text[dotIndex+1:])
	if field.Kind != KindBool && field.Kind != KindInt && field.Kind != KindUint {
		return variable{}, fmt.Errorf("%q is not a top-level integer or bool field", text)
	}
	if isAssigned && owner == &c.update.payload {
		return variable{}, errors.New("the payload is read-only")
	}
	index, isUsed := slices.BinarySearchFunc(owner.variables, field.Number, func(used variable, number uint32) int {
		return cmp.Compare(used.Number, number)
	})
	if !isUsed {
		owner.variables = slices.Insert(owner.variables, index, variable{Field: field, valueIndex: c.update.valueCount})
		c.update.valueCount++
	}
	if isAssigned {
		owner.variables[index].isAssigned, owner.isWritten = true, true
	}
	return owner.variables[index], nil
}

// getRange returns the values of an integer or bool field that an int64 can hold.
func (f *Field) getRange() (minimum, maximum int64) {
	switch {
	case f.Kind == KindBool:
		return 0, 1
	case f.Kind == KindInt:
		return -1 << (f.BitSize - 1), 1<<(f.BitSize-1) - 1
	case f.BitSize == 64:
		return 0, math.MaxInt64
	}
	return 0, 1<<f.BitSize - 1
}
