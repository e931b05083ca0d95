package rewrite

import (
	"encoding/binary"
	"fmt"
	"math"
)

// reader decodes the Wasm binary format. Its first error is kept in *err,
// which nested readers share; after an error every read returns zero.
type reader struct {
	data []byte
	err  *error
}

func (r *reader) failf(format string, arguments ...any) {
	if *r.err == nil {
		*r.err = fmt.Errorf(format, arguments...)
	}
	r.data = nil
}

func (r *reader) hasData() bool {
	return len(r.data) > 0 && *r.err == nil
}

func (r *reader) readBytes(length uint32) []byte {
	if uint64(length) > uint64(len(r.data)) {
		r.failf("truncated module: %d bytes expected, %d remain", length, len(r.data))
		return nil
	}
	result := r.data[:length:length]
	r.data = r.data[length:]
	return result
}

func (r *reader) readByte() byte {
	if value := r.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (r *reader) expectByte(expected byte, description string) {
	if actual := r.readByte(); actual != expected {
		r.failf("unsupported %s 0x%02x, expected 0x%02x", description, actual, expected)
	}
}

func (r *reader) readUint32() uint32 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || length > binary.MaxVarintLen32 || value > math.MaxUint32 {
		r.failf("malformed unsigned LEB128 integer")
		return 0
	}
	r.data = r.data[length:]
	return uint32(value)
}

func (r *reader) readInt64() int64 {
	var value int64
	for shift := 0; shift < 64; shift += 7 {
		next := r.readByte()
		value |= int64(next&0x7f) << shift
		if next&0x80 == 0 {
			unusedBits := max(64-shift-7, 0)
			return value << unusedBits >> unusedBits
		}
	}
	r.failf("malformed signed LEB128 integer")
	return 0
}

// readIndex reads an index that must be below count.
func (r *reader) readIndex(count int, description string) uint32 {
	index := r.readUint32()
	if uint64(index) >= uint64(count) {
		r.failf("%s %d is out of range [0, %d)", description, index, count)
		return 0
	}
	return index
}

// readVector calls readElement once for each element, of which there may be limit.
func (r *reader) readVector(limit int, description string, readElement func()) {
	count := r.readIndex(limit+1, description+" count")
	for ; count > 0 && *r.err == nil; count-- {
		readElement()
	}
}

func (r *reader) readSized() []byte {
	return r.readBytes(r.readUint32())
}

func (r *reader) readNested() *reader {
	return &reader{data: r.readSized(), err: r.err}
}

func (r *reader) readValueType() byte {
	valueType := r.readByte()
	if !isNumberType(valueType) {
		r.failf("unsupported value type 0x%02x: only i32, i64, f32 and f64 are allowed", valueType)
	}
	return valueType
}

func isNumberType(valueType byte) bool {
	return typeF64 <= valueType && valueType <= typeI32
}

func appendUnsigned[T int | uint32](output []byte, value T) []byte {
	return binary.AppendUvarint(output, uint64(value))
}

func appendSigned(output []byte, value int64) []byte {
	for value < -64 || value >= 64 {
		output = append(output, byte(value)|0x80)
		value >>= 7
	}
	return append(output, byte(value)&0x7f)
}

func appendSized[T string | []byte](output []byte, content T) []byte {
	return append(appendUnsigned(output, len(content)), content...)
}
