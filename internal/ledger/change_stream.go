package ledger

// A consumer's next page usually begins where its last one ended, so the stream that served it is kept and reads ahead.
// A stream depends only on one epoch's segments, which all agree. It is thus right for any request at its position.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/feed"
)

const (
	// maxKeptStreamCount bounds a node's streams that outlive a request. Each holds at most three times readAheadBytes,
	// and four ChangeLists. Further requests read one ChangeList each.
	maxKeptStreamCount = 32
	streamIdleTimeout  = 10 * time.Second
)

// changeStream reads consecutive blocks of the feed. It belongs to one request at a time, or is idle.
type changeStream struct {
	epochPrefix string
	isKept      bool
	// fillsPage is false beyond maxKeptStreamCount: what a short page leaves would be read again for the next.
	fillsPage bool
	cancel    context.CancelFunc
	idleTimer *time.Timer
	// lists is closed once err is set and all reads have ended.
	lists chan [][]byte
	err   error
	// blocks have been received, and have the leaves in [firstLeafIndex, endLeafIndex). A page may use only some.
	blocks                       [][]byte
	firstLeafIndex, endLeafIndex uint64
}

// readBlocks returns the blocks from leafIndex on. It returns fewer than changeListBytes at the end of the stream, or
// after a quarter of the timeout of ctx, so that a slow or damaged segment does not fail the pages that precede it.
func (s *changeStream) readBlocks(ctx context.Context, leafIndex uint64) ([][]byte, error) {
	s.blocks = slices.DeleteFunc(s.blocks, func(b []byte) bool { return feed.GetHeader(b).EndLeafIndex <= leafIndex })
	s.firstLeafIndex = leafIndex
	fillContext := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		fillContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/4)
		defer cancel()
	}
	if len(s.blocks) == 0 && s.receiveList(ctx) == 0 {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, s.err
	}
	for byteCount := countBlockBytes(s.blocks); s.fillsPage && byteCount < changeListBytes; {
		receivedBytes := s.receiveList(fillContext)
		if receivedBytes == 0 {
			break
		}
		byteCount += receivedBytes
	}
	return slices.Clone(s.blocks), nil
}

// receiveList returns 0 if the stream or ctx has ended.
func (s *changeStream) receiveList(ctx context.Context) (byteCount int) {
	select {
	case blocks, isOpen := <-s.lists:
		if isOpen {
			s.blocks, s.endLeafIndex = append(s.blocks, blocks...), feed.GetHeader(blocks[len(blocks)-1]).EndLeafIndex
		}
		return countBlockBytes(blocks)
	case <-ctx.Done():
		return 0
	}
}

func countBlockBytes(blocks [][]byte) (byteCount int) {
	for _, block := range blocks {
		byteCount += len(block)
	}
	return byteCount
}

// streamPool holds the streams between requests.
type streamPool struct {
	// lifetime is nil if no stream is kept.
	lifetime context.Context

	mutex     sync.Mutex
	idle      []*changeStream
	keptCount int
}

// KeepFeedStreams lets FetchChanges read ahead between its calls, until lifetime ends. It must precede the first call.
// The simulator omits it, because its executions must not depend on a goroutine's timing.
func (a *Archive) KeepFeedStreams(lifetime context.Context) { a.streams.lifetime = lifetime }

// openStream returns a new stream, for which the caller must call releaseStream or closeStream.
func (a *Archive) openStream(ctx context.Context, epochPrefix string, leafIndex uint64) *changeStream {
	s := &changeStream{epochPrefix: epochPrefix, firstLeafIndex: leafIndex, endLeafIndex: leafIndex}
	windowBytes := int64(blobstore.InitialReadBytes)
	if s.isKept = a.streams.reserveStream(); s.isKept {
		ctx, windowBytes = a.streams.lifetime, readAheadBytes
	}
	ctx, s.cancel = context.WithCancel(ctx)
	s.lists, s.fillsPage = make(chan [][]byte), s.isKept || a.streams.lifetime == nil
	go func() {
		defer close(s.lists)
		s.err = a.scanChanges(ctx, epochPrefix, leafIndex, windowBytes, func(blocks [][]byte) error {
			select {
			case s.lists <- blocks:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}()
	return s
}

func (p *streamPool) reserveStream() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lifetime == nil || p.keptCount == maxKeptStreamCount {
		return false
	}
	p.keptCount++
	return true
}

// takeIdleStream returns nil if no idle stream matches.
func (p *streamPool) takeIdleStream(isMatch func(*changeStream) bool) *changeStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.idle, isMatch)
	if index < 0 {
		return nil
	}
	s := p.idle[index]
	s.idleTimer.Stop()
	p.idle = slices.Delete(p.idle, index, index+1)
	return s
}

// releaseStream makes s idle, or closes it unless it is kept.
func (p *streamPool) releaseStream(s *changeStream) {
	if !s.isKept {
		p.closeStream(s)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, s)
	s.idleTimer = time.AfterFunc(streamIdleTimeout, func() {
		if p.takeIdleStream(func(idle *changeStream) bool { return idle == s }) != nil {
			p.closeStream(s)
		}
	})
}

// closeStream returns once the reads of s have ended.
func (p *streamPool) closeStream(s *changeStream) {
	s.cancel()
	for isOpen := true; isOpen; {
		_, isOpen = <-s.lists
	}
	if s.isKept {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.keptCount--
	}
}
