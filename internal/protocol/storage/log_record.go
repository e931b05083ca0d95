package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// A record is: header length (4), storagepb.LogRecord, entries. An entry is:
// checksum (4), data length (4), index (8), term (8), type (1), data. Each
// entry has its own checksum because it is read without its frame.
const (
	recordPrefixBytes = 4
	entryHeaderBytes  = 25
)

var errTruncatedRecord = errors.New("truncated record")

func getEncodedSize(entry *raftpb.Entry) int { return entryHeaderBytes + len(entry.GetData()) }

// encodeRecord fills buffer, which has the record's exact size.
func encodeRecord(buffer []byte, header *storagepb.LogRecord, headerSize int, entries []*raftpb.Entry) {
	binary.LittleEndian.PutUint32(buffer, uint32(headerSize))
	buffer = buffer[recordPrefixBytes:]
	_, _ = header.MarshalToSizedBufferVT(buffer[:headerSize]) // Never fails.
	buffer = buffer[headerSize:]
	for _, entry := range entries {
		size := getEncodedSize(entry)
		binary.LittleEndian.PutUint32(buffer[4:], uint32(len(entry.GetData())))
		binary.LittleEndian.PutUint64(buffer[8:], entry.GetIndex())
		binary.LittleEndian.PutUint64(buffer[16:], entry.GetTerm())
		buffer[24] = byte(entry.GetType())
		copy(buffer[entryHeaderBytes:], entry.GetData())
		binary.LittleEndian.PutUint32(buffer, wal.ComputeChecksum(buffer[4:size]))
		buffer = buffer[size:]
	}
}

func decodeEntryPosition(encoded []byte) Position {
	return Position{Index: binary.LittleEndian.Uint64(encoded[8:]), Term: binary.LittleEndian.Uint64(encoded[16:])}
}

// decodeEntry verifies that encoded is the entry at expected. The result refers to encoded.
func decodeEntry(encoded []byte, expected Position) (entry *raftpb.Entry, isValid bool) {
	if binary.LittleEndian.Uint32(encoded) != wal.ComputeChecksum(encoded[4:]) || decodeEntryPosition(encoded) != expected {
		return nil, false
	}
	entry = &raftpb.Entry{Index: &expected.Index, Term: &expected.Term}
	if entryType := raftpb.EntryType(encoded[24]); entryType != raftpb.EntryNormal {
		entry.Type = &entryType
	}
	if len(encoded) > entryHeaderBytes {
		entry.Data = encoded[entryHeaderBytes:]
	}
	return entry, true
}

// replayRecords is the wal.ReplayFunc of Open.
func (s *Store) replayRecords(position uint64, records []byte) error {
	for len(records) > 0 {
		size, err := s.replayRecord(position, records)
		if err != nil {
			return fmt.Errorf("%w: log position %d: %w", ErrCorrupt, position, err)
		}
		position, records = position+uint64(size), records[size:]
	}
	return nil
}

func (s *Store) replayRecord(position uint64, data []byte) (size int, err error) {
	if len(data) < recordPrefixBytes {
		return 0, errTruncatedRecord
	}
	if size = recordPrefixBytes + int(binary.LittleEndian.Uint32(data)); size > len(data) {
		return 0, errTruncatedRecord
	}
	var header storagepb.LogRecord
	if err := header.UnmarshalVT(data[recordPrefixBytes:size]); err != nil {
		return 0, err
	}
	l := s.getOrCreateGroup(group.ID(header.Group)).log
	l.replayHeader(&header)
	for range header.EntryCount {
		encoded := data[size:]
		if len(encoded) < entryHeaderBytes {
			return 0, errTruncatedRecord
		}
		entrySize := entryHeaderBytes + int(binary.LittleEndian.Uint32(encoded[4:]))
		if entrySize > len(encoded) {
			return 0, errTruncatedRecord
		}
		entry := decodeEntryPosition(encoded)
		if slot := (entrySlot{term: entry.Term, position: position + uint64(size), size: entrySize}); header.IsStaged {
			l.replayStagedEntry(entry.Index, slot)
		} else if err := l.replayEntry(entry.Index, slot); err != nil {
			return 0, err
		}
		size += entrySize
	}
	return size, nil
}

// replayHeader tolerates entries that do not follow the base: their
// predecessors were in removed segments, and a later record compacts them.
func (l *Log) replayHeader(header *storagepb.LogRecord) {
	l.hasRecords = true
	l.hardState = HardState{Term: header.Term, Vote: header.Vote, Commit: header.Commit}
	if header.HasMetadata {
		l.metadata = header.Metadata
	}
	if header.Base != storagepb.LogRecord_BASE_UNCHANGED {
		l.base = Position{Index: header.BaseIndex, Term: header.BaseTerm}
		if header.AdoptsStaged {
			l.slots, l.replayedFirstIndex, l.staged = l.staged, l.stagedFirstIndex, nil
		}
		droppedCount := l.countReplayedBelow(l.base.Index + 1)
		if header.Base == storagepb.LogRecord_BASE_RESET && !header.AdoptsStaged {
			droppedCount = len(l.slots)
		}
		l.slots = l.slots[droppedCount:]
		l.replayedFirstIndex += uint64(droppedCount)
	}
	if header.TruncateFrom != 0 {
		l.slots = l.slots[:l.countReplayedBelow(header.TruncateFrom)]
	}
}

func (l *Log) countReplayedBelow(index uint64) int {
	return int(min(max(index, l.replayedFirstIndex)-l.replayedFirstIndex, uint64(len(l.slots))))
}

func (l *Log) replayEntry(index uint64, slot entrySlot) error {
	l.slots = l.slots[:l.countReplayedBelow(index)]
	if len(l.slots) == 0 {
		l.replayedFirstIndex = index
	}
	if expected := l.replayedFirstIndex + uint64(len(l.slots)); index != expected {
		return fmt.Errorf("group %d: entry has index %d, expected %d", l.id, index, expected)
	}
	l.slots = append(l.slots, slot)
	return nil
}

func (l *Log) finishReplay() error {
	if len(l.slots) > 0 && l.replayedFirstIndex != l.base.Index+1 {
		return fmt.Errorf("%w: group %d: the log begins at index %d, expected %d", ErrCorrupt, l.id, l.replayedFirstIndex, l.base.Index+1)
	}
	l.evictedCount, l.staged = len(l.slots), nil
	return nil
}
