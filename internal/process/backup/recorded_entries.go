package backup

// A restore has the histories of all partitions open at once. Each keeps the positions of its backup's
// entries, but only its share of their data. It reads the other data from the parts again when it is replayed.

import (
	"bytes"
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

// The partitions share totalRecordedBytes. minRecordedBytes bounds how often one part is read.
const (
	totalRecordedBytes = 128 << 20
	minRecordedBytes   = 256 << 10
)

// omittedData locates the data that History.Recorded lacks.
type omittedData struct {
	store ObjectStore
	// partByIndex has a key for each such entry.
	partByIndex map[uint64]partReference
	maxBytes    int
}

// LoadRecorded sets Recorded from the backup of manifest.
func (h *History) LoadRecorded(ctx context.Context, store ObjectStore, manifest *Manifest) (err error) {
	maxBytes, keptBytes := max(totalRecordedBytes/len(manifest.Groups), minRecordedBytes), 0
	h.omitted = omittedData{store: store, partByIndex: map[uint64]partReference{}, maxBytes: maxBytes}
	h.Recorded, err = readEntries(ctx, store, manifest, h.Partition, func(part partReference, entry *backuppb.Entry) {
		if keptBytes += len(entry.Data); keptBytes > maxBytes && len(entry.Data) > 0 {
			h.omitted.partByIndex[entry.Position.GetIndex()], entry.Data = part, nil
		}
	})
	return err
}

// dataReader reads the omitted data of a History's entries, in ascending order.
type dataReader struct {
	*omittedData
	dataByIndex map[uint64][]byte
}

// readData returns the Data of an element of History.Recorded.
func (r *dataReader) readData(ctx context.Context, entry *backuppb.Entry) ([]byte, error) {
	index := entry.Position.Index
	reference, isOmitted := r.partByIndex[index]
	if !isOmitted {
		return entry.Data, nil
	}
	if r.dataByIndex[index] == nil {
		part, err := reference.readPart(ctx, r.store)
		if err != nil {
			return nil, fmt.Errorf("read entry %d: %w", index, err)
		}
		r.keepData(part, index)
	}
	data := r.dataByIndex[index]
	delete(r.dataByIndex, index)
	return data, nil
}

// keepData copies about maxBytes from firstIndex on. The part has that entry, since it has the same hash as before.
func (r *dataReader) keepData(part *backuppb.Part, firstIndex uint64) {
	r.dataByIndex = map[uint64][]byte{}
	keptBytes := 0
	for _, block := range part.Blocks {
		for _, entry := range block.Entries {
			if index := entry.Position.GetIndex(); index >= firstIndex && keptBytes < r.maxBytes {
				r.dataByIndex[index], keptBytes = bytes.Clone(entry.Data), keptBytes+len(entry.Data)
			}
		}
	}
}
