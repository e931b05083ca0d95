package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// A chunk is: checksum (4), kind (1), isLast (1), sequence (8), and its content.
const (
	chunkHeaderBytes = 14
	// chunkKindRows has length-prefixed keys and values in turn, and chunkKindChanges the operations of a history.
	chunkKindRows    = 1
	chunkKindChanges = 2
)

// ErrInvalidChunk means that a chunk is damaged or out of order. It is not a fault of the Store.
var ErrInvalidChunk = errors.New("invalid snapshot chunk")

func writeChunkHeader(chunk []byte, kind byte, isLast bool, sequence uint64) {
	chunk[4], chunk[5] = kind, byte(protowire.EncodeBool(isLast))
	binary.LittleEndian.PutUint64(chunk[6:], sequence)
	binary.LittleEndian.PutUint32(chunk, wal.ComputeChecksum(chunk[4:]))
}

func checkChunkHeader(chunk []byte, kind byte, sequence uint64) (isLast bool, err error) {
	switch {
	case len(chunk) < chunkHeaderBytes || binary.LittleEndian.Uint32(chunk) != wal.ComputeChecksum(chunk[4:]):
		return false, fmt.Errorf("%w: checksum mismatch", ErrInvalidChunk)
	case chunk[4] != kind:
		return false, fmt.Errorf("%w: kind %d, expected %d", ErrInvalidChunk, chunk[4], kind)
	case binary.LittleEndian.Uint64(chunk[6:]) != sequence:
		return false, fmt.Errorf("%w: sequence %d, expected %d", ErrInvalidChunk, binary.LittleEndian.Uint64(chunk[6:]), sequence)
	}
	return chunk[5] != 0, nil
}

// StateDigest hashes the rows of consecutive chunks, independently of the chunk
// boundaries. It detects faults, not attacks. The zero value has hashed no row.
type StateDigest struct {
	hash      xxhash.Digest
	isStarted bool
}

// AddChunk hashes the next result of Snapshot.ReadChunk.
func (d *StateDigest) AddChunk(chunk []byte) {
	if !d.isStarted {
		d.hash.Reset()
		d.isStarted = true
	}
	_, _ = d.hash.Write(chunk[min(len(chunk), chunkHeaderBytes):]) // Never fails.
}

// GetDigest returns the hash of the rows so far.
func (d *StateDigest) GetDigest() uint64 { return d.hash.Sum64() }

// RowHash is like StateDigest, but computes the hash that checkpoints keep without reading old rows.
type RowHash struct{ sum rowSum }

// AddChunk hashes a result of Snapshot.ReadChunk. It ignores a truncated row.
func (h *RowHash) AddChunk(chunk []byte) {
	for rows := chunk[min(len(chunk), chunkHeaderBytes):]; len(rows) > 0; {
		var key, value []byte
		key, value, rows, _ = consumePair(rows)
		h.sum = h.sum.addSum(sumRow(key, value))
	}
}

// GetHash returns the hash of the rows so far.
func (h *RowHash) GetHash() uint64 { return h.sum.hash }
