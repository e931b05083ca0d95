package jobs

// A table is read ahead of its visits. A scan in each step would seek in the engine each time, and would make the store keep all
// changed rows in order, also the clients'. The keys are stored, because a replica that read them again could find other ones.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core/corepb"
)

func (r *Run) makeBatchKey() []byte { return makeRunKey(batchKind, r.progress.Directive.Serial, nil) }

// replaceBatch keeps batch, which may be nil, for the next step of a table.
func (r *Run) replaceBatch(batch *candidateBatch) {
	if batch == r.batch || r.hasIndex() {
		return
	}
	if r.batch = batch; batch == nil {
		r.base.Store.Delete(r.makeBatchKey())
		return
	}
	stored := &corepb.JobBatch{RowKeys: make([][]byte, len(batch.candidates)), NextCursor: batch.next}
	for index, remaining := range batch.candidates {
		stored.RowKeys[index] = remaining.rowKey
	}
	r.base.Store.WriteRecord(r.makeBatchKey(), stored)
}

func (r *Run) loadBatch() {
	stored := &corepb.JobBatch{}
	if !r.base.Store.ReadRecord(r.makeBatchKey(), stored) {
		return
	}
	r.batch = &candidateBatch{next: stored.NextCursor}
	for _, rowKey := range stored.RowKeys {
		if bytes.Compare(rowKey, r.progress.Cursor) >= 0 {
			r.batch.candidates = append(r.batch.candidates, candidate{rowKey, rowKey})
		}
	}
}
