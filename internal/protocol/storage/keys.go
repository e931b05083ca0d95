package storage

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// The first byte of an engine key. Numbers in keys are big-endian.
const (
	// nodeTag is followed by a name.
	nodeTag = 'n'
	// stateTag is followed by a group (2), which is the key of its marker, and
	// for a row or a block of a history also by a generation (4) and its key.
	stateTag = 's'

	markerKeyBytes   = 3
	statePrefixBytes = disk.StatePrefixBytes
)

// keySpaceEnd is above every key of a state, since kv.Store reserves those that begin with 0xFF.
var keySpaceEnd = []byte{0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF}

func encodeNodeKey(name string) []byte { return append([]byte{nodeTag}, name...) }

// statePrefix begins the engine keys of one generation of a group's state.
type statePrefix [statePrefixBytes]byte

func newStatePrefix(id group.ID, generation uint32) statePrefix {
	prefix := statePrefix{stateTag}
	binary.BigEndian.PutUint16(prefix[1:], uint16(id))
	binary.BigEndian.PutUint32(prefix[3:], generation)
	return prefix
}

func (p statePrefix) getGroup() group.ID { return decodeGroup(p[:]) }

func (p statePrefix) getEnd() []byte { return kv.GetPrefixEnd(p[:]) }

// encodeKey returns the engine key of key, in buffer if it fits.
func (p statePrefix) encodeKey(buffer, key []byte) []byte {
	return append(append(buffer[:0], p[:]...), key...)
}

// scanRows visits the rows of scanner in [start, end), without their prefix.
func (p statePrefix) scanRows(scanner disk.Scanner, start, end []byte, visit visitFunc) error {
	return scanner.Scan(p.encodeKey(nil, start), p.encodeKey(nil, end),
		func(engineKey, value []byte) bool { return visit(engineKey[statePrefixBytes:], value) })
}

func (p statePrefix) deleteAll(batch disk.Batch) { batch.DeleteRange(p[:], p.getEnd()) }

func decodeGroup(engineKey []byte) group.ID { return group.ID(binary.BigEndian.Uint16(engineKey[1:])) }

// stateMarker says which generation is current and which entries it holds.
type stateMarker struct {
	generation uint32
	applied    Position
}

// storedMarker is a marker in the engine. Its summary needs the log after retainedIndex.
type storedMarker struct {
	stateMarker
	retainedIndex uint64
}

func (u *summary) getStoredMarker() storedMarker { return storedMarker{u.marker, u.getRetainedIndex()} }

func (u *summary) addMarkerToBatch(batch disk.Batch, id group.ID, manifest segment.Manifest) {
	record := storagepb.StateMarker{
		Generation: u.marker.generation, AppliedIndex: u.marker.applied.Index, AppliedTerm: u.marker.applied.Term,
		SegmentStreams: manifest.Streams, SegmentTail: manifest.Tail, Summary: u.encodeSummary(),
	}
	value, _ := record.MarshalVT() // Never fails.
	batch.Set(binary.BigEndian.AppendUint16([]byte{stateTag}, uint16(id)), value)
}

func decodeStateMarker(value []byte) (summary, segment.Manifest, error) {
	var record storagepb.StateMarker
	err := record.UnmarshalVT(value)
	manifest := segment.Manifest{Streams: record.SegmentStreams, Tail: record.SegmentTail}
	decoded := decodeSummary(record.Summary)
	decoded.marker = stateMarker{record.Generation, Position{record.AppliedIndex, record.AppliedTerm}}
	return decoded, manifest, err
}

func isLedgerKey(key []byte) bool { return rowtable.GetKeyClass(key) == kv.LedgerPrefix }
