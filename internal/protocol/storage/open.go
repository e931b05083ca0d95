package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

var (
	stepResetLogToState        = probe.NewStep("storage.reset_log_to_state")
	stepDeleteUnusedGeneration = probe.NewStep("storage.delete_unused_generation")
)

// Open verifies the checksums of the log, and of a bounded part of the engine and the segment files, and returns the Store. An empty Disk is initialized.
func Open(options Options) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{options: options, limits: options.Limits.applyDefaults()}
	s.rowBudget = rowtable.NewBudget(s.limits.ReadCacheBytes)
	s.rowBudget.EnableSpilling(options.MapSpillFile)
	s.cacheLimitBytes.Store(math.MaxInt64)
	s.missHistory = newMissHistory(s.limits.ReadCacheBytes)
	// Errors during Open are returned, not reported to OnFault.
	var isOpen openFlag
	s.options.OnFault = isOpen.guardCallback(options.OnFault)
	s.writeLoop, s.fileLoop = s.newLoop("storage-write"), s.newLoop("storage-file")
	s.commitLoop, s.flushLoop = s.newLoop("storage-commit"), s.newLoop("storage-flush")
	s.readLoop = s.newLoop("storage-read")

	s.createSegmentDirectory()

	err := s.load()
	isOpen.Store(err == nil)
	if err = errors.Join(err, s.Err()); err != nil {
		s.abortOpen()
		return nil, fmt.Errorf("open storage: %w", err)
	}
	s.startMaintenance()
	s.startVerification()
	return s, nil
}

type openFlag struct{ atomic.Bool }

func (f *openFlag) guardCallback(onFault func(error)) func(error) {
	return func(err error) {
		if onFault != nil && f.Load() {
			onFault(err)
		}
	}
}

func (s *Store) newLoop(name string) loop.Loop {
	return gatedLoop{Loop: s.options.Runtime.NewLoop(name), gate: &s.gate}
}

func (s *Store) abortOpen() {
	s.options.RestartMarker.Invalidate()
	s.gate.close()
	s.stopLoops()
	if s.wal != nil {
		_ = s.wal.Close() // The caller already has an error to report.
	}
	if s.engine != nil {
		_ = s.engine.Close()
	}
}

func (s *Store) load() error {
	format, err := readFormat(s.options.Disk)
	if err != nil {
		return err
	}
	isInitialized := format != 0
	s.adoptFormat(format)
	s.wal, err = wal.Open(wal.Config{
		Disk:            s.options.Disk,
		WriteLoop:       s.writeLoop,
		FileLoop:        s.fileLoop,
		MinSegmentBytes: s.limits.MinSegmentBytes,
		MaxSegmentBytes: s.limits.MaxSegmentBytes,
		OnFault:         s.reportFault,
		RunInline:       s.options.Runtime.RunInline,
		OnDigest:        s.options.RestartMarker.RecordLog,
	}, !isInitialized, s.replayRecords)
	if err != nil {
		return err
	}
	s.verifyRestartMarker()
	if s.engine, err = s.options.Disk.OpenEngine(!isInitialized, s.reportFault); err != nil {
		return err
	}
	if err := s.loadStates(); err != nil {
		return err
	}
	if !isInitialized {
		if len(s.groups) > 0 {
			return fmt.Errorf("%w: file %s is missing", ErrCorrupt, formatFileName)
		}
		if err := writeFormat(s.options.Disk, formatOfFirstRelease); err != nil {
			return err
		}
	}
	if err := s.segments.Reconcile(s.listSuspendedImports()...); err != nil {
		return err
	}
	if err := s.verifySegments(); err != nil {
		return err
	}
	if err := s.reconcileLogs(); err != nil {
		return err
	}
	return s.loadRetainedFiles()
}

// loadStates reads each group's marker, and deletes the generations that interrupted installations left behind, unless they can be resumed.
func (s *Store) loadStates() error {
	var unusedPrefixes []statePrefix
	storedKeys := s.engine.CaptureKeys()
	for start := []byte{stateTag}; ; {
		var key, value []byte
		err := s.engine.Scan(start, []byte{stateTag + 1}, func(firstKey, firstValue []byte) bool {
			key, value = bytes.Clone(firstKey), bytes.Clone(firstValue)
			return false
		})
		switch {
		case err != nil:
			return err
		case key == nil:
			return s.deleteGenerations(unusedPrefixes)
		case len(key) == markerKeyBytes:
			if err := s.loadMarker(decodeGroup(key), value, storedKeys); err != nil {
				return err
			}
			start = slices.Concat(key, []byte{0})
		default:
			prefix := statePrefix(key)
			if state := s.getOrCreateGroup(prefix.getGroup()).state; prefix != state.prefix {
				isKept, err := state.loadSuspendedInstall(prefix)
				if err != nil {
					return err
				}
				if !isKept {
					unusedPrefixes = append(unusedPrefixes, prefix)
				}
			}
			start = prefix.getEnd()
		}
	}
}

func (s *Store) deleteGenerations(prefixes []statePrefix) error {
	if len(prefixes) == 0 {
		return nil
	}
	stepDeleteUnusedGeneration.Record()
	batch := s.engine.NewBatch(0)
	for _, unused := range prefixes {
		unused.deleteAll(batch)
	}
	if err := s.commitBatch(batch); err != nil {
		return err
	}
	return s.engine.Flush() // Their saved progress must not outlive their segment files, whose numbers are used again.
}

func (s *Store) loadMarker(id group.ID, encoded []byte, storedKeys disk.KeySet) error {
	loaded, manifest, err := decodeStateMarker(encoded)
	if err != nil {
		return fmt.Errorf("%w: state marker of group %d: %w", ErrCorrupt, id, err)
	}
	state := s.getOrCreateGroup(id).state
	state.prefix = newStatePrefix(id, loaded.marker.generation) // The load of the tail reads rows.
	state.filter.resetFilter(storedKeys)
	if err := state.segments.LoadManifest(manifest); err != nil {
		return fmt.Errorf("group %d: %w", id, err)
	}
	state.loadSummary(loaded)
	return errors.Join(state.deleteUnnamedBlocks(&loaded.redo, redoTag), state.deleteUnnamedBlocks(&loaded.undo, undoTag),
		state.deleteUnnamedBlocks(&loaded.transfer, transferTag))
}

// reconcileLogs makes each log continue its group's state. It checks all
// groups before it writes, so a failed Open changes no log.
func (s *Store) reconcileLogs() error {
	groups := s.listGroups()
	for _, g := range groups {
		if err := g.log.finishReplay(); err != nil {
			return err
		}
		marker := g.state.getCommittedMarker()
		isWiped := marker.generation > 0 && marker.applied.Index == 0
		if marker.applied.Index < g.log.base.Index && !isWiped {
			return fmt.Errorf("%w: group %d: the state ends at index %d but the log begins after index %d",
				ErrCorrupt, g.id, marker.applied.Index, g.log.base.Index)
		}
	}
	for _, g := range groups {
		g.log.reconcile(g.state.applied)
	}
	return nil
}

// reconcile adapts the log to a state that became durable first: through
// entries applied before their append was synced, a snapshot, or a wipe.
func (l *Log) reconcile(applied Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hardState := l.hardState
	if hardState.Term < applied.Term {
		hardState.Term, hardState.Vote = applied.Term, 0
	}
	hardState.Commit = max(min(hardState.Commit, l.getLastIndex()), applied.Index)
	update := Update{HardState: &hardState}
	if term, err := l.getTerm(applied.Index); err != nil || term != applied.Term {
		stepResetLogToState.Record()
		l.StoreRestartRecord(nil)
		update.Reset, hardState.Commit = &applied, applied.Index
	}
	if applied.Index < l.base.Index {
		hardState, update.Metadata = HardState{}, []byte{}
	}
	l.applyUpdate(update)
}
