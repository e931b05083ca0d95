package storage

// A retained file holds consecutive committed entries of one group, which the write-ahead log has released.
// It begins with a table of Limits.getRetainedEntryCount slots: offset (4), size (4). The entries follow as in a log record.
// A read verifies each entry's index and its checksum, which is masked with the file's number. So a torn or
// damaged file, or one with the blocks of another, yields an error and never another entry.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	retainedNameFormat = "retained-%08x-%016x-%016x-%016x"
	retainedSlotBytes  = 8
	// maxReadSlotCount is how much of the table one read takes.
	maxReadSlotCount = 512
)

// retainedFile ends at the base of its successor. Its table may continue, with entries that a crash has left behind.
type retainedFile struct {
	group group.ID
	// number is random in the first file of a sequence and then rises by 1, so files of different histories never join.
	number uint64
	// base is the position before the first entry.
	base Position
	// byteCount is the size of the entries.
	byteCount uint64
	// unlinked is nil, or keeps a file open that has no name. It ends with the process, so a
	// rollback leaves no file to an earlier release, which would never remove it.
	unlinked disk.File
}

// sharedFile stays open after its Close.
type sharedFile struct{ disk.File }

func (sharedFile) Close() error { return nil }

func (f *retainedFile) openFile(device disk.Disk) (disk.File, error) {
	if f.unlinked != nil {
		return sharedFile{f.unlinked}, nil
	}
	return device.OpenFile(f.formatName())
}

// IsRetainedFileName reports whether name is that of a file of a retained log.
func IsRetainedFileName(name string) bool {
	_, isRetained := parseRetainedName(name)
	return isRetained
}

func (f *retainedFile) formatName() string {
	return fmt.Sprintf(retainedNameFormat, uint32(f.group), f.number, f.base.Index, f.base.Term)
}

func parseRetainedName(name string) (f retainedFile, isRetained bool) {
	_, err := fmt.Sscanf(name, retainedNameFormat, &f.group, &f.number, &f.base.Index, &f.base.Term)
	return f, err == nil && name == f.formatName()
}

// toggleChecksumMask converts the entry at the start of encoded between the forms of a log record and of f.
func (f *retainedFile) toggleChecksumMask(encoded []byte) {
	binary.LittleEndian.PutUint32(encoded, binary.LittleEndian.Uint32(encoded)^uint32(f.number))
}

// readEntries returns the first entries of [low, high) that fit into maxBytes, but at least minCount, which is 0 or 1.
func (f *retainedFile) readEntries(device disk.Disk, low, high, maxBytes uint64, minCount int) (_ []*raftpb.Entry, err error) {
	file, err := f.openFile(device)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	table := make([]byte, min(high-low, maxReadSlotCount)*retainedSlotBytes)
	if _, err := file.ReadAt(table, int64(low-f.base.Index-1)*retainedSlotBytes); err != nil {
		return nil, err
	}
	var sizes []uint64
	var totalBytes uint64
	for slot := table; len(slot) > 0; slot = slot[retainedSlotBytes:] {
		size := uint64(binary.LittleEndian.Uint32(slot[4:]))
		if size < entryHeaderBytes || totalBytes+size > f.byteCount {
			return nil, fmt.Errorf("entry %d has the invalid size %d", low+uint64(len(sizes)), size)
		}
		if totalBytes+size > maxBytes && len(sizes) >= minCount {
			break
		}
		sizes, totalBytes = append(sizes, size), totalBytes+size
	}
	encoded := make([]byte, totalBytes)
	if _, err := file.ReadAt(encoded, int64(binary.LittleEndian.Uint32(table))); err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(sizes))
	for offset, size := range sizes {
		f.toggleChecksumMask(encoded)
		expected, isValid := Position{Index: low + uint64(offset), Term: decodeEntryPosition(encoded).Term}, false
		if entries[offset], isValid = decodeEntry(encoded[:size:size], expected); !isValid {
			return nil, fmt.Errorf("entry %d fails its checksum", expected.Index)
		}
		encoded = encoded[size:]
	}
	return entries, nil
}

// writeRetainedEntries appends to f the entries after previousIndex, which slots locate in the write-ahead log. It does not sync.
func (s *Store) writeRetainedEntries(file disk.File, f *retainedFile, previousIndex uint64, slots []entrySlot) error {
	start := uint64(s.limits.getRetainedEntryCount())*retainedSlotBytes + f.byteCount
	table, encoded := make([]byte, 0, len(slots)*retainedSlotBytes), make([]byte, sumSlotBytes(slots))
	offset := 0
	for _, slot := range slots {
		if err := s.wal.ReadAt(encoded[offset:offset+slot.size], slot.position); err != nil {
			return s.recordFault(err)
		}
		f.toggleChecksumMask(encoded[offset:])
		table = binary.LittleEndian.AppendUint32(table, uint32(start)+uint32(offset))
		table = binary.LittleEndian.AppendUint32(table, uint32(slot.size))
		offset += slot.size
	}
	if _, err := file.WriteAt(encoded, int64(start)); err != nil {
		return err
	}
	_, err := file.WriteAt(table, int64(previousIndex-f.base.Index)*retainedSlotBytes)
	f.byteCount += uint64(len(encoded))
	return err
}

func sumSlotBytes(slots []entrySlot) (byteCount uint64) {
	for _, slot := range slots {
		byteCount += uint64(slot.size)
	}
	return byteCount
}
