package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

var errReadOnly = errors.New("the state of a sealed partition is read-only")

// workerStore is a kv.Store that reads a sealed partition from its worker. The checks of a cut read a few rows of each
// partition through a core.Machine, so they are the same code wherever the rows are.
type workerStore struct {
	ctx     context.Context
	replica *restoredReplica
	err     error
}

func (s *workerStore) readRows(start, end []byte) (response *backuppb.WorkerResponse) {
	if s.err == nil {
		step := &backuppb.ReadStep{Start: start, End: end}
		response, s.err = s.replica.runStep(s.ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Read{Read: step}})
	}
	return response
}

func (s *workerStore) Get(key []byte) []byte {
	if values := s.readRows(key, nil).GetValues(); len(values) > 0 {
		return values[0]
	}
	return nil
}

func (s *workerStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	for hasMore := len(end) > 0; hasMore; {
		response := s.readRows(start, end)
		for index, key := range response.GetKeys() {
			if start = slices.Concat(key, []byte{0}); !visit(key, response.Values[index]) {
				return
			}
		}
		hasMore = response.GetHasMore()
	}
}

func (s *workerStore) PrefetchKeys([][]byte) {}

func (s *workerStore) Set(_, _ []byte) { s.err = errors.Join(s.err, errReadOnly) }

func (s *workerStore) Delete(key []byte) { s.Set(key, nil) }

func (s *workerStore) DeleteRange(start, _ []byte) { s.Set(start, nil) }

func (s *workerStore) Err() error { return s.err }
