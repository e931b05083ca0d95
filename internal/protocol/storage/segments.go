package storage

// This file connects a State to the segment.Store of its append-only keys.

import (
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// segmentRows is the unrouted part of a State as segment.Rows.
type segmentRows struct{ state *State }

func (r segmentRows) Get(key []byte, isCommitted bool) []byte {
	return r.state.readRow(key, isCommitted)
}

func (r segmentRows) Scan(start, end []byte, isCommitted bool, visit visitFunc) error {
	return r.state.scanRows(start, end, isCommitted, visit)
}

func (r segmentRows) Set(key, value []byte) { r.state.rows.Set(key, value) }

func (r segmentRows) DeleteRange(start, end []byte) { r.state.rows.DeleteRange(start, end) }

// SetCommitted leaves the uncommitted entries undone. FinishEntry or the checkpoint redoes them.
func (r segmentRows) SetCommitted(key, value []byte) {
	r.state.rows.UndoEntries()
	r.Set(key, value)
}

func (r segmentRows) DeleteCommittedRange(start, end []byte) {
	r.state.rows.UndoEntries()
	r.DeleteRange(start, end)
}

func (r segmentRows) FindLastKey(start, end []byte) ([]byte, error) {
	prefix := r.state.prefix
	engineKey, err := r.state.store.engine.FindLastKey(prefix.encodeKey(nil, start), prefix.encodeKey(nil, end))
	if engineKey == nil {
		return nil, err
	}
	return engineKey[statePrefixBytes:], err
}

func (s *Store) createSegmentDirectory() {
	s.segments = segment.NewDirectory(segment.Config{
		Disk: s.options.Disk, Limits: s.limits.Segments, OnFault: s.reportFault,
		PostTask: func(task func()) {
			s.commitLoop.Post(func() {
				if s.Err() == nil {
					task()
				}
			})
		},
	})
}

func (s *Store) startSegmentVerification() {
	loop.PostEvery(s.readLoop, s.limits.VerifyInterval, s.segments.VerifyNextRun)
}
