package structcodec

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Decode fills the zero struct at address from the length bytes at dataAddress, which its strings then alias.
// After ErrPoolTooSmall or ErrUnsupported, each field is zero or has a value that a second decoding overwrites.
func (c *Codec) Decode(layout *Layout, address, dataAddress, length uint32) error {
	value, err := c.getArray(uint64(address), 1, layout.size)
	if err != nil {
		return err
	}
	if _, err := c.getArray(uint64(dataAddress), uint64(length), 1); err != nil {
		return err
	}
	if !c.chargeFuel((int(length) + len(value)) * byteFuel) {
		return ErrFuelExhausted
	}
	c.MarkWritten(int(address), len(value))
	return c.decodeFields(layout, value, c.Memory[:dataAddress+length], int(dataAddress))
}

// decodeFields decodes data[offset:]. In this file data is a prefix of Memory, so an offset is a guest address.
func (c *Codec) decodeFields(layout *Layout, value, data []byte, offset int) (err error) {
	if !c.chargeFuel((1 + len(layout.fields)) * fieldFuel) {
		return ErrFuelExhausted
	}
	for fields := layout.fields; offset < len(data); fields = fields[1:] {
		tag, valueOffset := uint64(data[offset]), offset+1
		if tag >= 0x80 {
			tag, valueOffset = readVarint(data, offset)
		}
		for len(fields) > 0 && fields[0].tag != tag {
			fields = fields[1:]
		}
		if len(fields) == 0 {
			return ErrUnsupported
		}
		f := &fields[0]
		element := value[f.offset:]
		if f.shortTag != 0 {
			number, end := readVarint(data, valueOffset)
			if f.kind == kindInt && end <= len(data) {
				binary.LittleEndian.PutUint64(element, uint64(protowire.DecodeZigZag(number)))
				offset = end
				continue
			}
			if end < len(data) && number-1 < uint64(len(data)-end) {
				writeHeader(element[:stringBytes], uint64(end), number)
				offset = end + int(number)
				continue
			}
		}
		if f.poolAddress != 0 {
			offset, err = c.decodeList(f, element, data, offset)
		} else {
			offset, err = c.decodeValue(f, element, data, valueOffset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeList takes the elements from the end of the field's pool. The guest
// allocates them, because its garbage collector must know their type.
func (c *Codec) decodeList(f *field, header, data []byte, offset int) (int, error) {
	count := countElements(data, offset, f.tag)
	pool, err := c.getArray(uint64(f.poolAddress), 1, poolBytes)
	if err != nil {
		return 0, err
	}
	c.MarkWritten(int(f.poolAddress), poolBytes)
	address, unusedCount := readHeader(pool)
	if count > unusedCount {
		binary.LittleEndian.PutUint64(pool[2*wordBytes:], count)
		return 0, ErrPoolTooSmall
	}
	address += (unusedCount - count) * uint64(f.size)
	elements, err := c.getArray(address, count, f.size)
	if err != nil {
		return 0, err
	}
	if !c.chargeFuel(int(count)*fieldFuel + len(elements)*byteFuel) {
		return 0, ErrFuelExhausted
	}
	c.MarkWritten(int(address), len(elements))
	binary.LittleEndian.PutUint64(pool[wordBytes:], unusedCount-count)
	writeHeader(header[:sliceBytes], address, count)
	for ; count > 0 && err == nil; count, elements = count-1, elements[f.size:] {
		_, offset = readVarint(data, offset)
		offset, err = c.decodeValue(f, elements, data, offset)
	}
	return offset, err
}

// countElements counts the consecutive fields with listTag from offset. The last may be truncated.
func countElements(data []byte, offset int, listTag uint64) (count uint64) {
	for ; offset < len(data); count++ {
		tag, valueOffset := readVarint(data, offset)
		if tag != listTag {
			break
		}
		var number uint64
		switch number, offset = readVarint(data, valueOffset); protowire.Type(tag & 7) {
		case protowire.BytesType:
			offset += int(min(number, uint64(len(data))))
		case protowire.Fixed64Type:
			offset = valueOffset + 8
		}
	}
	return count
}

// decodeValue stores the value at offset in element, and returns the offset after it.
func (c *Codec) decodeValue(f *field, element, data []byte, offset int) (int, error) {
	if f.kind == kindFloat {
		return f.decodeFloat(element, data, offset)
	}
	number, offset := readVarint(data, offset)
	if offset > len(data) {
		return 0, ErrUnsupported
	}
	if f.kind < kindFloat {
		return offset, f.storeVarint(element, number)
	}
	if number > uint64(len(data)-offset) {
		return 0, ErrUnsupported
	}
	end := offset + int(number)
	if f.kind == kindStruct {
		return end, c.decodeFields(f.nested, element, data[:end], offset)
	}
	if number == 0 {
		// A pointer past the end of data would refer to another object.
		offset--
	}
	writeHeader(element[:f.size], uint64(offset), number)
	return end, nil
}

// writeHeader fills a string or, if header is longer, a slice without spare capacity.
func writeHeader(header []byte, address, length uint64) {
	binary.LittleEndian.PutUint64(header, address)
	binary.LittleEndian.PutUint64(header[wordBytes:], length)
	binary.LittleEndian.PutUint64(header[len(header)-wordBytes:], length)
}

func (f *field) storeVarint(element []byte, number uint64) error {
	stored := number
	if f.kind == kindInt {
		stored = uint64(protowire.DecodeZigZag(number))
	}
	if f.size == 8 {
		binary.LittleEndian.PutUint64(element, stored)
		return nil
	}
	if number>>(8*f.size) != 0 || f.kind == kindBool && number > 1 {
		return ErrUnsupported
	}
	for index := range f.size {
		element[index] = byte(stored >> (8 * index))
	}
	return nil
}

func (f *field) decodeFloat(element, data []byte, offset int) (int, error) {
	if offset > len(data)-8 {
		return 0, ErrUnsupported
	}
	bits64, bits32 := getCanonicalBits(math.Float64frombits(binary.LittleEndian.Uint64(data[offset:])))
	if f.size == 4 {
		binary.LittleEndian.PutUint32(element, bits32)
	} else {
		binary.LittleEndian.PutUint64(element, bits64)
	}
	return offset + 8, nil
}

// readVarint returns the varint at offset and the offset after it, or zero and an offset beyond data.
func readVarint(data []byte, offset int) (number uint64, end int) {
	for shift := uint(0); shift < 64 && uint(offset) < uint(len(data)); shift += 7 {
		next := data[offset]
		offset++
		if number |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return number, offset
		}
	}
	return 0, len(data) + 1
}
