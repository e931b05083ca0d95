package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/storage/disk"
	"github.com/nivara-health/quorate/internal/storage/wal"
)

// A chunk is: checksum (4), version (1), isLast (1), sequence (8), and
// length-prefixed keys and values in turn.
const (
	chunkHeaderBytes = 14
	chunkVersion     = 1
)

var (
	// ErrInvalidChunk means that a snapshot chunk is damaged or out of order. It is not a fault of the Store.
	ErrInvalidChunk = errors.New("invalid snapshot chunk")

	stepInstallState = probe.NewStep("storage.install_state")
)

// Snapshot reads a State as of Position, from any one loop.
type Snapshot struct {
	Position Position

	store    *Store
	view     disk.Snapshot
	prefix   statePrefix
	nextKey  []byte
	sequence uint64
}

// NewSnapshot captures the state between two entries. The caller must close the Snapshot.
func (s *State) NewSnapshot() (*Snapshot, error) {
	if s.isInEntry {
		return nil, fmt.Errorf("group %d: cannot take a snapshot before FinishEntry", s.id)
	}
	s.commitAll()
	if err := s.Err(); err != nil {
		return nil, err
	}
	view := s.store.engine.NewSnapshot()
	return &Snapshot{Position: s.applied, store: s.store, view: view, prefix: s.prefix, nextKey: s.prefix.encodeKey(nil, nil)}, nil
}

// ReadChunk returns the next rows: about maxBytes of them, but at least one.
func (s *Snapshot) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	chunk, isLast = make([]byte, chunkHeaderBytes), true
	err = s.view.Scan(s.nextKey, s.prefix.getEnd(), func(engineKey, value []byte) bool {
		if len(chunk) > chunkHeaderBytes && len(chunk)+len(engineKey)+len(value) > maxBytes {
			s.nextKey, isLast = bytes.Clone(engineKey), false
			return false
		}
		chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, engineKey[statePrefixBytes:]), value)
		return true
	})
	if err != nil {
		return nil, false, s.store.recordFault(err)
	}
	chunk[4], chunk[5] = chunkVersion, byte(protowire.EncodeBool(isLast))
	binary.LittleEndian.PutUint64(chunk[6:], s.sequence)
	binary.LittleEndian.PutUint32(chunk, wal.ComputeChecksum(chunk[4:]))
	s.sequence++
	return chunk, isLast, nil
}

// Close releases the Snapshot. It is idempotent.
func (s *Snapshot) Close() { s.view.Close() }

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

// WriteChunk stores the next result of Snapshot.ReadChunk.
func (i *Install) WriteChunk(chunk []byte) error {
	if err := i.checkChunk(chunk); err != nil {
		return err
	}
	batch := i.store.engine.NewBatch(len(chunk))
	var engineKey []byte
	for rows := chunk[chunkHeaderBytes:]; len(rows) > 0; {
		key, keySize := protowire.ConsumeBytes(rows)
		value, valueSize := protowire.ConsumeBytes(rows[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 {
			return fmt.Errorf("%w: truncated row", ErrInvalidChunk)
		}
		engineKey = i.prefix.encodeKey(engineKey, key)
		batch.Set(engineKey, value)
		rows = rows[keySize+valueSize:]
	}
	i.sequence++
	i.isComplete = chunk[5] != 0
	return i.store.commitBatch(batch)
}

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
	s.runDeferredFlushes()
	s.Flush(done)
}

// Wipe installs an empty state at the zero Position.
func (s *State) Wipe(done func()) {
	install := s.BeginInstall()
	install.isComplete = true
	s.FinishInstall(install, Position{}, done)
}
