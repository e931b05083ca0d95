package jobs

// No backlog shows the work that a paused job omits, so the owner's status counts those jobs. Records are kept for good,
// so a status cannot scan them.

import (
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
)

// CountPausedJobs returns 0 except on the owner. Check Err afterwards.
func (o *Owner) CountPausedJobs() uint64 {
	if o.base.Partition != placement.JobOwnerPartition {
		return 0
	}
	return o.readState().PausedJobCount
}

// countAsPaused returns 1 if record, which may be nil, is part of the count.
func countAsPaused(record *corepb.JobRecord) int64 {
	if record.GetStatus().GetIsPaused() && !isFinal(record) {
		return 1
	}
	return 0
}

// updatePausedCount precedes each write of record.
func (o *Owner) updatePausedCount(record *corepb.JobRecord) {
	if version.PausedJobsAreCounted.AppliesAt(o.base.Metadata.Version) {
		o.addToPausedCount(countAsPaused(record) - countAsPaused(o.readRecord(record.Status.Key)))
	}
}

func (o *Owner) addToPausedCount(difference int64) {
	if difference != 0 {
		ownerState := o.readState()
		ownerState.PausedJobCount += uint64(difference)
		o.storeState(ownerState)
	}
}

// RecordUpgrade counts the jobs that were paused before version.PausedJobsAreCounted.
func (o *Owner) RecordUpgrade() {
	prefix, pausedCount := makeRecordKey(""), int64(0)
	o.base.Store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		record := &corepb.JobRecord{}
		o.base.Store.DecodeRecord(key, value, record)
		pausedCount += countAsPaused(record)
		return true
	})
	o.addToPausedCount(pausedCount)
}
