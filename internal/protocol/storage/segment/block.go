package segment

import (
	"encoding/binary"
	"slices"
)

const wordBytes = 8

// appendBlockRecord appends a record to a block of encoding. previousKey and previousValue are empty for its first.
func appendBlockRecord(block []byte, encoding byte, previousKey, previousValue, key, value []byte) []byte {
	sharedBytes := 0
	for sharedBytes < min(len(key), len(previousKey)) && key[sharedBytes] == previousKey[sharedBytes] {
		sharedBytes++
	}
	block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(sharedBytes)), uint64(len(key)-sharedBytes))
	block = append(binary.AppendUvarint(block, uint64(len(value))), key[sharedBytes:]...)
	if encoding == encodingPlain {
		return append(block, value...)
	}
	return appendWordDelta(block, previousValue, value)
}

func getMaskBytes(wordCount int) int { return (wordCount + 7) / 8 }

func appendWordDelta(block, previous, value []byte) []byte {
	wordCount, comparedCount := len(value)/wordBytes, min(len(value), len(previous))/wordBytes
	maskBytes := getMaskBytes(wordCount)
	block = slices.Grow(block, maskBytes+len(value))
	output := block[len(block):][:maskBytes+len(value)]
	length := maskBytes
	for maskIndex := range maskBytes {
		var mask byte
		for index := 8 * maskIndex; index < min(8*maskIndex+8, wordCount); index++ {
			word, isChanged := binary.LittleEndian.Uint64(value[index*wordBytes:]), 1
			if index < comparedCount && word == binary.LittleEndian.Uint64(previous[index*wordBytes:]) {
				isChanged = 0
			}
			binary.LittleEndian.PutUint64(output[length:], word)
			length, mask = length+isChanged*wordBytes, mask|byte(isChanged)<<(index%8)
		}
		output[maskIndex] = mask
	}
	length += copy(output[length:], value[wordCount*wordBytes:])
	return block[:len(block)+length]
}

// blockDecoder reads the records of a block that has passed its checksum.
type blockDecoder struct {
	encoding  byte
	remaining []byte
	// key and value are those of the last record. value lies in the block or in valueBuffer.
	key, value, valueBuffer []byte
}

// beginBlock reports whether this build knows the encoding of block.
func (d *blockDecoder) beginBlock(block []byte) bool {
	d.encoding, d.remaining = block[0], block[1:]
	return d.encoding == encodingPlain || d.encoding == encodingWordDelta
}

func (d *blockDecoder) takeLength() int {
	length, byteCount := binary.Uvarint(d.remaining)
	d.remaining = d.remaining[byteCount:]
	return int(length)
}

func (d *blockDecoder) takeBytes(byteCount int) (taken []byte) {
	taken, d.remaining = d.remaining[:byteCount:byteCount], d.remaining[byteCount:]
	return taken
}

// decodeRecord returns false at the end of the block.
func (d *blockDecoder) decodeRecord() bool {
	if len(d.remaining) == 0 {
		return false
	}
	sharedBytes, otherBytes, valueBytes := d.takeLength(), d.takeLength(), d.takeLength()
	d.key = append(d.key[:sharedBytes], d.takeBytes(otherBytes)...)
	if d.encoding == encodingPlain {
		d.value = d.takeBytes(valueBytes)
		return true
	}
	if missingBytes := valueBytes - len(d.valueBuffer); missingBytes > 0 {
		d.valueBuffer = append(d.valueBuffer, make([]byte, missingBytes)...)
	}
	d.value = d.valueBuffer[:valueBytes:valueBytes]
	wordCount := valueBytes / wordBytes
	mask := d.takeBytes(getMaskBytes(wordCount))
	for index := range wordCount {
		if mask[index/8]&(1<<(index%8)) != 0 {
			binary.LittleEndian.PutUint64(d.value[index*wordBytes:], binary.LittleEndian.Uint64(d.takeBytes(wordBytes)))
		}
	}
	copy(d.value[wordCount*wordBytes:], d.takeBytes(valueBytes%wordBytes))
	return true
}
