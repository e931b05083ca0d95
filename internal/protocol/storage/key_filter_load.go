package storage

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

// filterLoadPause separates the steps of a load while the previous filter still serves.
const filterLoadPause = 20 * time.Millisecond

var (
	stepLoadFilterInBackground = probe.NewStep("storage.load_filter_in_background")
	stepReplaceFullFilter      = probe.NewStep("storage.replace_full_filter")
)

type engineRange struct{ start, end []byte }

// filterLoader adds the engine's keys to a new filter, in steps on the loop that
// writes state. The apply loop adds every key that it evicts meanwhile.
type filterLoader struct {
	store  *Store
	filter bloomFilter
	pause  time.Duration
	// isReplacement means that the loader holds Store.isReplacingFilter until its last step.
	isReplacement bool
	// remaining holds the ranges of engine keys that were not read yet.
	remaining []engineRange
	hashes    []uint64
	// The apply loop may read keyCount once isComplete is set.
	keyCount               int
	isComplete, isCanceled atomic.Bool
	// evictedKeyCount counts the keys that the apply loop has added.
	evictedKeyCount int
}

// resetFilter replaces the filter of a state that has no rows in memory. It
// reads a small state at once, and the rest of a large one in the background.
func (s *State) resetFilter() error {
	s.filter.releaseFilter(s.store)
	keyCount, err := s.store.engine.EstimateKeyCount(s.prefix[:], s.prefix.getEnd())
	if err = errors.Join(err, s.store.updateKeyCount(0)); err == nil {
		err = s.beginFilterLoad(keyCount, 0).loadKeys()
		s.adoptLoadedFilter()
	}
	return err
}

// releaseFilter leaves a filter that excludes no key, and is not charged.
func (f *keyFilter) releaseFilter(store *Store) {
	if f.loader != nil {
		f.loader.isCanceled.Store(true)
	}
	store.filterBytes.Add(-int64(f.chargedBytes))
	*f = keyFilter{}
}

// replaceFullFilter loads one replacement of a node at a time, since a filter and its replacement are both in memory.
func (s *State) replaceFullFilter() {
	if !s.store.isReplacingFilter.CompareAndSwap(false, true) {
		return
	}
	s.store.commitLoop.Post(func() {
		if s.store.Err() == nil {
			_ = s.store.recordFault(s.store.updateKeyCount(0))
		}
	})
	keyCount, err := s.store.engine.EstimateKeyCount(s.prefix[:], s.prefix.getEnd())
	keyCount = max(keyCount, s.filter.loadedKeyCount)
	if s.store.recordFault(err) != nil || !s.filter.isReplacementSparser(s.store, keyCount) {
		s.filter.maxKeyCount = s.filter.keyCount + s.filter.keyCount/4 + 1
		s.store.isReplacingFilter.Store(false)
		return
	}
	stepReplaceFullFilter.Record()
	loader := s.beginFilterLoad(keyCount, filterLoadPause)
	loader.isReplacement = true
	s.store.commitLoop.PostAfter(loader.pause, loader.continueLoad)
}

func (s *State) beginFilterLoad(keyCount int, pause time.Duration) *filterLoader {
	s.filter.loader = &filterLoader{store: s.store, filter: s.filter.allocateFilter(s.store, keyCount, len(s.store.listGroups())), pause: pause, remaining: []engineRange{
		{s.prefix.encodeKey(nil, nil), s.prefix.encodeKey(nil, []byte{kv.LedgerPrefix})},
		{s.prefix.encodeKey(nil, []byte{kv.LedgerPrefix + 1}), s.prefix.encodeKey(nil, keySpaceEnd)},
	}}
	return s.filter.loader
}

func (l *filterLoader) continueLoad() {
	isEnded := l.isCanceled.Load() || l.store.Err() != nil || l.store.recordFault(l.loadKeys()) != nil
	if l.isReplacement && (isEnded || l.isComplete.Load()) {
		l.store.isReplacingFilter.Store(false)
	}
}

// loadKeys reads the next FilterLoadRows keys, and schedules the next step.
func (l *filterLoader) loadKeys() error {
	l.hashes = l.hashes[:0]
	for isStepFull := false; !isStepFull && len(l.remaining) > 0; {
		next := &l.remaining[0]
		err := l.store.engine.Scan(next.start, next.end, func(key, _ []byte) bool {
			if isStepFull = len(l.hashes) == l.store.limits.FilterLoadRows; isStepFull {
				next.start = bytes.Clone(key)
			} else {
				l.hashes = append(l.hashes, rowtable.HashKey(key[statePrefixBytes:]))
			}
			return !isStepFull
		})
		if err != nil {
			return err
		}
		if !isStepFull {
			l.remaining = l.remaining[1:]
		}
	}
	l.filter.addHashesAtomically(l.hashes)
	l.keyCount += len(l.hashes)
	if len(l.remaining) == 0 {
		l.isComplete.Store(true)
		return nil
	}
	stepLoadFilterInBackground.Record()
	l.store.commitLoop.PostAfter(l.pause, l.continueLoad)
	return nil
}

func (s *State) adoptLoadedFilter() {
	if loader := s.filter.loader; loader != nil && loader.isComplete.Load() {
		s.filter.setCurrent(loader.filter, loader.keyCount+loader.evictedKeyCount)
	}
}

func (f *keyFilter) setCurrent(filter bloomFilter, keyCount int) {
	f.current, f.loader, f.keyCount, f.loadedKeyCount = filter, nil, keyCount, keyCount
	// A filter that is too small from the start is not replaced at once, which would repeat for ever.
	f.maxKeyCount = max(len(filter)*keysPerFilterBlock, keyCount+keyCount/4)
}
