package checkpoint

import (
	"context"
	"log/slog"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// A segment is written once the backlog has segmentBytes, and otherwise every
	// segmentInterval. The first is well below storage's DirtyBytes, so that most
	// entries of a busy partition are deleted before they would be written to its engine.
	segmentBytes    = 1 << 20
	segmentInterval = 2 * time.Second
	// archiveRetryDelay follows a failed write.
	archiveRetryDelay   = time.Second
	archiveWriteTimeout = time.Minute
)

var (
	stepArchiveSegment = probe.NewStep("partition.archive_segment")
	stepArchiveFailure = probe.NewStep("partition.archive_write_failure")
)

// ArchiverConfig holds the dependencies of an Archiver.
type ArchiverConfig struct {
	// Archive may be nil; nothing is then archived.
	Archive *Archive
	Cluster *config.Cluster
	Loop    loop.Loop
	Machine *core.Machine
	// CheckRead reports whether what Machine has returned with readErr may be used.
	CheckRead func(readErr error) bool
	// Propose queues item for the log.
	Propose func(item *corepb.Item)
	Logger  *slog.Logger
}

// Archiver is a leader's progress with one segment at a time: read, confirmed by a majority, written, marked in the log.
type Archiver struct {
	config    ArchiverConfig
	isStopped bool
	// segment has been read and not yet written, or is nil.
	segment   *core.Segment
	isWriting bool
	isFailing bool
	// markedIndex is the LastIndex of the last mark proposed.
	markedIndex uint64
	// Monotonic times.
	lastReadTime, retryTime time.Duration
}

// NewArchiver returns the Archiver of one term.
func NewArchiver(configuration ArchiverConfig) *Archiver { return &Archiver{config: configuration} }

// Stop ends the term.
func (a *Archiver) Stop() { a.isStopped = true }

// Advance takes the next step that is due. It writes only entries up to releasedIndex.
func (a *Archiver) Advance(releasedIndex uint64) {
	state, now := a.config.Machine.GetLedger().GetArchiveState(), a.config.Loop.GetElapsed()
	if a.config.Archive == nil || a.isWriting || !state.HasBacklog() || state.ArchivedIndex < a.markedIndex || now < a.retryTime {
		return
	}
	if a.segment == nil {
		if state.BacklogBytes < min(segmentBytes, a.config.Archive.MaxBacklogBytes/2) && now-a.lastReadTime < segmentInterval {
			return
		}
		segment, err := a.config.Machine.GetLedger().ReadSegment()
		if !a.config.CheckRead(err) {
			return
		}
		segment.Mark.LocalLeafCount = a.config.Archive.LocalLeafCount
		segment.FirstUnconfirmedEpoch = a.config.Machine.GetChannels().FindFirstUnconfirmedEpoch()
		a.segment, a.lastReadTime = segment, now
	}
	// The segment may end with entries that are uncommitted, or on which this leader has diverged.
	if segment := a.segment; releasedIndex >= segment.Mark.LastIndex {
		a.isWriting = true
		a.config.Archive.RunTask(archiveWriteTimeout, func(ctx context.Context) {
			err := a.config.Archive.Client.WriteSegment(ctx, segment, a.config.Cluster)
			a.config.Loop.Post(func() { a.finishWrite(err) })
		})
	}
}

func (a *Archiver) finishWrite(err error) {
	if a.isWriting = false; a.isStopped {
		return
	}
	wasFailing := a.isFailing
	if a.isFailing = err != nil; a.isFailing {
		stepArchiveFailure.Record()
		if a.retryTime = a.config.Loop.GetElapsed() + archiveRetryDelay; !wasFailing {
			a.config.Logger.Error("cannot write to the archive; the ledger stays on local disk", "error", err)
		}
		return
	}
	if wasFailing {
		a.config.Logger.Info("writing to the archive again")
	}
	stepArchiveSegment.Record()
	a.config.Propose(&corepb.Item{Operation: &corepb.Item_ArchiveMark{ArchiveMark: a.segment.Mark}})
	a.segment, a.markedIndex = nil, a.segment.Mark.LastIndex
}
