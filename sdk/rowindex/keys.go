package rowindex

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/indexkey"
	"github.com/nivara-health/quorate/sdk/internal/rawfield"
	"github.com/nivara-health/quorate/sdk/limits"
)

var (
	errLongKey     = fmt.Errorf("a key has more than %d bytes", limits.MaxKeyBytes)
	errTooManyKeys = fmt.Errorf("more than %d elements of a list have a key", limits.MaxIndexKeyCount)
)

// Keys is the memory of ListKeys. The zero value is ready.
type Keys struct {
	buffer []byte
	list   [][]byte
}

// fieldValue has the number of a varint field, or the content of any other.
type fieldValue struct {
	number  uint64
	content []byte
}

// ListKeys returns the distinct keys of an encoded row in order, which are valid until the next use of memory.
// An absent field is zero. The error says which limit the keys exceed.
func (i *Index) ListKeys(memory *Keys, row []byte) ([][]byte, error) {
	memory.buffer, memory.list = memory.buffer[:0], memory.list[:0]
	source := fieldValue{content: row}
	if !i.passesFilters(memory, source, false) {
		return nil, nil
	}
	var values [limits.MaxIndexFieldCount]fieldValue
	if i.loadValues(&values, source, false); len(i.listNumbers) == 0 {
		err := i.addKey(memory, &values)
		return memory.list, err
	}
	last := len(i.listNumbers) - 1
	for remaining := findValue(source, i.listNumbers[:last]).content; ; {
		element, isFound := cutValue(&remaining, i.listNumbers[last])
		if !isFound {
			slices.SortFunc(memory.list, bytes.Compare)
			return slices.CompactFunc(memory.list, bytes.Equal), nil
		}
		if i.passesFilters(memory, element, true) {
			i.loadValues(&values, element, true)
			if err := i.addKey(memory, &values); err != nil {
				return nil, err
			}
		}
	}
}

// FindKeyPrefix returns what all keys of an encoded row begin with, also if they exceed a limit:
// the key fields before the first one in a list, cut to limits.MaxKeyBytes.
func (i *Index) FindKeyPrefix(row []byte) (prefix []byte) {
	for _, path := range i.keys {
		if path.isInList || len(prefix) >= limits.MaxKeyBytes {
			break
		}
		prefix = appendPart(prefix, path.kind, findValue(fieldValue{content: row}, path.numbers))
	}
	return prefix[:min(len(prefix), limits.MaxKeyBytes)]
}

// MayHaveKeyInRange reports whether a position of an encoded row may be in [start, end), by FindKeyPrefix. An empty end is unbounded.
func (i *Index) MayHaveKeyInRange(row, start, end []byte) bool {
	prefix := i.FindKeyPrefix(row)
	return bytes.HasPrefix(start, prefix) || bytes.Compare(prefix, start) > 0 && (len(end) == 0 || bytes.Compare(prefix, end) < 0)
}

func (i *Index) passesFilters(memory *Keys, source fieldValue, isElement bool) bool {
	for index := range i.filters {
		if filter := &i.filters[index]; filter.isInList == isElement {
			extended := appendPart(memory.buffer, filter.kind, findValue(source, filter.numbers))
			part := extended[len(memory.buffer):]
			if memory.buffer = extended[:len(memory.buffer)]; !slices.ContainsFunc(filter.values, func(value string) bool { return value == string(part) }) {
				return false
			}
		}
	}
	return true
}

func (i *Index) loadValues(values *[limits.MaxIndexFieldCount]fieldValue, source fieldValue, isElement bool) {
	for index := range i.keys {
		if path := &i.keys[index]; path.isInList == isElement {
			values[index] = findValue(source, path.numbers)
		}
	}
}

func (i *Index) addKey(memory *Keys, values *[limits.MaxIndexFieldCount]fieldValue) error {
	if len(memory.list) == limits.MaxIndexKeyCount {
		return errTooManyKeys
	}
	start := len(memory.buffer)
	for index := range i.keys {
		if memory.buffer = appendPart(memory.buffer, i.keys[index].kind, values[index]); len(memory.buffer)-start > limits.MaxKeyBytes {
			return errLongKey
		}
	}
	memory.list = append(memory.list, slices.Clip(memory.buffer[start:]))
	return nil
}

func appendPart(key []byte, kind codec.Kind, value fieldValue) []byte {
	switch kind {
	case codec.KindString:
		return indexkey.AppendString(key, value.content)
	case codec.KindInt:
		return indexkey.AppendInt(key, int64(value.number>>1)^-int64(value.number&1))
	case codec.KindUint:
		return indexkey.AppendUint(key, value.number)
	}
	return indexkey.AppendBool(key, value.number != 0)
}

// findValue follows numbers through nested structs.
func findValue(value fieldValue, numbers []uint32) fieldValue {
	for _, number := range numbers {
		value, _ = cutValue(&value.content, number)
	}
	return value
}

// cutValue returns the next field of encoded with fieldNumber, and advances encoded past it. A malformed field ends the struct.
func cutValue(encoded *[]byte, fieldNumber uint32) (_ fieldValue, isFound bool) {
	data := *encoded
	for offset := 0; offset < len(data); {
		tag, value, end := rawfield.ReadField(data, offset)
		if tag>>3 == uint64(fieldNumber) {
			if *encoded = data[end:]; tag&7 == rawfield.WireBytes {
				return fieldValue{content: data[end-int(value) : end]}, true
			}
			return fieldValue{number: value}, true
		}
		offset = end
	}
	return fieldValue{}, false
}

// AppendPosition appends what orders an entry among those of all partitions.
func AppendPosition[Text string | []byte](buffer, key []byte, entityID, rowKey Text) []byte {
	return append(append(append(append(buffer, key...), entityID...), 0), rowKey...)
}

// SplitPosition reverses AppendPosition.
func (i *Index) SplitPosition(position []byte) (entityID, rowKey []byte) {
	return indexkey.SplitPosition(position, len(i.keys))
}

// CountEntryBytes returns what the entries of a row add to the bytes that its handler writes. addressBytes covers its entity ID and key.
func CountEntryBytes(keys [][]byte, addressBytes int) (byteCount int) {
	for _, key := range keys {
		byteCount += len(key) + addressBytes
	}
	return byteCount
}
