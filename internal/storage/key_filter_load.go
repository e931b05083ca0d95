package storage

import (
	"bytes"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/probe"
)

var stepLoadFilterInBackground = probe.NewStep("storage.load_filter_in_background")

// filterLoader reads the keys that a state had when the Store was opened, so that
// opening need not. The state's own filter takes the keys that are written meanwhile.
type filterLoader struct {
	store        *Store
	nextKey, end []byte
	filter       keyFilter
	// isSettled is set by the loader when it has finished, or by the state when it drops its
	// filter. The side that finds it already set owns filter.
	isSettled atomic.Bool
}

// loadFilter reads a small state at once, and the rest of a large one on the loop that writes state.
func (s *State) loadFilter() error {
	loader := &filterLoader{store: s.store, nextKey: s.prefix.encodeKey(nil, nil), end: s.prefix.getEnd(), filter: keyFilter{budget: s.filter.budget}}
	s.filter.loader = loader
	if err := loader.loadKeys(); err != nil {
		return err
	}
	s.filter.adoptLoadedKeys()
	return nil
}

func (l *filterLoader) loadKeys() error {
	rowCount, isComplete := 0, true
	err := l.store.engine.Scan(l.nextKey, l.end, func(key, _ []byte) bool {
		if rowCount++; rowCount > l.store.limits.FilterLoadRows {
			l.nextKey, isComplete = bytes.Clone(key), false
			return false
		}
		l.filter.addKey(key[statePrefixBytes:])
		return true
	})
	switch {
	case err != nil:
	case !isComplete && !l.isSettled.Load():
		stepLoadFilterInBackground.Record()
		l.store.commitLoop.Post(func() { _ = l.store.recordFault(l.loadKeys()) })
	case l.isSettled.Swap(true):
		l.filter.releaseLayers()
	}
	return err
}

// adoptLoadedKeys completes the filter if its loader has finished.
func (f *keyFilter) adoptLoadedKeys() {
	if f.loader == nil || !f.loader.isSettled.Load() {
		return
	}
	// The loaded layers are the larger ones, so they come last and take the new keys.
	if loaded := &f.loader.filter; len(loaded.layers) > 0 {
		f.layers, f.freeCount = append(f.layers, loaded.layers...), loaded.freeCount
	}
	f.loader = nil
}
