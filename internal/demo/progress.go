package demo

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

// progressDisplay shows a bar on a terminal, and otherwise a few plain lines. It is safe for concurrent use.
type progressDisplay struct {
	output io.Writer
	label  string
	total  int
	// bar is nil if output is not a terminal.
	bar *progressbar.ProgressBar

	mutex sync.Mutex
	count int
}

func newProgressDisplay(output io.Writer, isTerminal bool, label string, total int) *progressDisplay {
	display := &progressDisplay{output: output, label: label, total: total}
	if isTerminal {
		display.bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription("  "+label),
			progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false), progressbar.OptionThrottle(redrawInterval),
			progressbar.OptionOnCompletion(func() { fmt.Fprintln(output) }))
	}
	return display
}

func (d *progressDisplay) incrementCount() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.count++
	if d.bar != nil {
		_ = d.bar.Add(1) // A display that cannot be written is no reason to stop.
	} else if d.count*progressLineCount/d.total > (d.count-1)*progressLineCount/d.total {
		fmt.Fprintf(d.output, "  %s: %d of %d\n", d.label, d.count, d.total)
	}
}

// printLine prints a message above the bar.
func (d *progressDisplay) printLine(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bar != nil {
		_ = d.bar.Clear()
	}
	fmt.Fprintf(d.output, "  "+format+"\n", arguments...)
}
