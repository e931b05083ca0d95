package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/nivara-health/quorate/internal/process/logqueue"
)

// printJSON prints value as one line.
func printJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }

// table prints aligned columns.
type table struct{ *tabwriter.Writer }

func newTable(headers ...any) table {
	const padding = 2
	t := table{tabwriter.NewWriter(os.Stdout, 0, 0, padding, ' ', 0)}
	t.addRow(headers...)
	return t
}

// addRow replaces control characters, since a cell may hold a gateway's or a user's text.
func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = strings.Map(replaceControlCharacter, fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return ' '
	}
	return character
}

type logFlags struct {
	LogLevel  slog.Level `default:"info" env:"QUORATE_LOG_LEVEL" help:"Least severe level that is logged: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" env:"QUORATE_LOG_FORMAT" help:"Format of log lines: text or json."`
}

func newLogQueue(output *os.File, logger *slog.Logger) io.Writer {
	return logqueue.NewWriter(output, func(lineCount int64) {
		logger.Warn("dropped log lines while their reader was stalled", "output", output.Name(), "line_count", lineCount)
	})
}

func (f logFlags) newLogger() *slog.Logger {
	return f.newLoggerTo(newLogQueue(os.Stderr, f.newLoggerTo(os.Stderr)))
}

func (f logFlags) newLoggerTo(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
