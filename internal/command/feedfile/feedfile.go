// Package feedfile copies the change feed and exports to JSON Lines, and keeps a consumer's cursors in a file.
//
// Records are written before their cursor is saved, so a stream gets each at least once. An output file
// gets each exactly once, because its size is saved with the cursors and a resumed run truncates it.
package feedfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/feed"
)

const (
	saveInterval = 200 * time.Millisecond
	// maxExportConcurrency bounds the snapshots that one export holds.
	maxExportConcurrency = 4
)

// Source is what to copy.
type Source struct {
	Client     *client.Client
	Partitions []int
	Tables     []string
	// ReplacesCursors lets an export skip the records that follow existing cursors.
	ReplacesCursors bool
}

// ReadOptions is an argument of ReadChanges.
type ReadOptions struct {
	// CursorPath may be empty, unless OutputPath is set.
	CursorPath string
	// Output is used if OutputPath is empty.
	OutputPath string
	Output     io.Writer
	// From applies to a partition without a cursor.
	From client.FeedOrigin
	// Follows makes ReadChanges continue until its context ends. OnRetry then receives each retryable error.
	Follows bool
	OnRetry func(error)
}

// pageWriter serializes the pages of all partitions.
type pageWriter struct {
	mutex   sync.Mutex
	output  io.Writer
	cursors *cursorFile
	isDirty bool
	// err is the first failed write or save. The output may then end within a page, so nothing is saved after it.
	err error
}

// writePage writes values and sets the cursor that follows them.
func writePage[T any](w *pageWriter, values []T, partition int, cursor string) error {
	var lines bytes.Buffer
	encoder := jsontext.NewEncoder(&lines, jsontext.AllowDuplicateNames(true))
	for index := range values {
		if err := json.MarshalEncode(encoder, &values[index]); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		_, w.err = lines.WriteTo(w.output)
	}
	w.isDirty = w.isDirty || w.cursors.Cursors[partition] != cursor
	w.cursors.Cursors[partition] = cursor
	return w.err
}

// saveFirstCursor saves the cursor that precedes record, before that is written. A run that resumed without one would begin
// wherever the feed was last enabled, and report no gap.
func (w *pageWriter) saveFirstCursor(record *client.ChangeRecord) error {
	position, err := feed.ParseCursor(record.Cursor, uint32(record.Partition))
	if err != nil {
		return fmt.Errorf("the cursor of leaf %d: %w", record.LeafIndex, err)
	}
	position.LeafIndex = record.LeafIndex
	cursor := string(feed.AppendCursor(nil, uint32(record.Partition), position))
	if err := writePage[client.ChangeRecord](w, nil, record.Partition, cursor); err != nil {
		return err
	}
	return w.saveCursors()
}

func (w *pageWriter) saveCursors() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil && w.isDirty && w.cursors.path != "" && w.cursors.output == nil {
		w.err = syncRegularFile(w.output) // Standard output may be a file.
	}
	if w.err == nil && w.isDirty {
		w.err, w.isDirty = w.cursors.saveCursors(), false
	}
	return w.err
}

// runPartitions returns the first error of action, and cancels the other calls then.
func (s Source) runPartitions(ctx context.Context, concurrency int, action func(context.Context, int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(concurrency)
	for _, partition := range s.Partitions {
		workers.Go(func() error {
			if err := action(ctx, partition); err != nil {
				return fmt.Errorf("partition %d: %w", partition, err)
			}
			return nil
		})
	}
	return workers.Wait()
}

// ReadChanges copies the records of each partition in order. Without options.Follows, it ends
// once it has those of every command that was acknowledged before the call.
func ReadChanges(ctx context.Context, source Source, options ReadOptions) error {
	cursors, err := openCursorFile(options.CursorPath)
	if err != nil {
		return err
	}
	defer cursors.closeFiles()
	for _, partition := range source.Partitions {
		if _, isListed := cursors.Cursors[partition]; !isListed && options.From != client.FeedEnd {
			cursors.Cursors[partition] = ""
		}
	}
	writer := &pageWriter{output: options.Output, cursors: cursors}
	if options.OutputPath != "" {
		if err := cursors.openOutput(options.OutputPath); err != nil {
			return err
		}
		writer.output, cursors.Tables = cursors.output, source.Tables
	} else if err := cursors.finishOutput(); err != nil {
		return err
	}
	if options.From == client.FeedEnd {
		// These cursors are saved before any record is written, or a resumed run would begin at a later end.
		if err := source.addEndCursors(ctx, cursors.Cursors); err != nil {
			return err
		}
	}
	if err := cursors.saveCursors(); err != nil {
		return err
	}
	return source.copyPartitions(ctx, writer, options)
}

func (s Source) findEnd(ctx context.Context, partition int) (*client.ChangePage, error) {
	return s.Client.ReadChanges(ctx, client.ChangeRequest{Partition: partition, From: client.FeedEnd, Limit: 1})
}

func (s Source) addEndCursors(ctx context.Context, cursors map[int]string) error {
	for _, partition := range s.Partitions {
		if cursors[partition] == "" {
			end, err := s.findEnd(ctx, partition)
			if err != nil {
				return fmt.Errorf("partition %d: %w", partition, err)
			}
			cursors[partition] = end.Cursor
		}
	}
	return nil
}

func (s Source) copyPartitions(ctx context.Context, writer *pageWriter, options ReadOptions) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initialCursors, results := maps.Clone(writer.cursors.Cursors), make(chan error)
	go func() {
		results <- s.runPartitions(ctx, len(s.Partitions), func(ctx context.Context, partition int) error {
			request := client.ChangeRequest{Partition: partition, Cursor: initialCursors[partition], Tables: s.Tables}
			return s.copyPartition(ctx, request, writer, options)
		})
	}()
	for ticks := time.Tick(saveInterval); ; {
		select {
		case err := <-results:
			if saveErr := writer.saveCursors(); saveErr != nil {
				return saveErr
			}
			return err
		case <-ticks:
			if writer.saveCursors() != nil {
				cancel()
			}
		}
	}
}

func (s Source) copyPartition(ctx context.Context, request client.ChangeRequest, writer *pageWriter, options ReadOptions) error {
	endLeafIndex := uint64(math.MaxUint64)
	if !options.Follows {
		end, err := s.findEnd(ctx, request.Partition)
		if err != nil {
			return err
		}
		endLeafIndex = end.NextLeafIndex
	}
	if request.Limit = client.MaxFeedLimit; request.Cursor == "" {
		request.From = client.FeedStart
	}
	hasSavedCursor := request.Cursor != ""
	for page, err := range s.Client.FollowChanges(ctx, request) {
		if options.Follows && client.GetCode(err).IsRetryable() && ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
			options.OnRetry(fmt.Errorf("partition %d: %w", request.Partition, err))
			continue
		}
		if err == nil && !hasSavedCursor && len(page.Records) > 0 {
			hasSavedCursor, err = true, writer.saveFirstCursor(&page.Records[0])
		}
		if err == nil {
			err = writePage(writer, page.Records, request.Partition, page.Cursor)
		}
		if err != nil || page.NextLeafIndex >= endLeafIndex {
			return err
		}
	}
	return ctx.Err()
}

// checkCursorsAreLost fails if a partition's feed continues from its cursor. Replacing that would skip records.
func (s Source) checkCursorsAreLost(ctx context.Context, cursors *cursorFile) error {
	var validPartitions []int
	for _, partition := range s.Partitions {
		if cursor := cursors.Cursors[partition]; cursor != "" && !s.ReplacesCursors {
			_, err := s.Client.ReadChanges(ctx, client.ChangeRequest{Partition: partition, Cursor: cursor, Limit: 1})
			if err == nil {
				validPartitions = append(validPartitions, partition)
			} else if client.GetCode(err) != client.CodeCursorLost {
				return fmt.Errorf("check the cursor of partition %d in %s (--replace-cursors skips its records): %w", partition, cursors.path, err)
			}
		}
	}
	if len(validPartitions) > 0 {
		return fmt.Errorf("%s has valid cursors for partitions %v, and replacing them would skip their unread records; "+
			"name a new cursor file, select other partitions with --partition, or add --replace-cursors", cursors.path, validPartitions)
	}
	return nil
}

// ExportRows writes the rows of source.Tables. Only once it has all does it save the partitions' cursors
// in the file cursorPath, unless that is empty. By default it replaces only cursors that are lost.
func ExportRows(ctx context.Context, source Source, cursorPath string, output io.Writer) error {
	cursors, err := openCursorFile(cursorPath)
	if err != nil {
		return err
	}
	defer cursors.closeFiles()
	if err := source.checkCursorsAreLost(ctx, cursors); err != nil {
		return err
	}
	if err := cursors.finishOutput(); err != nil {
		return err
	}
	writer := &pageWriter{output: output, cursors: cursors}
	err = source.runPartitions(ctx, maxExportConcurrency, func(ctx context.Context, partition int) error {
		for page, err := range source.Client.ExportRows(ctx, partition, source.Tables...) {
			if err == nil && cursorPath != "" && page.TreeSize > 0 && page.Cursor == "" {
				err = errors.New("the change feed is disabled, so no cursor follows the export; 'quorate feed enable' enables it")
			} else if err == nil {
				err = writePage(writer, page.Rows, partition, page.Cursor)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writer.saveCursors()
}

func syncRegularFile(output io.Writer) error {
	file, isFile := output.(interface {
		Stat() (os.FileInfo, error)
		Sync() error
	})
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
