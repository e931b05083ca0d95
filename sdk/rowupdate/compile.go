// Package rowupdate compiles and evaluates an sdk.RowUpdate. The runtime and the modules share it, so that
// they cannot differ. Like the rest of a module's SDK, it does without package fmt, which would enlarge every module.
//
// An update never fails. Wherever its result could differ from that of Go code over the decoded rows, as for an
// overflow or a missing row, it does not apply, and the callback's function runs. Replays depend on those cases, so they
// change only with a protocol version.
package rowupdate

import (
	"cmp"
	"errors"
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

// parseOperator reports whether text is an operator of an assignment, or else of a condition.
func parseOperator(text string, isAssignment bool) (_ operator, isKnown bool) {
	index := slices.Index([]string{operatorEqual: "==", operatorNotEqual: "!=", operatorSet: "=", operatorAdd: "+=", operatorSubtract: "-="}, text)
	return operator(index), index >= 0 && (operator(index) >= operatorSet) == isAssignment
}

// quoteText shortens text to MaxTextBytes.
func quoteText(text string) string { return strconv.Quote(text[:min(len(text), MaxTextBytes)]) }

type statement struct {
	operator              operator
	leftIndex, rightIndex int
	// minimum and maximum are the range of the left operand.
	minimum, maximum int64
}

// Compile validates declaration. An error quotes the faulty statement or template.
func Compile(declaration *Declaration) (*Update, error) {
	if rowCount := len(declaration.Rows); rowCount == 0 || rowCount > MaxRowCount {
		return nil, errors.New("the update has " + strconv.Itoa(rowCount) + " rows, expected 1 to " + strconv.Itoa(MaxRowCount))
	}
	if count := len(declaration.Conditions) + len(declaration.Assignments); count > MaxStatementCount {
		return nil, errors.New("the update has " + strconv.Itoa(count) + " conditions and assignments, expected at most " + strconv.Itoa(MaxStatementCount))
	}
	if len(declaration.Assignments) == 0 {
		return nil, errors.New("the update has no assignment")
	}
	c := compiler{declaration, &Update{payload: source{name: payloadName}}}
	for _, row := range declaration.Rows {
		if err := c.addRow(row); err != nil {
			return nil, errors.New("row of table " + quoteText(row.Table) + ": " + err.Error())
		}
	}
	for _, text := range declaration.Conditions {
		if err := c.addStatement(text, false, "== or !="); err != nil {
			return nil, errors.New("condition " + quoteText(text) + ": " + err.Error())
		}
	}
	for _, text := range declaration.Assignments {
		if err := c.addStatement(text, true, "=, += or -="); err != nil {
			return nil, errors.New("assignment " + quoteText(text) + ": " + err.Error())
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
		return errors.New("the name is " + quoteText(payloadName) + " or that of an earlier row, so an operand could not select it")
	}
	if row.IsRecord && row.KeyTemplate != "" {
		return errors.New("a record has no key")
	}
	key, err := compileKey(row.KeyTemplate, c.declaration.Payload)
	if err != nil {
		return errors.New("key template " + quoteText(row.KeyTemplate) + ": " + err.Error())
	}
	c.update.rows = append(c.update.rows, source{name: row.Table, key: key})
	return nil
}

func compileKey(template string, payload []Field) (segments []keySegment, err error) {
	if len(template) > MaxTextBytes || strings.Count(template, "{") > MaxKeyFieldCount {
		return nil, errors.New("expected at most " + strconv.Itoa(MaxTextBytes) + " bytes and " + strconv.Itoa(MaxKeyFieldCount) + " placeholders")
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
				return nil, errors.New(quoteText(placeholder) + " is not a top-level string field of the payload")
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

func (c compiler) addStatement(text string, isAssignment bool, operatorNames string) error {
	words := strings.Fields(text)
	if len(text) > MaxTextBytes || len(words) != 3 {
		return errors.New("expected a field, an operator and an operand with spaces between them, in at most " + strconv.Itoa(MaxTextBytes) + " bytes")
	}
	selected, isKnown := parseOperator(words[1], isAssignment)
	if !isKnown {
		return errors.New("the operator is " + quoteText(words[1]) + ", expected " + operatorNames)
	}
	left, err := c.addVariable(words[0], selected >= operatorSet)
	if err != nil {
		return err
	}
	if left.Kind == KindBool && selected >= operatorAdd {
		return errors.New(words[0] + " is a bool, expected an integer")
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
			return 0, errors.New(quoteText(text) + " is not true, false or a field")
		}
		return int64(index), nil
	}
	constant, err := strconv.ParseInt(text, 10, 64)
	if minimum, maximum := left.getRange(); err != nil || constant < minimum || constant > maximum {
		return 0, errors.New(quoteText(text) + " is not a field or an integer from " + strconv.FormatInt(minimum, 10) + " to " + strconv.FormatInt(maximum, 10))
	}
	return constant, nil
}

// addVariable takes "TABLE.FIELD" or "payload.FIELD". The name of a table may contain dots, and that of a field none.
func (c compiler) addVariable(text string, isAssigned bool) (variable, error) {
	dotIndex := strings.LastIndexByte(text, '.')
	owner, fields := c.findSource(text[:max(dotIndex, 0)])
	if owner == nil {
		return variable{}, errors.New(quoteText(text) + " does not begin with " + quoteText(payloadName) + " or the table of a declared row, and a dot")
	}
	field := findField(fields, text[dotIndex+1:])
	if field.Kind != KindBool && field.Kind != KindInt && field.Kind != KindUint {
		return variable{}, errors.New(quoteText(text) + " is not a top-level integer or bool field")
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
