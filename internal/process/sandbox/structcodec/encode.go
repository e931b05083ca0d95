package structcodec

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Append appends the canonical form of the struct at address to output.
func (c *Codec) Append(output []byte, layout *Layout, address uint32) ([]byte, error) {
	value, err := c.getArray(uint64(address), 1, layout.size)
	if err != nil {
		return nil, err
	}
	return c.appendFields(output, layout, value)
}

func (c *Codec) appendFields(output []byte, layout *Layout, value []byte) (_ []byte, err error) {
	var unknown []byte
	if layout.unknownOffset != noUnknownFields && binary.LittleEndian.Uint64(value[layout.unknownOffset+wordBytes:]) != 0 {
		if unknown, err = c.readString(value[layout.unknownOffset:], len(output)); err != nil {
			return nil, err
		}
	}
	if !c.chargeFuel((1 + len(layout.fields)) * fieldFuel) {
		return nil, ErrFuelExhausted
	}
	for index := range layout.fields {
		f := &layout.fields[index]
		if len(unknown) > 0 {
			output, unknown = appendUnknownBelow(output, unknown, protowire.Number(f.tag>>3))
		}
		element := value[f.offset:]
		if f.shortTag != 0 {
			word := binary.LittleEndian.Uint64(element)
			if f.kind == kindInt {
				if word != 0 {
					output = binary.AppendVarint(append(output, f.shortTag), int64(word))
				}
				continue
			}
			// A string whose length takes one byte, and for which readString would not fail.
			length := binary.LittleEndian.Uint64(element[wordBytes:])
			isInBounds := word < uint64(len(c.Memory)) && word+length <= uint64(len(c.Memory))
			if length < 0x80 && isInBounds && len(output)+int(length) <= c.MaxOutputBytes && c.Fuel >= int64(length)*byteFuel {
				if c.Fuel -= int64(length) * byteFuel; length > 0 {
					output = append(append(output, f.shortTag, byte(length)), c.Memory[word:word+length]...)
				}
				continue
			}
		}
		if f.poolAddress != 0 {
			output, err = c.appendList(output, f, element)
		} else {
			output, err = c.appendValue(output, f, element)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(unknown) > 0 {
		output = append(output, unknown...)
	}
	return output, nil
}

// readString charges for the string or byte slice at header, which is about to follow outputLength bytes.
func (c *Codec) readString(header []byte, outputLength int) ([]byte, error) {
	address, length := readHeader(header)
	if length == 0 {
		return nil, nil
	}
	text, err := c.getArray(address, length, 1)
	switch {
	case err != nil:
		return nil, err
	case outputLength+len(text) > c.MaxOutputBytes:
		return nil, ErrOutputTooLong
	case !c.chargeFuel(len(text) * byteFuel):
		return nil, ErrFuelExhausted
	}
	return text, nil
}

func (c *Codec) appendList(output []byte, f *field, header []byte) ([]byte, error) {
	address, count := readHeader(header)
	if count == 0 {
		return output, nil
	}
	elements, err := c.getArray(address, count, f.size)
	if err == nil && !c.chargeFuel(int(count)*fieldFuel) {
		return nil, ErrFuelExhausted
	}
	for ; count > 0 && err == nil; count, elements = count-1, elements[f.size:] {
		output, err = c.appendValue(output, f, elements)
	}
	return output, err
}

// appendValue omits a zero value unless it is an element of a list.
func (c *Codec) appendValue(output []byte, f *field, element []byte) ([]byte, error) {
	if len(output) > c.MaxOutputBytes {
		return nil, ErrOutputTooLong
	}
	isRepeated := f.poolAddress != 0
	switch f.kind {
	case kindString, kindBytes:
		text, err := c.readString(element, len(output))
		if len(text) > 0 || isRepeated {
			output = append(binary.AppendUvarint(binary.AppendUvarint(output, f.tag), uint64(len(text))), text...)
		}
		return output, err
	case kindStruct:
		return c.appendStruct(output, f, element)
	case kindFloat:
		if bits := f.loadFloat(element); bits != 0 || isRepeated {
			output = binary.LittleEndian.AppendUint64(binary.AppendUvarint(output, f.tag), bits)
		}
	default:
		if number := f.loadVarint(element); number != 0 || isRepeated {
			output = binary.AppendUvarint(binary.AppendUvarint(output, f.tag), number)
		}
	}
	return output, nil
}

// appendStruct reserves one byte for the length, and moves the body if the length needs more.
func (c *Codec) appendStruct(output []byte, f *field, element []byte) ([]byte, error) {
	fieldStart := len(output)
	output = append(binary.AppendUvarint(output, f.tag), 0)
	bodyStart := len(output)
	output, err := c.appendFields(output, f.nested, element)
	if err != nil {
		return nil, err
	}
	length := len(output) - bodyStart
	if length == 0 && f.poolAddress == 0 {
		return output[:fieldStart], nil
	}
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		output = append(output, make([]byte, extraBytes)...)
		copy(output[bodyStart+extraBytes:], output[bodyStart:])
	}
	binary.PutUvarint(output[bodyStart-1:], uint64(length))
	return output, nil
}

// loadVarint returns the wire value of a bool or an integer.
func (f *field) loadVarint(element []byte) uint64 {
	var number uint64
	for index, part := range element[:f.size] {
		number |= uint64(part) << (8 * index)
	}
	if f.kind != kindInt {
		return number
	}
	unusedBits := 64 - 8*f.size
	return protowire.EncodeZigZag(int64(number<<unusedBits) >> unusedBits)
}

// loadFloat returns the wire value of a float. Negative zero is not canonical.
func (f *field) loadFloat(element []byte) uint64 {
	number := float64(math.Float32frombits(binary.LittleEndian.Uint32(element)))
	if f.size == 8 {
		number = math.Float64frombits(binary.LittleEndian.Uint64(element))
	}
	if number == 0 {
		return 0
	}
	bits, _ := getCanonicalBits(number)
	return bits
}

// appendUnknownBelow moves the fields numbered below limit from unknown to output, and drops those numbered limit.
func appendUnknownBelow(output, unknown []byte, limit protowire.Number) (extended, remaining []byte) {
	for len(unknown) > 0 {
		number, wireType, length := protowire.ConsumeTag(unknown)
		if length < 0 || wireType > protowire.BytesType {
			return output, nil
		}
		if number > limit {
			break
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, unknown[length:])
		if valueLength < 0 {
			return output, nil
		}
		if length += valueLength; number < limit {
			output = append(output, unknown[:length]...)
		}
		unknown = unknown[length:]
	}
	return output, unknown
}
