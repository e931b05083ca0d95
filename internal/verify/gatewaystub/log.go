package gatewaystub

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// CallLogName is the call log's file name in the data directory.
	CallLogName = "calls.jsonl"
	// maxLineBytes exceeds the line of the largest request.
	maxLineBytes = MaxBodyBytes + 4096
	// downloadTimeout bounds reading the call log from a URL.
	downloadTimeout = 30 * time.Minute
)

// Call is one line of the call log.
type Call struct {
	Time time.Time `json:"time"`
	Key  string    `json:"key"`
	// Body is null in the log for a look-up or an invalid request.
	Body    json.RawMessage `json:"body"`
	Outcome Outcome         `json:"outcome"`
	// Method is POST, GET for a look-up, or MethodEvent.
	Method  string `json:"method"`
	Status  int    `json:"status"`
	Dropped bool   `json:"dropped,omitempty"`
	// KeySpace is that of the Request.
	KeySpace string `json:"-"`
}

// Location is the position of a call's body in a Log.
type Location struct {
	Offset int64
	Length int32
}

// Log records a Bank's calls.
type Log interface {
	AppendCall(call *Call) Location
	ReadBody(location Location) ([]byte, error)
	// ReadBodies takes ascending locations.
	ReadBodies(locations []Location) ([][]byte, error)
}

// MemoryLog is a Log for simulations.
type MemoryLog struct {
	Calls []Call
}

// AppendCall implements Log.
func (l *MemoryLog) AppendCall(call *Call) Location {
	l.Calls = append(l.Calls, *call)
	return Location{Offset: int64(len(l.Calls) - 1)}
}

// ReadBody implements Log.
func (l *MemoryLog) ReadBody(location Location) ([]byte, error) {
	return l.Calls[location.Offset].Body, nil
}

// ReadBodies implements Log.
func (l *MemoryLog) ReadBodies(locations []Location) (bodies [][]byte, _ error) {
	for _, location := range locations {
		bodies = append(bodies, l.Calls[location.Offset].Body)
	}
	return bodies, nil
}

// ReadCallLog streams the call log at source to visit, and stops at visit's first
// error. It ignores an incomplete last line, so the stub may be running.
func ReadCallLog(source string, visit func(*Call) error) error {
	content, err := OpenCallLog(source)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = scanCalls(content, source, func(call *Call, _ Location) error { return visit(call) })
	return err
}

// OpenCallLog opens source, which is a path or the URL of a stub's CallLogURLPath.
func OpenCallLog(source string) (io.ReadCloser, error) {
	if !strings.HasPrefix(source, "http://") {
		return os.Open(source)
	}
	response, err := (&http.Client{Timeout: downloadTimeout}).Get(source)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s answered status %d, expected 200", source, response.StatusCode), response.Body.Close())
	}
	return response.Body, nil
}

// scanCalls returns the size of the complete lines of content.
func scanCalls(content io.Reader, name string, visit func(*Call, Location) error) (int64, error) {
	reader := bufio.NewReaderSize(content, maxLineBytes)
	var offset int64
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return offset, nil
		}
		call := &Call{}
		if err == nil {
			err = json.Unmarshal(line, call)
		}
		if err != nil {
			return offset, fmt.Errorf("%s line %d: %w", name, lineNumber, err)
		}
		if err := visit(call, Location{offset + int64(bytes.Index(line, call.Body)), int32(len(call.Body))}); err != nil {
			return offset, err
		}
		offset += int64(len(line))
	}
}

// fileLog is a Log whose concurrent calls share one write. It does not sync:
// it survives the death of the process, not of the machine.
type fileLog struct {
	file *os.File

	// bufferMutex guards buffer and size, which includes the buffered bytes.
	bufferMutex sync.Mutex
	buffer      []byte
	size        int64

	// writeMutex guards the remaining fields.
	writeMutex  sync.Mutex
	spareBuffer []byte
	writtenSize int64
	// writeError is permanent, because the bank's memory is then ahead of the file.
	writeError error
}

// restoreCalls passes the file's calls to restore, and truncates a torn last line.
func (l *fileLog) restoreCalls(restore func(*Call, Location) error) error {
	size, err := scanCalls(l.file, l.file.Name(), restore)
	if err != nil {
		return err
	}
	l.size, l.writtenSize = size, size
	return l.file.Truncate(size)
}

func (l *fileLog) AppendCall(call *Call) Location {
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	bufferOffset := l.size - int64(len(l.buffer))
	line := call.Time.UTC().AppendFormat(append(l.buffer, `{"time":"`...), time.RFC3339Nano)
	line = append(appendJSONString(append(line, `","key":`...), call.Key), `,"body":`...)
	location := Location{bufferOffset + int64(len(line)), int32(len(call.Body))}
	if line = append(line, call.Body...); len(call.Body) == 0 {
		line = append(line, "null"...)
	}
	line = append(append(line, `,"outcome":"`...), call.Outcome...)
	line = append(append(line, `","method":"`...), call.Method...)
	line = strconv.AppendInt(append(line, `","status":`...), int64(call.Status), 10)
	if call.Dropped {
		line = append(line, `,"dropped":true`...)
	}
	line = append(line, "}\n"...)
	l.buffer = line
	l.size = bufferOffset + int64(len(l.buffer))
	return location
}

func (l *fileLog) ReadBody(location Location) ([]byte, error) {
	if err := l.flushTo(location.Offset + int64(location.Length)); err != nil {
		return nil, err
	}
	body := make([]byte, location.Length)
	_, err := l.file.ReadAt(body, location.Offset)
	return body, err
}

// ReadBodies reads neighbouring bodies with one system call.
func (l *fileLog) ReadBodies(locations []Location) ([][]byte, error) {
	const maxSpanBytes = 256 << 10
	bodies := make([][]byte, 0, len(locations))
	for len(locations) > 0 {
		span, count := locations[0], 1
		for ; count < len(locations); count++ {
			next := locations[count]
			if next.Offset < span.Offset+int64(span.Length) || next.Offset-span.Offset > maxSpanBytes {
				break
			}
			span.Length = int32(next.Offset-span.Offset) + next.Length
		}
		content, err := l.ReadBody(span)
		if err != nil {
			return nil, err
		}
		for _, location := range locations[:count] {
			bodies = append(bodies, content[location.Offset-span.Offset:][:location.Length])
		}
		locations = locations[count:]
	}
	return bodies, nil
}

func (l *fileLog) getSize() int64 {
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	return l.size
}

// flushTo returns once the file holds at least size bytes.
func (l *fileLog) flushTo(size int64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeError != nil || l.writtenSize >= size {
		return l.writeError
	}
	l.bufferMutex.Lock()
	l.buffer, l.spareBuffer = l.spareBuffer[:0], l.buffer
	l.bufferMutex.Unlock()
	_, l.writeError = l.file.Write(l.spareBuffer)
	l.writtenSize += int64(len(l.spareBuffer))
	return l.writeError
}
