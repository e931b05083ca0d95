package storage

// A group that can neither compact nor advance, because it has no leader or has halted, would keep every later segment
// of the shared log. So its entries are copied to the end. From formatWithStagedEntries that takes steps, whatever their
// size: records with is_staged carry the copies, and change nothing until a BASE_RESET with adopts_staged follows.

import (
	"math"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// maxRelocationBytes bounds the log that one group copies in one record, before formatWithStagedEntries.
const maxRelocationBytes = 128 << 20

// All groups are asked at once. None copies while maxUnsyncedSteps times Limits.RelocationStepBytes of the log wait for the disk.
const maxUnsyncedSteps = 8

var (
	stepRelocateLog  = probe.NewStep("storage.relocate_log")
	stepStageEntries = probe.NewStep("storage.stage_entries")
)

// relocateEntries copies a log that cannot be compacted to the end of the write-ahead log, or a step of it. It
// waits until the excess is twice the copy, so that copying stays proportional to the space that it frees.
func (l *Log) relocateEntries(excessBytes uint64) (isRelocated bool) {
	remainingBytes, stepBytes := 0, uint64(l.store.limits.RelocationStepBytes)
	// Groups whose reads wait for the disk would otherwise all pass the next check.
	if l.store.isRelocating.Swap(true) {
		return false
	}
	defer l.store.isRelocating.Store(false)
	if l.store.wal.CountUnsyncedBytes() >= maxUnsyncedSteps*stepBytes {
		return false
	}
	for _, slot := range l.slots[len(l.staged):] {
		if remainingBytes += slot.size; len(l.staged) == 0 && uint64(remainingBytes) > excessBytes/2 {
			return false
		}
	}
	if l.store.format.Load() < formatWithStagedEntries {
		if stepBytes = math.MaxUint64; remainingBytes > maxRelocationBytes {
			return false
		}
	}
	if count := len(l.staged); count > 0 && l.staged[count-1].position >= l.store.wal.GetSyncedEnd() {
		return false // The copies must not outrun the disk.
	}
	entries, err := l.readEntries(l.base.Index+1+uint64(len(l.staged)), l.getLastIndex()+1, stepBytes)
	if err != nil {
		return false
	}
	if len(l.staged)+len(entries) < len(l.slots) {
		stepStageEntries.Record()
		l.writeRecord(&storagepb.LogRecord{IsStaged: true}, entries, 0)
		if l.loop != nil {
			l.completions = append(l.completions, completion{l.walEnd, func() { l.store.fileLoop.Post(l.store.trimLog) }})
		}
		return false
	}
	stepRelocateLog.Record()
	header := storagepb.LogRecord{Base: storagepb.LogRecord_BASE_RESET, AdoptsStaged: len(l.staged) > 0}
	l.slots, l.evictedCount, l.staged = l.staged, len(l.staged), nil
	l.writeRecord(&header, entries, 0)
	return true
}

// replayStagedEntry begins again at a copy that continues no earlier one: its relocation has replaced an abandoned one.
func (l *Log) replayStagedEntry(index uint64, slot entrySlot) {
	if index != l.stagedFirstIndex+uint64(len(l.staged)) {
		l.staged, l.stagedFirstIndex = nil, index
	}
	l.staged = append(l.staged, slot)
}
