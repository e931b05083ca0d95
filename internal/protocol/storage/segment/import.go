package segment

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var stepImportRecords = probe.NewStep("segment.import_records")

// Import writes the streams of a received snapshot to new files, to which no marker
// refers before Store.Replace. It is used from any one loop, and reports its errors as faults.
type Import struct {
	directory *Directory
	writeRow  func(key, value []byte)
	// pending holds the last records of the fixed stream at streamIndex, unless that is negative.
	streamIndex int
	pending     memtable
	streams     [fixedStreamCount]*storagepb.SegmentStream
	err         error
}

// NewImport returns an Import that passes what belongs in no file to writeRow, in
// ascending order. The caller must abort it, or else finish it and pass it to Store.Replace.
func (d *Directory) NewImport(writeRow func(key, value []byte)) *Import {
	return &Import{directory: d, writeRow: writeRow, streamIndex: -1}
}

// AddRecord takes every key of the snapshot, in ascending order.
func (i *Import) AddRecord(key, value []byte) {
	if i.streamIndex >= 0 && !bytes.HasPrefix(key, fixedSpaces[i.streamIndex].prefix) {
		i.finishStream()
	}
	if i.streamIndex < 0 && i.directory.areFilesEnabled.Load() {
		i.streamIndex = findFixedStream(key)
	}
	if i.streamIndex < 0 {
		i.writeRow(key, value)
		return
	}
	i.pending.addRecord(fixedSpaces[i.streamIndex].getPosition(key), key, value, 0, noEntry)
	if i.pending.size >= i.directory.limits.MaxMemtableBytes {
		i.writePending()
	}
}

func (i *Import) writePending() {
	stepImportRecords.Record()
	pending, prefix := i.pending.takeRecords(), fixedSpaces[i.streamIndex].prefix
	defer pending.release()
	if i.err != nil {
		return
	}
	input := flushInput{files: i.streams[i.streamIndex].GetFiles(), floor: prefix, frozen: pending}
	i.streams[i.streamIndex], i.err = i.directory.flushStream(i.streamIndex, input)
	i.directory.recordFault(i.err)
}

func (i *Import) finishStream() {
	if i.pending.size >= i.directory.limits.MinFlushBytes {
		i.writePending()
	}
	for index := range i.pending.records {
		r := &i.pending.records[index]
		i.writeRow(i.pending.getKey(r), i.pending.getValue(r))
	}
	i.pending.release()
	i.streamIndex = -1
}

// Finish returns the Manifest for the state marker, whose files are durable.
func (i *Import) Finish() (Manifest, error) {
	i.finishStream()
	return Manifest{Streams: listStreams(i.streams)}, i.err
}

// SaveStreams makes the records that belong in files durable, and describes those for LoadStreams.
func (i *Import) SaveStreams() ([]*storagepb.SegmentStream, error) {
	if len(i.pending.records) > 0 {
		i.writePending()
	}
	return listStreams(i.streams), i.err
}

// LoadStreams lets an unused Import continue after a result of SaveStreams. It fails if a file is missing or too short.
func (i *Import) LoadStreams(streams []*storagepb.SegmentStream) error {
	names, err := i.directory.disk.ListFiles()
	for _, described := range streams {
		index := findFixedStream(described.Prefix)
		if index < 0 {
			return fmt.Errorf("%w: segment stream %q is unknown", disk.ErrCorrupt, described.Prefix)
		}
		i.streams[index] = described
		for _, file := range described.Files {
			err = cmp.Or(err, i.directory.checkFileSize(names, file))
		}
	}
	return err
}

// Abort removes the Import's files.
func (i *Import) Abort() {
	i.pending.release()
	for _, described := range i.streams {
		for _, file := range described.GetFiles() {
			i.directory.removeFile(file.Number)
		}
	}
	clear(i.streams[:])
}

func listStreams(streams [fixedStreamCount]*storagepb.SegmentStream) []*storagepb.SegmentStream {
	return slices.DeleteFunc(streams[:], func(described *storagepb.SegmentStream) bool { return described == nil })
}
