// Package logqueue keeps a stalled log reader from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 4096
	// stallTimeout is how long Write waits for the output. It waits at all so that a crash loses no line.
	stallTimeout = 100 * time.Millisecond
)

type queuedLine struct {
	content []byte
	written chan struct{}
}

// Writer passes each Write to its output in order. It is safe for concurrent use.
type Writer struct {
	lines        chan queuedLine
	isStalled    atomic.Bool
	droppedCount atomic.Int64
}

// NewWriter starts a goroutine that lasts as long as the process. That goroutine calls reportDrops
// once output has caught up after a full queue.
func NewWriter(output io.Writer, reportDrops func(lineCount int64)) *Writer {
	w := &Writer{lines: make(chan queuedLine, maxQueuedLineCount)}
	go func() {
		for line := range w.lines {
			_, _ = output.Write(line.content) // There is nowhere to report a failure.
			close(line.written)
			if len(w.lines) > 0 {
				continue
			}
			w.isStalled.Store(false)
			if lineCount := w.droppedCount.Swap(0); lineCount > 0 {
				reportDrops(lineCount)
			}
		}
	}()
	return w
}

// Write never fails. While the output is stalled it returns at once, and drops content if the queue is full.
func (w *Writer) Write(content []byte) (int, error) {
	line := queuedLine{bytes.Clone(content), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
		return len(content), nil
	}
	if !w.isStalled.Load() {
		select {
		case <-line.written:
		case <-time.After(stallTimeout):
			w.isStalled.Store(true)
		}
	}
	return len(content), nil
}
