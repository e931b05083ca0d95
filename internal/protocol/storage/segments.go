package storage

// This file connects a State to the segment.Store of its append-only keys.

import (
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// segmentClasses is a segment.Store as a classStore.
type segmentClasses struct{ *segment.Store }

func (c segmentClasses) BeginCheckpoint() classCheckpoint { return c.Store.BeginCheckpoint() }

func (c segmentClasses) NewSnapshot() classSnapshot { return c.Store.NewSnapshot() }

// segmentRows is the unrouted part of a State as segment.Rows.
type segmentRows struct{ state *State }

func (r segmentRows) Get(key []byte, isCommitted bool) []byte {
	return r.state.readRow(key, isCommitted)
}

func (r segmentRows) Scan(start, end []byte, isCommitted bool, visit visitFunc) error {
	return r.state.scanRows(start, end, isCommitted, visit)
}

func (r segmentRows) Set(key, value []byte) { r.state.writeRow(key, value) }

func (r segmentRows) DeleteRange(start, end []byte) { r.state.deleteRows(start, end) }

func (r segmentRows) SetCommitted(key, value []byte) {
	r.state.writeHashedRow(key, hashKey(key), value)
	r.state.isInEntry = false
}

func (r segmentRows) DeleteCommittedRange(start, end []byte) {
	r.state.deleteCommittedRows(start, end)
	r.state.isInEntry = false
}

func (r segmentRows) FindLastKey(start, end []byte) ([]byte, error) {
	prefix := r.state.prefix
	engineKey, err := r.state.store.engine.FindLastKey(prefix.encodeKey(nil, start), prefix.encodeKey(nil, end))
	if engineKey == nil {
		return nil, err
	}
	return engineKey[statePrefixBytes:], err
}

func (s *State) createSegments() {
	s.segments = s.store.segments.NewStore(segmentRows{s})
	s.classes.addStore(segmentClasses{s.segments}, segment.KeyClasses...)
}

// writeSegmentFiles reports an error as the Store's fault, after which no batch is committed.
func (s *State) writeSegmentFiles(checkpoints []classCheckpoint) (streams []*storagepb.SegmentStream) {
	for _, checkpoint := range checkpoints {
		if s.Err() == nil {
			written, err := checkpoint.WriteFiles()
			streams, _ = append(streams, written...), s.store.recordFault(err)
		}
	}
	return streams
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
