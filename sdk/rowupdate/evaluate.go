package rowupdate

// Rows and payloads are read and rewritten in their canonical binary form, without decoding any other field.

import (
	"encoding/binary"
	"strconv"

	"github.com/nivara-health/quorate/sdk/internal/rawfield"
)

// MaxValueBytes is the size of a row or a payload above which no update applies. An update consumes no fuel, so this bounds its work.
const MaxValueBytes = 16 << 10

// Values holds the operands of one evaluation.
type Values [2 * MaxStatementCount]int64

// GetRowCount returns the number of declared rows.
func (u *Update) GetRowCount() int { return len(u.rows) }

// GetTable returns the table of the row at rowIndex.
func (u *Update) GetTable(rowIndex int) string { return u.rows[rowIndex].name }

// IsWritten reports whether an assignment names the row at rowIndex.
func (u *Update) IsWritten(rowIndex int) bool { return u.rows[rowIndex].isWritten }

// AppendKey appends the key of the row at rowIndex. Evaluate refuses a payload for which that key is wrong.
func (u *Update) AppendKey(buffer []byte, rowIndex int, payload []byte) []byte {
	for _, segment := range u.rows[rowIndex].key {
		if buffer = append(buffer, segment.literal...); segment.fieldNumber == 0 {
			continue
		}
		text := findString(payload, segment.fieldNumber)
		if segment.hasLengthPrefix {
			buffer = append(strconv.AppendInt(buffer, int64(len(text)), 10), ':')
		}
		buffer = append(buffer, text...)
	}
	return buffer
}

func findString(encoded []byte, fieldNumber uint32) []byte {
	for offset := 0; offset < len(encoded); {
		tag, length, end := rawfield.ReadField(encoded, offset)
		if tag == uint64(fieldNumber)<<3|rawfield.WireBytes {
			return encoded[end-int(length) : end]
		}
		offset = end
	}
	return nil
}

// Evaluate reports whether the update applies to payload and to rows, which has each declared row.
// If it does, values has the new fields for AppendRow.
func (u *Update) Evaluate(values *Values, payload []byte, rows [][]byte) bool {
	*values = u.initial
	if !u.payload.loadVariables(values, payload) {
		return false
	}
	for index := range u.rows {
		if !u.rows[index].loadVariables(values, rows[index]) {
			return false
		}
	}
	for index := range u.statements {
		if !u.statements[index].evaluateStatement(values) {
			return false
		}
	}
	return true
}

// loadVariables reports whether encoded is well-formed and in field order, and each used field is in its range.
func (s *source) loadVariables(values *Values, encoded []byte) bool {
	if len(encoded) > MaxValueBytes {
		return false
	}
	remaining, previousNumber := s.variables, uint64(0)
	for offset := 0; offset < len(encoded); {
		tag, value, end := rawfield.ReadField(encoded, offset)
		number := tag >> 3
		if number == 0 || number < previousNumber {
			return false
		}
		for len(remaining) > 0 && uint64(remaining[0].Number) < number {
			remaining = remaining[1:]
		}
		if len(remaining) > 0 && uint64(remaining[0].Number) == number {
			if tag&7 != rawfield.WireVarint || number == previousNumber || !remaining[0].storeValue(values, value) {
				return false
			}
		}
		offset, previousNumber = end, number
	}
	return true
}

func (v *variable) storeValue(values *Values, encoded uint64) bool {
	value := int64(encoded)
	if v.Kind == KindInt {
		value = int64(encoded>>1) ^ -int64(encoded&1)
	}
	values[v.valueIndex] = value
	minimum, maximum := v.getRange()
	return minimum <= value && value <= maximum
}

// evaluateStatement reports whether a condition holds, or whether the result of an assignment fits its field.
func (s *statement) evaluateStatement(values *Values) bool {
	left, right := values[s.leftIndex], values[s.rightIndex]
	result, isExact := right, true
	switch s.operator {
	case operatorEqual:
		return left == right
	case operatorNotEqual:
		return left != right
	case operatorAdd:
		result = left + right
		isExact = (result < left) == (right < 0)
	case operatorSubtract:
		result = left - right
		isExact = (result > left) == (right < 0)
	}
	values[s.leftIndex] = result
	return isExact && s.minimum <= result && result <= s.maximum
}

// AppendRow appends row, the one at rowIndex, with its assigned fields. It requires that Evaluate has returned true.
func (u *Update) AppendRow(buffer []byte, rowIndex int, row []byte, values *Values) []byte {
	copiedOffset, offset := 0, 0
	variables := u.rows[rowIndex].variables
	for index := range variables {
		assigned := &variables[index]
		if !assigned.isAssigned {
			continue
		}
		var replacedEnd int
		offset, replacedEnd = locateField(row, offset, assigned.Number)
		buffer = append(buffer, row[copiedOffset:offset]...)
		copiedOffset, offset = replacedEnd, replacedEnd
		value := values[assigned.valueIndex]
		if assigned.Kind == KindInt {
			value = value<<1 ^ value>>63
		}
		if value != 0 {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(assigned.Number)<<3|rawfield.WireVarint), uint64(value))
		}
	}
	return append(buffer, row[copiedOffset:]...)
}

// locateField returns the bytes of a field at or after offset. For an absent field, the range is empty and is where it belongs.
func locateField(encoded []byte, offset int, fieldNumber uint32) (start, end int) {
	for offset < len(encoded) {
		tag, _, next := rawfield.ReadField(encoded, offset)
		if tag>>3 == uint64(fieldNumber) {
			return offset, next
		} else if tag>>3 > uint64(fieldNumber) {
			break
		}
		offset = next
	}
	return offset, offset
}
