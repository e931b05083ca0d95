// Package requestfile sends the lines of a JSON Lines file concurrently, and
// reports their answers in the order of the file, in bounded memory.
package requestfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nivara-health/quorate/client"
)

const (
	// MaxLineBytes is the API's limit of a request body, with space for a command ID and the line ending.
	MaxLineBytes = 1<<20 + 1024
	// MaxConcurrency bounds the lines in flight.
	MaxConcurrency = 16384
)

// SendFunc sends the request of one line. It must not retain line, and calls done exactly once.
type SendFunc func(line []byte, done func(*client.Result, error))

// Answer is the result or the error of one line.
type Answer struct {
	// LineNumber counts from 1, blank lines included.
	LineNumber int
	Result     *client.Result
	Err        error
}

type numberedLine struct {
	number int
	text   []byte
	// err is set if the line is too long.
	err error
}

// SendLines calls send for each line that is not blank, and report for each
// answer. A line's error does not stop the others. When ctx ends, report fails
// or input fails, it sends no further line but still reports those already sent.
func SendLines(ctx context.Context, input io.Reader, concurrency int, send SendFunc, report func(Answer) error) error {
	if concurrency < 1 || concurrency > MaxConcurrency {
		return fmt.Errorf("concurrency is %d, expected 1 to %d", concurrency, MaxConcurrency)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A read of a terminal or pipe cannot be interrupted, so nothing waits for the reader.
	lines := make(chan numberedLine)
	go func() { cancel(readLines(ctx, input, lines)) }()

	// A slot is held from sending until reporting, so a concurrency of 1 is strictly sequential.
	slots, pendingAnswers := make(chan struct{}, concurrency), make(chan chan Answer, concurrency)
	go func() {
		defer close(pendingAnswers)
		for {
			slots <- struct{}{}
			if ctx.Err() != nil {
				return
			}
			select {
			case <-ctx.Done():
				return
			case line := <-lines:
				pendingAnswers <- sendLine(line, send)
			}
		}
	}()
	var reportErr error
	for pending := range pendingAnswers {
		if err := report(<-pending); err != nil && reportErr == nil {
			reportErr = err
			cancel(err)
		}
		<-slots
	}
	if err := context.Cause(ctx); reportErr == nil && !errors.Is(err, io.EOF) {
		return err
	}
	return reportErr
}

func sendLine(line numberedLine, send SendFunc) chan Answer {
	answer := make(chan Answer, 1)
	done := func(result *client.Result, err error) { answer <- Answer{line.number, result, err} }
	if line.err != nil {
		done(nil, line.err)
	} else {
		send(line.text, done)
	}
	return answer
}

// readLines returns io.EOF once every line has been received.
func readLines(ctx context.Context, input io.Reader, lines chan<- numberedLine) error {
	reader := bufio.NewReaderSize(newTextReader(input), MaxLineBytes)
	for number := 1; ; number++ {
		text, err := reader.ReadSlice('\n')
		line := numberedLine{number: number, text: bytes.Clone(bytes.TrimSpace(text))}
		for errors.Is(err, bufio.ErrBufferFull) {
			line.err = &client.Error{Code: client.CodeTooLarge, Message: fmt.Sprintf("the line is longer than %d bytes", MaxLineBytes)}
			_, err = reader.ReadSlice('\n')
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read line %d: %w", number, err)
		}
		if len(line.text) > 0 || line.err != nil {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case lines <- line:
			}
		}
		if err != nil {
			return err
		}
	}
}

// newTextReader removes a byte-order mark, and converts UTF-16 that has one to UTF-8.
func newTextReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}
