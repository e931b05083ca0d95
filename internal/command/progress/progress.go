// Package progress shows how far a long command has advanced.
package progress

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
)

const (
	// progressLineCount is the number of lines that show progress where there is no terminal.
	progressLineCount = 5
	redrawInterval    = 50 * time.Millisecond
)

// Display shows a bar on a terminal, and otherwise a few plain lines. It is safe for concurrent use.
type Display struct {
	output io.Writer
	label  string
	total  int
	// bar is nil if output is not a terminal.
	bar *progressbar.ProgressBar

	mutex sync.Mutex
	count int
}

// NewDisplay returns a Display that counts from 0 to total.
func NewDisplay(output io.Writer, isTerminal bool, label string, total int) *Display {
	display := &Display{output: output, label: label, total: total}
	if isTerminal {
		display.bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription("  "+label),
			progressbar.OptionShowCount(), progressbar.OptionThrottle(redrawInterval),
			progressbar.OptionOnCompletion(func() { fmt.Fprintln(output) }))
	}
	return display
}

// IncrementCount advances the display by one.
func (d *Display) IncrementCount() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.count++
	if d.bar != nil {
		_ = d.bar.Add(1) // A display that cannot be written is no reason to stop.
	} else if d.count*progressLineCount/d.total > (d.count-1)*progressLineCount/d.total {
		fmt.Fprintf(d.output, "  %s: %d of %d\n", d.label, d.count, d.total)
	}
}

// PrintLine prints a message above the bar.
func (d *Display) PrintLine(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bar != nil {
		_ = d.bar.Clear()
	}
	fmt.Fprintf(d.output, "  "+format+"\n", arguments...)
}

// Clear erases an unfinished bar, so that other output starts on an empty line.
func (d *Display) Clear() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bar != nil && d.count < d.total {
		_ = d.bar.Clear()
	}
}
