package storage

// An Install of a transfer saves its progress, so that it outlasts its sender and its own process. The record is a key of
// its generation: whatever deletes the rows deletes it too, as does the start of an earlier release.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// progressTag follows keySpaceEnd in the key of an InstallProgress.
const progressTag = 'i'

var stepLoadSuspendedInstall = probe.NewStep("storage.load_suspended_install")

// ResumePoint describes the rows up to LastKey of the state at Position. The zero value is none.
type ResumePoint struct {
	Position Position
	LastKey  string
	// Hash is their RowHash.
	Hash, ByteCount uint64
}

func (p statePrefix) encodeProgressKey() []byte {
	return append(p.encodeKey(nil, keySpaceEnd), progressTag)
}

// BeginResumableInstall is BeginInstall for the snapshot at position. The caller may also end it with SuspendInstall.
func (s *State) BeginResumableInstall(position Position) *Install {
	install := s.BeginInstall()
	install.position, install.saveTime = position, s.store.commitLoop.GetElapsed()
	return install
}

func (i *Install) isSaveDue() bool {
	return i.position.Index != 0 && i.lastKey != nil && i.store.commitLoop.GetElapsed()-i.saveTime >= i.store.limits.InstallSaveInterval
}

// saveProgress writes the record once all that it describes is durable.
func (i *Install) saveProgress() error {
	streams, err := i.segments.SaveStreams()
	if err = errors.Join(err, i.commitRows()); err != nil {
		return err
	}
	if err := i.store.recordFault(i.store.engine.Flush()); err != nil {
		return err
	}
	record := storagepb.InstallProgress{
		Index: i.position.Index, Term: i.position.Term, LastKey: i.lastKey, Sum: i.sum.encodeSum(), SegmentStreams: streams,
	}
	value, _ := record.MarshalVT() // Never fails.
	batch := i.store.engine.NewBatch(len(value))
	batch.Set(i.prefix.encodeProgressKey(), value)
	i.isSaved, i.saveTime = true, i.store.commitLoop.GetElapsed()
	defer i.store.requestFlush(nil)
	return i.store.commitBatch(batch)
}

// SuspendInstall keeps install for ResumeInstall. It aborts one that is too young to have been saved, has failed, or has a successor.
// It runs on the loop of install.
func (s *State) SuspendInstall(install *Install) {
	isKept := install.isSaved && !install.isEnded && !install.isComplete && install.saveProgress() == nil
	s.mutex.Lock()
	if isKept = isKept && install.generation == s.lastGeneration.Load(); isKept {
		s.suspended = install
	}
	s.mutex.Unlock()
	if !isKept {
		install.Abort()
	}
}

func (i *Install) getResumePoint() ResumePoint {
	if i == nil {
		return ResumePoint{}
	}
	return ResumePoint{i.position, string(i.lastKey), i.sum.hash, i.sum.byteCount}
}

// GetResumePoint describes the suspended Install. It is safe for concurrent use.
func (s *State) GetResumePoint() ResumePoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.suspended.getResumePoint()
}

// ResumeInstall returns nil unless the suspended Install is exactly at point. That takes the chunks of a
// Snapshot after RewindToResumePoint, and its digest covers only those. It is safe for concurrent use.
func (s *State) ResumeInstall(point ResumePoint) *Install {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	install := s.suspended
	if install == nil || install.getResumePoint() != point {
		return nil
	}
	s.suspended, install.sequence, install.digest = nil, 0, StateDigest{}
	return install
}

// DiscardSuspendedInstall is safe for concurrent use.
func (s *State) DiscardSuspendedInstall() {
	s.mutex.Lock()
	install := s.suspended
	s.suspended = nil
	s.mutex.Unlock()
	if install != nil {
		s.store.commitLoop.Post(install.Abort)
	}
}

// loadSuspendedInstall takes a generation other than the current one, during Open. It deletes the rows that its record does not cover.
func (s *State) loadSuspendedInstall(prefix statePrefix) (isKept bool, err error) {
	generation := binary.BigEndian.Uint32(prefix[markerKeyBytes:])
	value, err := s.store.engine.Get(prefix.encodeProgressKey())
	var record storagepb.InstallProgress
	if value == nil || record.UnmarshalVT(value) != nil || s.suspended != nil || generation <= s.generation || record.Index <= s.applied.Index {
		return false, err
	}
	install := s.newInstall(generation)
	if err := install.segments.LoadStreams(record.SegmentStreams); errors.Is(err, disk.ErrCorrupt) {
		return false, nil // An Abort has removed its files.
	} else if err != nil {
		return false, err
	}
	stepLoadSuspendedInstall.Record()
	install.position, install.isSaved = Position{record.Index, record.Term}, true
	install.lastKey, install.sum = bytes.Clone(record.LastKey), decodeRowSum(record.Sum)
	s.suspended = install
	s.lastGeneration.Store(generation)
	batch := s.store.engine.NewBatch(0)
	batch.DeleteRange(prefix.encodeKey(nil, slices.Concat(install.lastKey, []byte{0})), prefix.encodeKey(nil, keySpaceEnd))
	if err := s.store.commitBatch(batch); err != nil {
		return false, err
	}
	return true, s.store.engine.Flush()
}

func (s *Store) listSuspendedImports() (imports []*segment.Import) {
	for _, g := range s.listGroups() {
		if install := g.state.suspended; install != nil {
			imports = append(imports, install.segments)
		}
	}
	return imports
}
