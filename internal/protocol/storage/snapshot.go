package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// A chunk is: checksum (4), version (1), isLast (1), sequence (8), and
// length-prefixed keys and values in turn.
const (
	chunkHeaderBytes = 14
	chunkVersion     = 1
)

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

// Snapshot reads a State as of Position, from any one loop.
type Snapshot struct {
	Position Position

	state *State
	// view is nil until the engine has the entries up to Position. State.commitMutex guards that change.
	view     disk.Snapshot
	prefix   statePrefix
	segments *segment.Snapshot
	nextKey  []byte
	sequence uint64
	digest   StateDigest
	// skippedChunk is the buffer that SkipChunk reuses.
	skippedChunk []byte
	isScanned    bool
}

// NewSnapshot captures the state between two entries, and writes its dirty rows
// off the apply loop. The caller must close the Snapshot.
func (s *State) NewSnapshot() (*Snapshot, error) {
	if s.isInEntry {
		return nil, fmt.Errorf("group %d: cannot take a snapshot before FinishEntry", s.id)
	}
	if s.hasUnfrozenEntries() {
		s.commitInBackground()
	}
	if err := s.Err(); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Position: s.applied, state: s, prefix: s.prefix, segments: s.segments.NewSnapshot()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingSnapshots = append(s.pendingSnapshots, snapshot)
	return snapshot, nil
}

// captureSnapshots ends each commitFrozen, which precedes every later change of the group's rows in the engine.
func (s *State) captureSnapshots() {
	s.mutex.Lock()
	pending := s.pendingSnapshots
	s.pendingSnapshots = nil
	s.mutex.Unlock()
	for _, snapshot := range pending {
		snapshot.view = s.store.engine.NewSnapshot()
	}
}

// ReadChunk returns the next rows: about maxBytes of them, but at least one.
func (s *Snapshot) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	return s.readChunkInto(nil, maxBytes)
}

// SkipChunk is ReadChunk for a caller that needs only GetDigest.
func (s *Snapshot) SkipChunk(maxBytes int) (isLast bool, err error) {
	s.skippedChunk, isLast, err = s.readChunkInto(s.skippedChunk, maxBytes)
	return isLast, err
}

func (s *Snapshot) readChunkInto(buffer []byte, maxBytes int) (chunk []byte, isLast bool, err error) {
	chunk, isLast = slices.Grow(buffer[:0], chunkHeaderBytes+maxBytes)[:chunkHeaderBytes], true
	err = s.Scan(s.nextKey, keySpaceEnd, func(key, value []byte) bool {
		if len(chunk) > chunkHeaderBytes && len(chunk)+statePrefixBytes+len(key)+len(value) > maxBytes {
			s.nextKey, isLast = bytes.Clone(key), false
			return false
		}
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), value)
		return true
	})
	if err != nil {
		return nil, false, err
	}
	chunk[4], chunk[5] = chunkVersion, byte(protowire.EncodeBool(isLast))
	binary.LittleEndian.PutUint64(chunk[6:], s.sequence)
	binary.LittleEndian.PutUint32(chunk, wal.ComputeChecksum(chunk[4:]))
	s.sequence++
	s.digest.AddChunk(chunk)
	return chunk, isLast, nil
}

// EstimateKeyCount returns the argument of Install.ExpectKeys. Call it after the first ReadChunk.
func (s *Snapshot) EstimateKeyCount() (int, error) {
	keyCount, err := s.state.store.engine.EstimateKeyCount(s.prefix[:], s.prefix.getEnd())
	return keyCount, s.state.store.recordFault(err)
}

// GetDigest returns the StateDigest of the chunks that were read or skipped.
func (s *Snapshot) GetDigest() uint64 { return s.digest.GetDigest() }

// Close releases the Snapshot. It is idempotent, and may wait for a write of the state.
func (s *Snapshot) Close() {
	s.segments.Close()
	state := s.state
	state.commitMutex.Lock()
	defer state.commitMutex.Unlock()
	if s.view != nil {
		s.view.Close()
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.pendingSnapshots = slices.DeleteFunc(state.pendingSnapshots, func(pending *Snapshot) bool { return pending == s })
}
