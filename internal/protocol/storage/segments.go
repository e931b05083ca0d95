package storage

// This file connects a State to the segment.Store of its append-only keys.

import (
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

const verifiedBytesPerInterval = 1 << 20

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

// verifySegments finds damage before the node votes, as far as that keeps the time of a start bounded. It continues in the background.
func (s *Store) verifySegments() error {
	hasEndedPass := s.segments.VerifyRuns(s.limits.OpenVerifiedBytes)
	// The rest of the first pass is faster, since the damage may be as old as the outage.
	const firstPassSpeedup = 32
	loop.PostEvery(s.flushLoop, s.limits.VerifyInterval, func() {
		maxBytes := verifiedBytesPerInterval
		if !hasEndedPass {
			maxBytes *= firstPassSpeedup
		}
		hasEndedPass = s.segments.VerifyRuns(maxBytes) || hasEndedPass
	})
	return s.Err()
}
