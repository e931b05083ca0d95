package requestfile

import (
	"bufio"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const codeUnitBytes = 2

// newTextReader removes a byte-order mark, and converts UTF-16 that has one to UTF-8.
func newTextReader(input io.Reader) (io.Reader, error) {
	reader := bufio.NewReader(input)
	mark, err := reader.Peek(codeUnitBytes)
	if order, isUTF16 := map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}[string(mark)]; isUTF16 {
		_, err = reader.Discard(codeUnitBytes)
		return transform.NewReader(reader, utf16Decoder{order: order}), err
	}
	return transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), ignoreEOF(err)
}

// utf16Decoder turns a lone surrogate into invalid UTF-8, so that its line is refused. That of x/text would commit U+FFFD.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (d utf16Decoder) Transform(target, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	for readCount < len(source) {
		character, byteCount, isTruncated := d.decodeCharacter(source[readCount:])
		switch {
		case isTruncated && !atEOF:
			return writtenCount, readCount, transform.ErrShortSrc
		case len(target)-writtenCount < utf8.UTFMax:
			return writtenCount, readCount, transform.ErrShortDst
		case isTruncated || utf16.IsSurrogate(character):
			writtenCount += copy(target[writtenCount:], "\xff")
		default:
			writtenCount += utf8.EncodeRune(target[writtenCount:], character)
		}
		readCount += byteCount
	}
	return writtenCount, readCount, nil
}

// decodeCharacter returns a lone surrogate as it is.
func (d utf16Decoder) decodeCharacter(source []byte) (character rune, byteCount int, isTruncated bool) {
	if len(source) < codeUnitBytes {
		return 0, len(source), true
	}
	if character = rune(d.order.Uint16(source)); !utf16.IsSurrogate(character) {
		return character, codeUnitBytes, false
	}
	if len(source) < 2*codeUnitBytes {
		return 0, len(source), true
	}
	if paired := utf16.DecodeRune(character, rune(d.order.Uint16(source[codeUnitBytes:]))); paired != utf8.RuneError {
		return paired, 2 * codeUnitBytes, false
	}
	return character, codeUnitBytes, false
}
