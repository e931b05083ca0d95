// Package requestfile sends the lines of a JSON Lines file concurrently, and
// reports their answers in the order of the file, in bounded memory. A [Job] can also be resumed.
package requestfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nivara-health/quorate/client"
)

const (
	// MaxLineBytes is the API's limit of a request body, with space for a command ID and the line ending.
	MaxLineBytes = 1<<20 + 1024
	// MaxConcurrency bounds the lines in flight.
	MaxConcurrency = 16384
	// maxInFlightBytes bounds the lines without an answer, so that on a slow link they do not wait past their timeout.
	maxInFlightBytes = 8 << 20
	// overloadDelay follows the retries of the client, which has its own backoff.
	overloadDelay = 100 * time.Millisecond
)

// SendFunc sends the request of one line. It must not retain line, and calls done exactly once.
type SendFunc func(line []byte, done func(*client.Result, error))

type numberedLine struct {
	number int
	text   []byte
	// err is set if the line is too long.
	err error
	// isUnterminated is true if the input ends before a line ending.
	isUnterminated bool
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

// SendCommands is SendLines with the rules of a Job: it waits out any overload, and it stops
// at the first error that is not the final answer of its line, so that later lines do not run before that one.
func SendCommands(ctx context.Context, input io.Reader, concurrency int, send SendFunc, report func(Answer) error) error {
	retryContext, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	return SendLines(ctx, input, concurrency, func(line []byte, done func(*client.Result, error)) {
		sendUntilAdmitted(retryContext, func(done func(*client.Result, error)) { send(line, done) }, done)
	}, func(answer Answer) error {
		err := report(answer)
		if err == nil && answer.stopsJob() {
			err = fmt.Errorf("line %d: %w", answer.LineNumber, answer.Err)
		}
		if err != nil {
			stopRetries()
		}
		return err
	})
}

// sendUntilAdmitted outlasts any overload: work of batch priority is expected to wait for other traffic.
func sendUntilAdmitted(ctx context.Context, send func(done func(*client.Result, error)), done func(*client.Result, error)) {
	send(func(result *client.Result, err error) {
		if client.GetCode(err) == client.CodeOverloaded && ctx.Err() == nil {
			time.AfterFunc(overloadDelay, func() { sendUntilAdmitted(ctx, send, done) })
		} else {
			done(result, err)
		}
	})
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
	send = limitInFlightBytes(ctx, send)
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

func limitInFlightBytes(ctx context.Context, send lineSender) lineSender {
	available := semaphore.NewWeighted(maxInFlightBytes)
	return func(line numberedLine, done func(*client.Result, error)) {
		byteCount := int64(len(line.text))
		_ = available.Acquire(context.WithoutCancel(ctx), byteCount) // Every line that holds some gets an answer.
		send(line, func(result *client.Result, err error) {
			available.Release(byteCount)
			done(result, err)
		})
	}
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
		decoded, err := newTextReader(input)
		if err != nil {
			yield(numberedLine{number: 1}, fmt.Errorf("read line 1: %w", err))
			return
		}
		reader := bufio.NewReaderSize(decoded, MaxLineBytes)
		for number, isFirst := 1, true; ; number++ {
			text, err := reader.ReadSlice('\n')
			line := numberedLine{number: number, text: bytes.Clone(bytes.TrimSpace(text)), isUnterminated: err != nil}
			for errors.Is(err, bufio.ErrBufferFull) {
				line.err = &client.Error{Code: client.CodeTooLarge, Message: fmt.Sprintf("the line is longer than %d bytes", MaxLineBytes)}
				_, err = reader.ReadSlice('\n')
			}
			if ignoreEOF(err) != nil {
				yield(line, fmt.Errorf("read line %d: %w", number, err))
				return
			}
			// Otherwise the last element, which has no comma, would run alone.
			if isFirst && bytes.HasPrefix(line.text, []byte("[")) && !json.Valid(line.text) {
				yield(line, fmt.Errorf("line %d begins a JSON array, expected one request on each line without brackets or commas", number))
				return
			}
			isFirst = isFirst && len(line.text) == 0
			if (len(line.text) > 0 || line.err != nil) && !yield(line, nil) || err != nil {
				return
			}
		}
	}
}
