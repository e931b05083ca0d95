package requestfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// inputBlockBytes is the unit in which a job compares its input with its first pass.
const inputBlockBytes = 64 << 10

// stableInput gives every pass over a file the bytes that the first one read, or an error.
// A job would otherwise continue at its old offset in a file that was saved in place.
type stableInput struct {
	file *os.File
	// blocks ends with one that is shorter than inputBlockBytes once the first pass is complete.
	blocks []inputBlock
}

type inputBlock struct {
	byteCount int
	hash      [16]byte
}

// inputPass is an io.Reader from the start of a stableInput.
type inputPass struct {
	input          *stableInput
	blockIndex     int
	buffer, unread []byte
}

func (s *stableInput) beginPass() io.Reader {
	return &inputPass{input: s, buffer: make([]byte, inputBlockBytes)}
}

func (p *inputPass) Read(target []byte) (int, error) {
	for len(p.unread) == 0 {
		if err := p.readBlock(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(target, p.unread)
	p.unread = p.unread[byteCount:]
	return byteCount, nil
}

func (p *inputPass) readBlock() error {
	input, buffer := p.input, p.buffer
	if p.blockIndex > 0 && input.blocks[p.blockIndex-1].byteCount < inputBlockBytes {
		return io.EOF
	}
	if p.blockIndex < len(input.blocks) {
		buffer = buffer[:input.blocks[p.blockIndex].byteCount]
	}
	byteCount, err := input.file.ReadAt(buffer, int64(p.blockIndex)*inputBlockBytes)
	if ignoreEOF(err) != nil {
		return err
	}
	block := inputBlock{byteCount, hashLine(buffer[:byteCount])}
	if p.blockIndex == len(input.blocks) {
		input.blocks = append(input.blocks, block)
	} else if block != input.blocks[p.blockIndex] {
		return fmt.Errorf("%s has changed during the run", input.file.Name())
	}
	p.unread = buffer[:byteCount]
	p.blockIndex++
	return nil
}

// isIncomplete reports whether the input ends in the middle of the line's JSON, as while a producer still writes it.
func (l numberedLine) isIncomplete() bool {
	if !l.isUnterminated || l.err != nil {
		return false
	}
	err := json.NewDecoder(bytes.NewReader(bytes.ToValidUTF8(l.text, nil))).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}
