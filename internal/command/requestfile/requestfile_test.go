package requestfile_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/requestfile"
)

// echoLine answers with the line as the error's text.
func echoLine(line []byte, done func(*client.Result, error)) { done(nil, errors.New(string(line))) }

func collectAnswers(ctx context.Context, input io.Reader, concurrency int, send requestfile.SendFunc) (answers []string, err error) {
	err = requestfile.SendLines(ctx, input, concurrency, send, func(answer requestfile.Answer) error {
		answers = append(answers, fmt.Sprintf("%d %v", answer.LineNumber, answer.Err))
		return nil
	})
	return answers, err
}

func TestSavedFormsGiveTheSameRequests(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("{\"é\"}\r\n\r\n{2}\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":            "{\"é\"}\n\n{2}\n",
		"no final newline": "{\"é\"}\n\n{2}",
		"BOM and CRLF":     "\uFEFF{\"é\"}\r\n \t\r\n{2}\r\n\r\n",
		"UTF-16":           utf16Text,
	} {
		answers, err := collectAnswers(t.Context(), strings.NewReader(text), 4, echoLine)
		require.NoError(t, err, name)
		require.Equal(t, []string{`1 {"é"}`, "3 {2}"}, answers, name)
	}
}

func TestLongLineDoesNotStopTheRest(t *testing.T) {
	answers, err := collectAnswers(t.Context(), strings.NewReader("a\n"+strings.Repeat("x", 3*requestfile.MaxLineBytes)+"\nb"), 4, echoLine)
	require.NoError(t, err)
	require.Len(t, answers, 3)
	require.Regexp(t, "^2 .*longer than", answers[1])
	require.Equal(t, "3 b", answers[2])
}

func TestAnswersKeepTheOrderAndTheConcurrencyLimit(t *testing.T) {
	for _, concurrency := range []int{1, 8} {
		var inFlightCount atomic.Int64
		answers, err := collectAnswers(t.Context(), strings.NewReader(strings.Repeat("x\n", 200)), concurrency, func(_ []byte, done func(*client.Result, error)) {
			if count := inFlightCount.Add(1); count > int64(concurrency) {
				t.Errorf("%d lines are in flight, expected at most %d", count, concurrency)
			}
			time.AfterFunc(rand.N(200*time.Microsecond), func() {
				inFlightCount.Add(-1)
				done(nil, nil)
			})
		})
		require.NoError(t, err)
		require.Len(t, answers, 200)
		for index, answer := range answers {
			require.Equal(t, fmt.Sprintf("%d <nil>", index+1), answer)
		}
	}
}

func TestSentLinesAreReportedWhenTheRunStops(t *testing.T) {
	readErr := errors.New("disk failure")
	answers, err := collectAnswers(t.Context(), io.MultiReader(strings.NewReader("abc\n"), iotest.ErrReader(readErr)), 4, echoLine)
	require.ErrorIs(t, err, readErr)
	require.Equal(t, []string{"1 abc"}, answers)

	openInput, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	answers, err = collectAnswers(ctx, io.MultiReader(strings.NewReader("abc\n"), openInput), 4, func(line []byte, done func(*client.Result, error)) {
		cancel()
		echoLine(line, done)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, []string{"1 abc"}, answers)
}

func TestCarriageReturnLineEndingsAreNamed(t *testing.T) {
	answers, err := collectAnswers(t.Context(), strings.NewReader("{}\r{}\r"), 1, func(_ []byte, done func(*client.Result, error)) {
		done(nil, &client.Error{Code: client.CodeInvalidRequest})
	})
	require.NoError(t, err)
	require.Contains(t, answers[0], "lines must end with LF or CRLF")
}
