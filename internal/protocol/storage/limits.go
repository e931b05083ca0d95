package storage

import (
	"cmp"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// Limits holds the sizes and intervals of a Store. A zero field takes its default.
type Limits struct {
	// Log segments grow from MinSegmentBytes to MaxSegmentBytes.
	MinSegmentBytes, MaxSegmentBytes int
	// LogBytes is the size of the node's log above which it is compacted.
	LogBytes int
	// RelocationStepBytes is how much of a log that cannot be compacted, or that is retained, is copied for each sync.
	RelocationStepBytes int
	// RetainedFileBytes is the size at which a file of a retained log ends.
	RetainedFileBytes int
	// EntryCacheBytes is the length of the log's tail that stays in memory.
	EntryCacheBytes int
	// A group's dirty keys are written when they reach DirtyBytes, and every DirtyInterval.
	// NodeDirtyBytes bounds those of all groups together, and also those that are being written.
	DirtyBytes, NodeDirtyBytes int
	DirtyInterval              time.Duration
	// FlushInterval is the period at which written state is made durable.
	FlushInterval time.Duration
	// ReadCacheBytes is the node's budget for the rows in memory. New rows may exceed it until their checkpoint.
	ReadCacheBytes int
	// IndexBytes is that for the filters and indexes of the engine's tables. They may also use a part of ReadCacheBytes: see divideCaches.
	IndexBytes int
	// FilterBytes is the node's budget for the filters of its recent keys. They exceed it if idle groups become busy after others.
	FilterBytes int
	// MinParallelReadCount is how many uncached rows an entry must declare for the read loop to help with them.
	MinParallelReadCount int
	// Segments is for the append-only records. Open verifies OpenVerifiedBytes of their files, and about 1 MiB follows every VerifyInterval.
	OpenVerifiedBytes int
	Segments          segment.Limits
	VerifyInterval    time.Duration
	// A group's rows are read again VerifyPassInterval after its last pass, in steps of VerifyStepBytes.
	VerifyPassInterval time.Duration
	VerifyStepBytes    int
	// DeletedBytes is how much of its deleted ranges a checkpoint reads to keep the state hash.
	DeletedBytes int
	// HistoryBytes bounds a group's undo history, and its redo history unless half of its state is more.
	HistoryBytes, HistoryBlockBytes int
	// HistoryBufferBytes is how much of each history a checkpoint keeps in memory.
	HistoryBufferBytes int
	// InstallSaveInterval is the period at which the received part of a snapshot is made durable.
	InstallSaveInterval time.Duration
}

// GetSmallLimits returns limits under which a few hundred entries cause
// evictions, flushes, compaction and snapshots. It is meant for simulation.
func GetSmallLimits() Limits {
	return Limits{
		MinSegmentBytes: 2 << 10,
		MaxSegmentBytes: 8 << 10,
		LogBytes:        32 << 10,
		EntryCacheBytes: 4 << 10,
		DirtyBytes:      4 << 10,
		NodeDirtyBytes:  8 << 10,
		DirtyInterval:   200 * time.Millisecond,
		FlushInterval:   time.Second,
		ReadCacheBytes:  8 << 10,
		FilterBytes:     2 << 10,

		RelocationStepBytes:  8 << 10,
		RetainedFileBytes:    8 << 10,
		MinParallelReadCount: 2,
		Segments:             segment.GetSmallLimits(),
		VerifyPassInterval:   10 * time.Second,
		VerifyStepBytes:      512,
		DeletedBytes:         32 << 10,
		HistoryBlockBytes:    512,
		HistoryBufferBytes:   1 << 10,
		InstallSaveInterval:  time.Nanosecond,
	}
}

func (l Limits) applyDefaults() Limits {
	logBytes := cmp.Or(l.LogBytes, 512<<20)
	return Limits{
		MinSegmentBytes: cmp.Or(l.MinSegmentBytes, 512<<10),
		MaxSegmentBytes: cmp.Or(l.MaxSegmentBytes, min(max(logBytes/16, 512<<10), 32<<20)),
		LogBytes:        logBytes,
		EntryCacheBytes: cmp.Or(l.EntryCacheBytes, 32<<20),
		DirtyBytes:      cmp.Or(l.DirtyBytes, 64<<20),
		NodeDirtyBytes:  cmp.Or(l.NodeDirtyBytes, 160<<20),
		DirtyInterval:   cmp.Or(l.DirtyInterval, 10*time.Second),
		FlushInterval:   cmp.Or(l.FlushInterval, 5*time.Second),
		ReadCacheBytes:  cmp.Or(l.ReadCacheBytes, 768<<20),
		IndexBytes:      cmp.Or(l.IndexBytes, disk.DefaultIndexBytes),
		FilterBytes:     cmp.Or(l.FilterBytes, 64<<20),

		RelocationStepBytes:  cmp.Or(l.RelocationStepBytes, 4<<20),
		RetainedFileBytes:    cmp.Or(l.RetainedFileBytes, 32<<20),
		MinParallelReadCount: cmp.Or(l.MinParallelReadCount, 32),
		Segments:             l.Segments,
		OpenVerifiedBytes:    cmp.Or(l.OpenVerifiedBytes, 128<<20),
		VerifyInterval:       cmp.Or(l.VerifyInterval, time.Second),
		VerifyPassInterval:   cmp.Or(l.VerifyPassInterval, 6*time.Hour),
		VerifyStepBytes:      cmp.Or(l.VerifyStepBytes, 256<<10),
		DeletedBytes:         cmp.Or(l.DeletedBytes, 256<<20),
		HistoryBytes:         cmp.Or(l.HistoryBytes, 512<<20),
		HistoryBlockBytes:    cmp.Or(l.HistoryBlockBytes, 64<<10),
		HistoryBufferBytes:   cmp.Or(l.HistoryBufferBytes, 8<<20),
		InstallSaveInterval:  cmp.Or(l.InstallSaveInterval, 5*time.Second),
	}
}

// getRetainedEntryCount returns the number of entries at which a file of a retained log ends.
func (l Limits) getRetainedEntryCount() int { return l.RetainedFileBytes / 256 }

// MaxRecentScale bounds the factor of the caches that fill with any traffic, whether or not the state needs them.
const MaxRecentScale = 4

// ScaleCaches returns l with factor times its shared budget for rows and indexes, and up to MaxRecentScale times that for the key filters.
func (l Limits) ScaleCaches(factor int) Limits {
	unscaled := l.applyDefaults()
	const maxRowScale = 32 // One row table addresses 32 GiB.
	l.ReadCacheBytes = min(factor, maxRowScale) * unscaled.ReadCacheBytes
	l.IndexBytes = factor*(unscaled.ReadCacheBytes+unscaled.IndexBytes) - l.ReadCacheBytes
	l.FilterBytes = min(factor, MaxRecentScale) * unscaled.FilterBytes
	return l
}
