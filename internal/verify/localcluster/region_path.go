package localcluster

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/linkfile"
)

const (
	// maxChunksInFlight bounds the writes that one direction of a connection holds, as a TCP window does.
	maxChunksInFlight = 1024
	// retransmissionTimeout is the least that Linux waits before it repeats a lost segment.
	retransmissionTimeout = 200 * time.Millisecond
)

// regionPath is one direction between two regions. All connections between them share it.
type regionPath struct {
	// nodeBytes counts what nodes have sent to nodes.
	nodeBytes atomic.Uint64

	// conditionChanged.L guards condition.
	conditionChanged *sync.Cond
	condition        linkfile.Condition
}

func newRegionPath() *regionPath { return &regionPath{conditionChanged: sync.NewCond(&sync.Mutex{})} }

func (p *regionPath) setCondition(condition linkfile.Condition) {
	p.conditionChanged.L.Lock()
	defer p.conditionChanged.L.Unlock()
	p.condition = condition
	p.conditionChanged.Broadcast()
}

func (p *regionPath) getCondition() linkfile.Condition {
	p.conditionChanged.L.Lock()
	defer p.conditionChanged.L.Unlock()
	return p.condition
}

// waitWhileSilent returns the delay that follows.
func (p *regionPath) waitWhileSilent() time.Duration {
	p.conditionChanged.L.Lock()
	defer p.conditionChanged.L.Unlock()
	for p.condition.IsSilent {
		p.conditionChanged.Wait()
	}
	return p.condition.Delay
}

// regionRoute is the two paths of a proxy's connections.
type regionRoute struct {
	forward, backward *regionPath
	isBetweenNodes    bool
}

// waitForHandshake blocks for the round trip of a TCP handshake.
func (r *regionRoute) waitForHandshake() {
	time.Sleep(r.forward.waitWhileSilent() + r.backward.waitWhileSilent())
}

type delayedChunk struct {
	dueTime time.Time
	// data is nil for the end of the stream.
	data []byte
}

// delayedWriter delivers writes, and then Close, in order and as its path's condition allows.
type delayedWriter struct {
	path        *regionPath
	countsBytes bool
	chunks      chan delayedChunk
}

func startDelayedWriter(destination io.WriteCloser, path *regionPath, countsBytes bool, goroutines *sync.WaitGroup) *delayedWriter {
	writer := &delayedWriter{path, countsBytes, make(chan delayedChunk, maxChunksInFlight)}
	goroutines.Go(func() {
		for chunk := range writer.chunks {
			time.Sleep(time.Until(chunk.dueTime))
			path.waitWhileSilent()
			if chunk.data == nil {
				_ = destination.Close()
			} else {
				_, _ = destination.Write(chunk.data) // The opposite direction reads the failure, and closes the source.
			}
		}
	})
	return writer
}

// Write blocks while the path is silent, so that what is sent meanwhile takes the whole delay afterwards.
func (w *delayedWriter) Write(data []byte) (int, error) {
	if w.countsBytes {
		w.path.nodeBytes.Add(uint64(len(data)))
	}
	delay := w.path.waitWhileSilent()
	if rand.Float64()*100 < w.path.getCondition().LossPercent {
		delay += retransmissionTimeout + 2*delay
	}
	w.chunks <- delayedChunk{time.Now().Add(delay), bytes.Clone(data)}
	return len(data), nil
}

func (w *delayedWriter) Close() error {
	w.chunks <- delayedChunk{dueTime: time.Now().Add(w.path.waitWhileSilent())}
	close(w.chunks)
	return nil
}
