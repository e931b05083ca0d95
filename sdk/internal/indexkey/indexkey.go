// Package indexkey encodes the keys of secondary indexes, for modules and for the runtime.
//
// A key has one part for each field. Each part ends with its only NUL byte, so keys sort as their tuples do, and no
// value can extend a prefix that another value has ended. A key is valid UTF-8 if its strings are.
package indexkey

// AppendString writes the bytes 0 and 1 as 1, 1 and 1, 2.
func AppendString[Text string | []byte](key []byte, value Text) []byte {
	start := 0
	for index := range len(value) {
		if value[index] <= 1 {
			key, start = append(append(key, value[start:index]...), 1, value[index]+1), index+1
		}
	}
	return append(append(key, value[start:]...), 0)
}

// AppendUint writes 16 hexadecimal digits.
func AppendUint(key []byte, value uint64) []byte {
	for shift := 60; shift >= 0; shift -= 4 {
		key = append(key, "0123456789abcdef"[value>>shift&15])
	}
	return append(key, 0)
}

// AppendInt sorts negative values first.
func AppendInt(key []byte, value int64) []byte { return AppendUint(key, uint64(value)^1<<63) }

// AppendBool sorts false first.
func AppendBool(key []byte, value bool) []byte {
	if value {
		return append(key, '1', 0)
	}
	return append(key, '0', 0)
}

// SplitPosition takes a key of fieldCount parts, followed by an entity ID, a NUL byte and a row key.
func SplitPosition[Text string | []byte](position Text, fieldCount int) (entityID, rowKey Text) {
	start := 0
	for index := range len(position) {
		if position[index] != 0 {
			continue
		}
		if fieldCount--; fieldCount < 0 {
			return position[start:index], position[index+1:]
		}
		start = index + 1
	}
	return entityID, rowKey
}
