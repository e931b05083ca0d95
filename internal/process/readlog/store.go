package readlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

var errSpoolFull = errors.New("the records in the data directory have reached their limit")

// acquireTurn returns the function that ends the turn.
func acquireTurn(ctx context.Context, turns chan struct{}) (release func(), _ error) {
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// reportChange logs the first of consecutive failures, and their end. It returns whether err is one.
func (l *Log) reportChange(ctx context.Context, hadFailed bool, err error, message string) bool {
	if err != nil && !hadFailed && ctx.Err() == nil {
		l.config.Logger.Warn(message, "error", err)
	} else if err == nil && hadFailed {
		l.config.Logger.Info("the log of reads has recovered")
	}
	return err != nil
}

func (l *Log) runStoreLoop(ctx context.Context) {
	interval := syncInterval
	if l.config.IsStrict {
		interval = strictInterval
	}
	for hasFailed := false; ctx.Err() == nil; {
		if !hasFailed || l.config.IsStrict {
			select {
			case <-l.wakeup:
			case <-ctx.Done():
				return
			}
		}
		startTime := time.Now()
		hasFailed = l.reportChange(ctx, hasFailed, l.storeBatches(ctx), "cannot store the records of reads")
		delay.SleepFor(ctx, interval-time.Since(startTime))
	}
}

func (l *Log) runUploadLoop(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; delay.SleepFor(ctx, archiveInterval) {
		hasFailed = l.reportChange(ctx, hasFailed, l.uploadSpool(ctx), "cannot archive the records of reads; they stay in the data directory")
	}
}

// storeBatches makes the earlier records durable. A strict Log refuses the reads of a batch that fails, and any other keeps that batch.
func (l *Log) storeBatches(ctx context.Context) (err error) {
	release, err := acquireTurn(ctx, l.storing)
	if err != nil {
		return err
	}
	defer release()
	l.mutex.Lock()
	taken, isClosed := l.batches, l.isClosed
	l.isOpen = false
	l.mutex.Unlock()
	for _, stored := range taken {
		batchErr := l.storeBatch(ctx, stored, isClosed)
		if batchErr != nil && !l.config.IsStrict {
			return batchErr
		}
		l.finishBatch(stored, batchErr)
		err = errors.Join(err, batchErr)
	}
	return err
}

// storeBatch turns to the archive if the spool fails. The last batches of a process may exceed the spool's limit.
func (l *Log) storeBatch(ctx context.Context, stored *batch, isClosed bool) error {
	var spoolErr error
	switch {
	case l.config.IsStrict:
	case l.spool.byteCount.Load() >= l.config.MaxSpoolBytes && !isClosed:
		return errSpoolFull
	default:
		if spoolErr = l.spool.appendBatch(stored); spoolErr == nil {
			return nil
		}
	}
	name := newObjectName(stored.firstMicros, l.config.NodeID)
	name.byteCount = len(stored.encoded)
	if err := l.writeObject(ctx, name, stored.encoded); err != nil {
		return errors.Join(spoolErr, err)
	}
	return nil
}

// finishBatch takes the oldest batch.
func (l *Log) finishBatch(stored *batch, err error) {
	l.mutex.Lock()
	if l.batches[0] != stored {
		panic("readlog: a batch has finished before an older one")
	}
	waiters := stored.waiters
	if err != nil {
		l.statistics.RefusedCount += uint64(len(waiters))
	}
	l.memoryBytes -= stored.chargedBytes
	l.batches, *stored = l.batches[1:], batch{}
	if l.memoryBytes < l.config.MaxMemoryBytes {
		l.appendGap(time.Now().UnixMicro())
	}
	l.mutex.Unlock()
	for _, waiting := range waiters {
		waiting.done(err)
	}
}

func (l *Log) writeObject(ctx context.Context, name objectName, blocks ...[]byte) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return l.config.WriteObject(ctx, name.formatPath(), blocks...)
}

// uploadSpool seals the open file only after the others, so an outage does not multiply the files.
func (l *Log) uploadSpool(ctx context.Context) error {
	release, err := acquireTurn(ctx, l.uploading)
	if err != nil {
		return err
	}
	defer release()
	for _, sealsOpenFile := range []bool{false, true} {
		for _, file := range l.spool.listSealedFiles(sealsOpenFile) {
			if err := l.uploadFile(ctx, file); err != nil {
				return fmt.Errorf("archive %s: %w", l.spool.getPath(file), err)
			}
		}
	}
	return nil
}

func (l *Log) uploadFile(ctx context.Context, file spoolFile) error {
	blocks, omittedBytes, err := l.spool.readBlocks(file)
	if file.name.byteCount = int(file.byteCount - omittedBytes); omittedBytes > 0 {
		l.config.Logger.Warn("a file of the log of reads ends in an incomplete or damaged batch", "path", l.spool.getPath(file), "byte_count", omittedBytes)
		blocks = append(blocks, encodeDamageGap(file.name.firstMicros, omittedBytes))
	}
	if err == nil && len(blocks) > 0 {
		err = l.writeObject(ctx, file.name, blocks...)
	}
	if err != nil {
		return err
	}
	return l.spool.deleteFile(file)
}
