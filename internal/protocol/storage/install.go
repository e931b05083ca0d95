package storage

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// installBatchBytes is the size of the batches that an Install commits, before compression.
const installBatchBytes = 256 << 20

var stepInstallState = probe.NewStep("storage.install_state")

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
	sum        rowSum
	pacer      yield.Pacer
	// batch is nil, or holds batchBytes of rows that are not committed yet.
	batch      disk.BulkBatch
	batchBytes int
	// lastKey is nil before the first row.
	lastKey, engineKey []byte
	// segments receives every row, and returns those that belong in the engine. manifest is set once it is finished.
	segments *segment.Import
	manifest segment.Manifest
	// position is zero unless the Install can be resumed. isSaved is true once the engine has its progress, last as of saveTime.
	position Position
	isSaved  bool
	saveTime time.Duration
}

// BeginInstall is safe for concurrent use. The caller must finish or abort the Install.
func (s *State) BeginInstall() *Install {
	install := s.newInstall(s.lastGeneration.Add(1))
	s.DiscardSuspendedInstall()
	return install
}

func (s *State) newInstall(generation uint32) *Install {
	install := &Install{store: s.store, generation: generation, prefix: newStatePrefix(s.id, generation)}
	install.segments = s.store.segments.NewImport(install.writeRow)
	return install
}

// WriteChunk stores the next result of Snapshot.ReadChunk.
func (i *Install) WriteChunk(chunk []byte) error {
	if i.isEnded || i.isComplete {
		return fmt.Errorf("%w: the installation has ended", ErrInvalidChunk)
	}
	isLast, err := checkChunkHeader(chunk, chunkKindRows, i.sequence)
	if err != nil {
		return err
	}
	if i.batch == nil && isLast {
		i.batch = i.store.engine.NewBatch(len(chunk))
	} else if i.batch == nil {
		i.batch = i.store.engine.NewBulkBatch()
	}
	for rows := chunk[chunkHeaderBytes:]; len(rows) > 0; {
		key, value, remaining, isValid := consumePair(rows)
		if !isValid {
			return fmt.Errorf("%w: truncated row", ErrInvalidChunk)
		}
		if i.lastKey != nil && bytes.Compare(key, i.lastKey) <= 0 {
			return fmt.Errorf("%w: keys are not ascending", ErrInvalidChunk)
		}
		i.lastKey = append(slices.Grow(i.lastKey[:0], 1), key...)
		i.segments.AddRecord(key, value)
		i.pacer.RecordStep()
		i.sum, rows = i.sum.addSum(sumRow(key, value)), remaining
	}
	if isLast {
		if i.manifest, err = i.segments.Finish(); err != nil {
			return err
		}
	}
	i.sequence++
	i.digest.AddChunk(chunk)
	i.isComplete, i.batchBytes = isLast, i.batchBytes+len(chunk)
	if !isLast && i.isSaveDue() {
		return i.saveProgress()
	}
	if isLast || i.batchBytes >= installBatchBytes {
		return i.commitRows()
	}
	return nil
}

func (i *Install) writeRow(key, value []byte) {
	i.engineKey = i.prefix.encodeKey(i.engineKey, key)
	i.batch.Set(i.engineKey, value)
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

// GetRowHash returns their RowHash.
func (i *Install) GetRowHash() uint64 { return i.sum.hash }

// IsComplete reports whether the last chunk was written.
func (i *Install) IsComplete() bool { return i.isComplete }

// Abort deletes what was written. It does nothing after FinishInstall or Abort.
func (i *Install) Abort() {
	if i.isEnded {
		return
	}
	i.isEnded = true
	i.segments.Abort()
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
	yield.RunWithoutYields(s.commitFrozen)
	marker := stateMarker{generation: install.generation, applied: position}
	if s.commitInstall(install, marker) != nil {
		return
	}
	install.isEnded = true
	s.prefix, s.stateMarker, s.frozenMarker = install.prefix, marker, marker
	s.resetRows()
	s.filter.maintainFilter()
	s.runDeferredFlushes()
	s.Flush(done)
}

func (s *State) commitInstall(install *Install, marker stateMarker) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	installed := summary{marker: marker, sum: install.sum, isSumKnown: true}
	installed.pass.endUnixNanos = s.store.commitLoop.GetUnixNanos()
	batch := s.store.engine.NewBatch(0)
	installed.addMarkerToBatch(batch, s.id, install.manifest)
	if install.isSaved {
		batch.Delete(install.prefix.encodeProgressKey())
	}
	s.prefix.deleteAll(batch)
	if err := s.store.commitBatch(batch); err != nil {
		return err
	}
	installed.segments = s.segments.Replace(install.segments)
	s.setCommittedSummary(installed)
	return nil
}

// Wipe installs an empty state at the zero Position.
func (s *State) Wipe(done func()) {
	install := s.BeginInstall()
	install.isComplete = true
	s.FinishInstall(install, Position{}, done)
}
