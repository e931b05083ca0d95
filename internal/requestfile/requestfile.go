// Package requestfile sends the lines of a JSON Lines file concurrently, and
// reports their answers in the order of the file, in bounded memory. A [Job] can also be resumed.
package requestfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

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

type numberedLine struct {
	number int
	text   []byte
	// err is set if the line is too long.
	err error
	// A Job sets the rest. recordIndex counts the lines before this one that are not blank.
	recordIndex int
	record      idRecord
	hasStoredID bool
	// isRenewable is true if no earlier run can have executed the line.
	isRenewable bool
}

type lineSender func(line numberedLine, done func(*client.Result, error))

// SendLines calls send for each line that is not blank, and report for each
// answer. A line's error does not stop the others. When ctx ends, report fails
// or input fails, it sends no further line but still reports those already sent.
func SendLines(ctx context.Context, input io.Reader, concurrency int, send SendFunc, report func(Answer) error) error {
	if err := validateConcurrency(concurrency); err != nil {
		return err
	}
	openLines := func(ctx context.Context) iter.Seq2[numberedLine, error] { return readInterruptibly(ctx, input) }
	return sendConcurrently(ctx, concurrency, openLines, func(line numberedLine, done func(*client.Result, error)) { send(line.text, done) }, report)
}

func validateConcurrency(concurrency int) error {
	if concurrency < 1 || concurrency > MaxConcurrency {
		return fmt.Errorf("concurrency is %d, expected 1 to %d", concurrency, MaxConcurrency)
	}
	return nil
}

// sendConcurrently sends every line that the iterator yields, and returns only after the iterator has.
func sendConcurrently(ctx context.Context, concurrency int, openLines func(context.Context) iter.Seq2[numberedLine, error], send lineSender, report func(Answer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A slot is held from sending until reporting, so a concurrency of 1 is strictly sequential.
	slots, pendingAnswers := make(chan struct{}, concurrency), make(chan chan Answer, concurrency)
	lines := openLines(ctx)
	go func() {
		defer close(pendingAnswers)
		if slots <- struct{}{}; ctx.Err() != nil {
			return
		}
		for line, err := range lines {
			if err != nil {
				cancel(err)
				return
			}
			pendingAnswers <- sendLine(line, send)
			if slots <- struct{}{}; ctx.Err() != nil {
				return
			}
		}
		cancel(io.EOF)
	}()
	var reportErr error
	for pending := range pendingAnswers {
		if err := report(<-pending); err != nil && reportErr == nil {
			reportErr = err
			cancel(err)
		}
		<-slots
	}
	return cmp.Or(reportErr, ignoreEOF(context.Cause(ctx)))
}

func sendLine(line numberedLine, send lineSender) chan Answer {
	answer := make(chan Answer, 1)
	done := func(result *client.Result, err error) {
		if code := client.GetCode(err); (code == client.CodeInvalidRequest || code == client.CodeTooLarge) && bytes.ContainsRune(line.text, '\r') {
			err = &client.Error{Code: code, Message: "the line is invalid and contains a carriage return; lines must end with LF or CRLF"}
		}
		answer <- Answer{line.number, result, err}
	}
	if line.err != nil {
		done(nil, line.err)
	} else {
		send(line, done)
	}
	return answer
}

// readInterruptibly ends with ctx. A read of a terminal or pipe cannot be interrupted, so nothing waits for its goroutine.
func readInterruptibly(ctx context.Context, input io.Reader) iter.Seq2[numberedLine, error] {
	type element struct {
		line numberedLine
		err  error
	}
	elements := make(chan element)
	go func() {
		defer close(elements)
		for line, err := range readLines(input) {
			select {
			case <-ctx.Done():
				return
			case elements <- element{line, err}:
			}
		}
	}()
	return func(yield func(numberedLine, error) bool) {
		for {
			select {
			case <-ctx.Done():
				return
			case next, isOpen := <-elements:
				if !isOpen || !yield(next.line, next.err) {
					return
				}
			}
		}
	}
}

// readLines yields the lines that are not blank. It ends after an error.
func readLines(input io.Reader) iter.Seq2[numberedLine, error] {
	return func(yield func(numberedLine, error) bool) {
		reader := bufio.NewReaderSize(newTextReader(input), MaxLineBytes)
		for number := 1; ; number++ {
			text, err := reader.ReadSlice('\n')
			line := numberedLine{number: number, text: bytes.Clone(bytes.TrimSpace(text))}
			for errors.Is(err, bufio.ErrBufferFull) {
				line.err = &client.Error{Code: client.CodeTooLarge, Message: fmt.Sprintf("the line is longer than %d bytes", MaxLineBytes)}
				_, err = reader.ReadSlice('\n')
			}
			if ignoreEOF(err) != nil {
				yield(line, fmt.Errorf("read line %d: %w", number, err))
				return
			}
			if (len(line.text) > 0 || line.err != nil) && !yield(line, nil) || err != nil {
				return
			}
		}
	}
}

// newTextReader removes a byte-order mark, and converts UTF-16 that has one to UTF-8.
func newTextReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}
