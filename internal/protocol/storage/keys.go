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
	// for a row also by a generation (4) and the row's key.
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

func (p statePrefix) deleteAll(batch disk.Batch) { batch.DeleteRange(p[:], p.getEnd()) }

func decodeGroup(engineKey []byte) group.ID { return group.ID(binary.BigEndian.Uint16(engineKey[1:])) }

// stateMarker says which generation is current and which entries it holds.
type stateMarker struct {
	generation uint32
	applied    Position
}

func (m stateMarker) addToBatch(batch disk.Batch, id group.ID, manifest segment.Manifest) {
	record := storagepb.StateMarker{
		Generation: m.generation, AppliedIndex: m.applied.Index, AppliedTerm: m.applied.Term,
		SegmentStreams: manifest.Streams, SegmentTail: manifest.Tail,
	}
	value, _ := record.MarshalVT() // Never fails.
	batch.Set(binary.BigEndian.AppendUint16([]byte{stateTag}, uint16(id)), value)
}

func decodeStateMarker(value []byte) (stateMarker, segment.Manifest, error) {
	var record storagepb.StateMarker
	err := record.UnmarshalVT(value)
	manifest := segment.Manifest{Streams: record.SegmentStreams, Tail: record.SegmentTail}
	return stateMarker{record.Generation, Position{record.AppliedIndex, record.AppliedTerm}}, manifest, err
}

func isLedgerKey(key []byte) bool { return rowtable.GetKeyClass(key) == kv.LedgerPrefix }
