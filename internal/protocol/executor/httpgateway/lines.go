package httpgateway

import (
	"bufio"
	"bytes"
	"io"
)

const (
	// maxBulkResponseBytes bounds a bulk answer; maxResponseBytes bounds each of its lines.
	maxBulkResponseBytes = 64 << 20
	lineBufferBytes      = 64 << 10
)

// readLines passes the lines of body to receiveLines as they arrive, so that a slow one delays no other.
func (w *worker) readLines(body io.Reader, receiveLines func([]byte)) error {
	if w.lineBuffer == nil {
		w.lineBuffer = make([]byte, lineBufferBytes)
	}
	w.limitedReader.N = maxBulkResponseBytes
	scanner := bufio.NewScanner(body)
	scanner.Buffer(w.lineBuffer, maxResponseBytes)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		length := bytes.LastIndexByte(data, '\n') + 1
		if isAtEnd {
			length = len(data)
		}
		if length == 0 {
			return 0, nil, nil
		}
		return length, data[:length], nil
	})
	for scanner.Scan() {
		receiveLines(scanner.Bytes())
	}
	return scanner.Err()
}
