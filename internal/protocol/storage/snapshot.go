package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// A chunk is: checksum (4), version (1), isLast (1), sequence (8), and
// length-prefixed keys and values in turn.
const (
	chunkHeaderBytes = 14
	chunkVersion     = 1
)

// installBatchBytes is the size of the batches that an Install commits, before compression.
const installBatchBytes = 256 << 20

var (
	// ErrInvalidChunk means that a snapshot chunk is damaged or out of order. It is not a fault of the Store.
	ErrInvalidChunk = errors.New("invalid snapshot chunk")

	stepInstallState = probe.NewStep("storage.install_state")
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
	snapshot := &Snapshot{Position: s.applied, state: s, prefix: s.prefix, nextKey: s.prefix.encodeKey(nil, nil)}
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
	if s.sequence == 0 {
		// After a failed commit, the view lacks entries.
		if s.state.commitFrozen(); s.state.Err() != nil {
			return nil, false, s.state.Err()
		}
	}
	chunk, isLast = slices.Grow(buffer[:0], chunkHeaderBytes+maxBytes)[:chunkHeaderBytes], true
	err = s.view.Scan(s.nextKey, s.prefix.getEnd(), func(engineKey, value []byte) bool {
		if len(chunk) > chunkHeaderBytes && len(chunk)+len(engineKey)+len(value) > maxBytes {
			s.nextKey, isLast = bytes.Clone(engineKey), false
			return false
		}
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, engineKey[statePrefixBytes:]), value)
		return true
	})
	if err != nil {
		return nil, false, s.state.store.recordFault(err)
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

// Install writes a snapshot into a new generation of a State, from any one
// loop. The current generation is untouched until FinishInstall.
type Install struct {
	store      *Store
	generation uint32
	prefix     statePrefix
	// isEnded is set once the Install is finished or aborted.
	isEnded    bool
	sequence   uint64
	isComplete bool
	digest     StateDigest
	// batch is nil, or holds batchBytes of rows that are not committed yet.
	batch      disk.BulkBatch
	batchBytes int
	// lastEngineKey is nil before the first row.
	lastEngineKey []byte
	// filter has no blocks without ExpectKeys. keyHashes is the buffer for the keys of one chunk.
	filter    keyFilter
	keyHashes []uint64
}

// BeginInstall is safe for concurrent use. The caller must finish or abort the Install.
func (s *State) BeginInstall() *Install {
	generation := s.lastGeneration.Add(1)
	return &Install{
		store:      s.store,
		generation: generation,
		prefix:     newStatePrefix(s.id, generation),
	}
}

// ExpectKeys makes the Install build the state's key filter, for about keyCount keys. Without
// it, the state reads all rows again after FinishInstall. It does nothing after the first chunk.
func (i *Install) ExpectKeys(keyCount int) {
	if i.lastEngineKey == nil && !i.isEnded && i.store.Err() == nil && i.store.recordFault(i.store.updateKeyCount(keyCount)) == nil {
		i.filter.current = i.filter.allocateFilter(i.store, keyCount, len(i.store.listGroups()))
	}
}

// WriteChunk stores the next result of Snapshot.ReadChunk.
func (i *Install) WriteChunk(chunk []byte) error {
	if err := i.checkChunk(chunk); err != nil {
		return err
	}
	isLast := chunk[5] != 0
	if i.batch == nil && isLast {
		i.batch = i.store.engine.NewBatch(len(chunk))
	} else if i.batch == nil {
		i.batch = i.store.engine.NewBulkBatch()
	}
	i.keyHashes = i.keyHashes[:0]
	for rows := chunk[chunkHeaderBytes:]; len(rows) > 0; {
		key, keySize := protowire.ConsumeBytes(rows)
		value, valueSize := protowire.ConsumeBytes(rows[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 {
			return fmt.Errorf("%w: truncated row", ErrInvalidChunk)
		}
		if i.lastEngineKey != nil && bytes.Compare(key, i.lastEngineKey[statePrefixBytes:]) <= 0 {
			return fmt.Errorf("%w: keys are not ascending", ErrInvalidChunk)
		}
		i.lastEngineKey = i.prefix.encodeKey(i.lastEngineKey, key)
		i.batch.Set(i.lastEngineKey, value)
		if len(i.filter.current) > 0 && !isLedgerKey(key) {
			i.keyHashes = append(i.keyHashes, hashKey(key))
		}
		rows = rows[keySize+valueSize:]
	}
	i.filter.current.addHashesAtomically(i.keyHashes)
	i.filter.keyCount += len(i.keyHashes)
	i.sequence++
	i.digest.AddChunk(chunk)
	if i.isComplete, i.batchBytes = isLast, i.batchBytes+len(chunk); isLast || i.batchBytes >= installBatchBytes {
		return i.commitRows()
	}
	return nil
}

func (i *Install) commitRows() error {
	batch := i.batch
	if i.batch, i.batchBytes = nil, 0; batch == nil {
		return nil
	}
	return i.store.commitBatch(batch)
}

// GetDigest returns the StateDigest of the chunks that were written.
func (i *Install) GetDigest() uint64 { return i.digest.GetDigest() }

func (i *Install) checkChunk(chunk []byte) error {
	switch {
	case i.isEnded || i.isComplete:
		return fmt.Errorf("%w: the installation has ended", ErrInvalidChunk)
	case len(chunk) < chunkHeaderBytes || binary.LittleEndian.Uint32(chunk) != wal.ComputeChecksum(chunk[4:]):
		return fmt.Errorf("%w: checksum mismatch", ErrInvalidChunk)
	case chunk[4] != chunkVersion:
		return fmt.Errorf("%w: version %d, expected %d", ErrInvalidChunk, chunk[4], chunkVersion)
	case binary.LittleEndian.Uint64(chunk[6:]) != i.sequence:
		return fmt.Errorf("%w: sequence %d, expected %d", ErrInvalidChunk, binary.LittleEndian.Uint64(chunk[6:]), i.sequence)
	}
	return nil
}

// IsComplete reports whether the last chunk was written.
func (i *Install) IsComplete() bool { return i.isComplete }

// Abort deletes what was written. It does nothing after FinishInstall or Abort.
func (i *Install) Abort() {
	if i.isEnded {
		return
	}
	i.isEnded = true
	i.filter.releaseFilter(i.store)
	_ = i.commitRows() // Only a commit releases a batch. An error is reported as a fault.
	batch := i.store.engine.NewBatch(0)
	i.prefix.deleteAll(batch)
	_ = i.store.commitBatch(batch) // Reported as a fault.
}

// FinishInstall atomically replaces the state with a complete install, which
// holds the entries up to position. Reads switch at once. done runs on the
// apply loop when the switch is durable; only then may the log be reset to position.
func (s *State) FinishInstall(install *Install, position Position, done func()) {
	if !install.isComplete || install.isEnded {
		s.store.reportFault(fmt.Errorf("group %d: FinishInstall needs a complete installation", s.id))
		return
	}
	stepInstallState.Record()
	s.commitFrozen()
	marker := stateMarker{generation: install.generation, applied: position}
	batch := s.store.engine.NewBatch(0)
	marker.addToBatch(batch, s.id)
	s.prefix.deleteAll(batch)
	if s.store.commitBatch(batch) != nil {
		return
	}
	s.setCommittedMarker(marker)
	install.isEnded = true
	s.prefix, s.stateMarker, s.frozenMarker = install.prefix, marker, marker
	s.resetRows()
	s.filter.releaseFilter(s.store)
	if s.filter = install.filter; len(s.filter.current) > 0 {
		s.filter.setCurrent(s.filter.current, s.filter.keyCount)
	} else {
		_ = s.store.recordFault(s.resetFilter())
	}
	s.runDeferredFlushes()
	s.Flush(done)
}

// Wipe installs an empty state at the zero Position.
func (s *State) Wipe(done func()) {
	install := s.BeginInstall()
	install.isComplete = true
	s.FinishInstall(install, Position{}, done)
}
