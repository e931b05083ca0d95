// Package readlog records who has read what, outside the replicated state.
//
// A read changes nothing, so no partition's log has it. The node that answers it therefore appends a record to a batch in memory.
// By default, a goroutine syncs the batches to a spool in the data directory twice a second, and another moves the spool to the
// archive every 10 s. A strict Log has no spool: it writes each batch to the archive, and only then lets the reads be answered.
//
// Invariants: memory and spool are bounded; a read that exceeds the bound is refused if the Log is strict, and is otherwise counted
// in a record of KindGap; a spool file is deleted only once the archive has it; and an object's name follows from its content, so
// a repeated upload, also from an old disk, adds no record to a search.
//
// Logging reads in the partitions would cost each a replicated entry, and a restore would discard them with the history.
// A strict Log that syncs only its own disk would lose records with that disk. journal/read-log.md has the measurements.
package readlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/readlog/readlogpb"
)

// The kinds of record.
const (
	KindQuery   = "query"
	KindProof   = "proof"
	KindReceipt = "receipt"
	KindFeed    = "feed"
	KindExport  = "export"
	// KindGap stands for the RowCount reads that a node has answered without a record.
	KindGap = "gap"
)

const (
	syncInterval    = 500 * time.Millisecond
	archiveInterval = 10 * time.Second
	// strictInterval bounds the rate of a strict Log's objects.
	strictInterval = 20 * time.Millisecond
	// strictTimeout ends the wait of a read, but not the write: one of three locations is omitted only after it has trailed for 2 s.
	strictTimeout  = time.Second
	expiryInterval = 100 * time.Millisecond
	writeTimeout   = 20 * time.Second
	closeTimeout   = 3 * time.Second

	// A batch takes no further record once it has maxBatchBytes, or from a time maxBatchSpan away from its first.
	maxBatchBytes = 1 << 20
	maxBatchSpan  = 10 * time.Second

	defaultMaxMemoryBytes = 32 << 20
	defaultMaxSpoolBytes  = 1 << 30
)

var (
	errFull    = errors.New("too many reads wait for the archive")
	errTimeout = fmt.Errorf("the archive has not taken its record within %v", strictTimeout)
	errClosed  = errors.New("the node is stopping")
)

// Config has the dependencies of a Log.
type Config struct {
	NodeID group.NodeID
	// Directory holds the spool. The first record creates it.
	Directory string
	IsStrict  bool
	// WriteObject returns once the archive has the object.
	WriteObject func(ctx context.Context, name string, blocks ...[]byte) error
	Logger      *slog.Logger
	// These are 0 except in tests.
	MaxMemoryBytes, MaxSpoolBytes int64
}

// Read describes an answer. Record retains none of its memory.
type Read struct {
	Source   readlogpb.Source
	RowCount int
	Entities []string
	Detail   string
	// AnswerBytes is the memory that the answer holds while a strict Log makes it wait.
	AnswerBytes int
}

// Statistics count since the start of the process, except for BacklogBytes.
type Statistics struct {
	AcceptedCount, DroppedCount, RefusedCount uint64
	// BacklogBytes is the size of the records that the archive lacks.
	BacklogBytes int64
}

// batch is an encoded readlogpb.Batch.
type batch struct {
	encoded                 []byte
	firstMicros, lastMicros int64
	lastSource              []byte
	// chargedBytes is its part of Log.memoryBytes.
	chargedBytes int64
	// waiters are those that have not been answered, oldest first.
	waiters []waiter
}

type waiter struct {
	startTime time.Time
	done      func(error)
}

// Log is safe for concurrent use.
type Log struct {
	config Config
	spool  *spool
	stop   context.CancelFunc
	// wakeup tells storeLoop that there is a batch.
	wakeup chan struct{}
	// storing and uploading each admit one goroutine. A context can end the wait for them.
	storing, uploading chan struct{}

	mutex sync.Mutex
	// batches are not stored yet, oldest first. The last takes records if isOpen.
	batches          []*batch
	isOpen, isClosed bool
	memoryBytes      int64
	source           []byte
	// gapCount reads, the first at gapMicros, have neither a record nor a gap.
	gapCount, gapMicros int64
	statistics          Statistics
}

// Open starts a Log, which also archives what an earlier process has left in the spool.
func Open(config Config) (*Log, error) {
	config.MaxMemoryBytes, config.MaxSpoolBytes = cmp.Or(config.MaxMemoryBytes, defaultMaxMemoryBytes), cmp.Or(config.MaxSpoolBytes, defaultMaxSpoolBytes)
	files, err := openSpool(config.Directory, config.NodeID)
	if err != nil {
		return nil, fmt.Errorf("open the log of reads: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Log{config: config, spool: files, stop: stop, wakeup: make(chan struct{}, 1), storing: make(chan struct{}, 1), uploading: make(chan struct{}, 1)}
	go l.runStoreLoop(ctx)
	go l.runUploadLoop(ctx)
	if config.IsStrict {
		go func() {
			for delay.SleepFor(ctx, expiryInterval) {
				l.refuseWaiters(time.Now().Add(-strictTimeout), errTimeout)
			}
		}()
	}
	return l, nil
}

// IsStrict reports whether a read must wait for the callback of Record.
func (l *Log) IsStrict() bool { return l.config.IsStrict }

// Record does not block. A strict Log calls done once, from any goroutine; after an error the read must be refused.
// Any other Log never calls it.
func (l *Log) Record(read *Read, done func(error)) {
	if err := l.addRead(read, done); err != nil && l.config.IsStrict {
		done(err)
	}
}

func (l *Log) addRead(read *Read, done func(error)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	nowMicros := now.UnixMicro()
	switch isFull := l.memoryBytes >= l.config.MaxMemoryBytes; {
	case l.isClosed:
		return errClosed
	case isFull && l.config.IsStrict:
		l.statistics.RefusedCount++
		return errFull
	case isFull:
		l.statistics.DroppedCount++
		l.gapCount, l.gapMicros = l.gapCount+1, cmp.Or(l.gapMicros, nowMicros)
		return errFull
	}
	l.statistics.AcceptedCount++
	l.appendGap(nowMicros)
	if last := l.appendRecord(read, nowMicros); l.config.IsStrict {
		last.waiters = append(last.waiters, waiter{now, done})
		last.chargedBytes += int64(read.AnswerBytes)
		l.memoryBytes += int64(read.AnswerBytes)
	}
	return nil
}

func (l *Log) appendGap(nowMicros int64) {
	if l.gapCount > 0 {
		l.appendRecord(&Read{
			Source: readlogpb.Source{Kind: KindGap}, RowCount: int(l.gapCount),
			Detail: "reads without a record since " + time.UnixMicro(l.gapMicros).UTC().Format(time.RFC3339),
		}, nowMicros)
		l.gapCount, l.gapMicros = 0, 0
	}
}

// appendRecord returns the batch that has taken read.
func (l *Log) appendRecord(read *Read, nowMicros int64) *batch {
	var last *batch
	if l.isOpen {
		last = l.batches[len(l.batches)-1]
	}
	if last == nil || len(last.encoded) >= maxBatchBytes || !isWithin(nowMicros, last.firstMicros, maxBatchSpan) {
		last = &batch{firstMicros: nowMicros}
		l.batches, l.isOpen = append(l.batches, last), true
		select {
		case l.wakeup <- struct{}{}:
		default:
		}
	}
	record := readlogpb.Record{DeltaMicros: nowMicros - last.lastMicros, RowCount: uint64(read.RowCount), Entities: read.Entities, Detail: read.Detail}
	size := read.Source.SizeVT()
	l.source = slices.Grow(l.source[:0], size)[:size]
	_, _ = read.Source.MarshalToSizedBufferVT(l.source) // Neither message has a nested one, so neither can fail.
	if !bytes.Equal(l.source, last.lastSource) {
		record.Source, last.lastSource, l.source = l.source, l.source, last.lastSource
	}
	size = record.SizeVT()
	if neededBytes := size + 16; cap(last.encoded)-len(last.encoded) < neededBytes {
		last.encoded = slices.Grow(last.encoded, max(neededBytes, len(last.encoded))) // append would copy a large batch five times.
	}
	encoded := protowire.AppendVarint(protowire.AppendTag(last.encoded, 1, protowire.BytesType), uint64(size))
	encoded = encoded[:len(encoded)+size]
	_, _ = record.MarshalToSizedBufferVT(encoded)
	addedBytes := int64(len(encoded) - len(last.encoded))
	last.encoded, last.lastMicros, last.chargedBytes = encoded, nowMicros, last.chargedBytes+addedBytes
	l.memoryBytes += addedBytes
	return last
}

func isWithin(aMicros, bMicros int64, span time.Duration) bool {
	return max(aMicros-bMicros, bMicros-aMicros) < span.Microseconds()
}

// refuseWaiters answers those that began before limit.
func (l *Log) refuseWaiters(limit time.Time, cause error) {
	var refused []waiter
	l.mutex.Lock()
	for _, waiting := range l.batches {
		for len(waiting.waiters) > 0 && waiting.waiters[0].startTime.Before(limit) {
			refused, waiting.waiters = append(refused, waiting.waiters[0]), waiting.waiters[1:]
		}
	}
	l.statistics.RefusedCount += uint64(len(refused))
	l.mutex.Unlock()
	for _, waiting := range refused {
		waiting.done(cause)
	}
}

// GetStatistics returns the current values.
func (l *Log) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := l.statistics
	statistics.BacklogBytes = l.memoryBytes + l.spool.byteCount.Load()
	return statistics
}

// Flush returns nil once the archive has every earlier record.
func (l *Log) Flush(ctx context.Context) error {
	storeErr := l.storeBatches(ctx)
	if err := l.uploadSpool(ctx); err != nil || storeErr == nil || l.config.IsStrict {
		return cmp.Or(err, storeErr)
	}
	return l.storeBatches(ctx) // The spool may have been full.
}

// Close follows the last answer. What the archive does not take within closeTimeout stays in the spool.
func (l *Log) Close() {
	l.stop()
	l.mutex.Lock()
	l.isClosed = true
	l.appendGap(time.Now().UnixMicro())
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	flushed := make(chan error, 1)
	go func() { flushed <- l.Flush(ctx) }() // A failed disk ignores ctx.
	var err error
	select {
	case err = <-flushed:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if l.refuseWaiters(time.Now().Add(time.Hour), errClosed); err != nil {
		l.config.Logger.Warn("the archive lacks records of reads; the next start sends those in the data directory", "error", err)
	}
}
