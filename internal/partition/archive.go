package partition

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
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
	// maxArchiveReadCount bounds a replica's requests that wait for the archive.
	maxArchiveReadCount = 64
)

var (
	stepArchiveSegment = probe.NewStep("partition.archive_segment")
	stepArchiveFailure = probe.NewStep("partition.archive_write_failure")
	stepReadArchive    = probe.NewStep("partition.read_archive")
)

// ArchiveClient is the blocking interface of ledger.Archive.
type ArchiveClient interface {
	WriteSegment(ctx context.Context, segment *core.Segment, cluster *config.Cluster) error
	FetchTree(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error
}

// Archive is where a node's partitions keep their ledgers.
type Archive struct {
	Client ArchiveClient
	// RunTask returns at once, and runs task outside all loops with a context that ends after timeout.
	RunTask func(timeout time.Duration, task func(context.Context))
	// See config.Archive for these.
	LocalLeafCount, MaxBacklogBytes uint64
}

// archiveGauges may be read from any goroutine.
type archiveGauges struct {
	backlogBytes          atomic.Uint64
	backlogSinceUnixNanos atomic.Int64
}

// GetArchiveBacklog returns the size of the ledger that is not archived, and the
// time of its oldest entry, which is 0 if nothing waits. It is safe for concurrent use.
func (p *Partition) GetArchiveBacklog() (byteCount uint64, sinceUnixNanos int64) {
	return p.archiveGauges.backlogBytes.Load(), p.archiveGauges.backlogSinceUnixNanos.Load()
}

// updateArchive follows each entry, and runs periodically.
func (p *Partition) updateArchive() {
	if p.machine == nil {
		return
	}
	state, sinceUnixNanos := p.machine.GetArchiveState(), int64(0)
	if state.HasBacklog() {
		sinceUnixNanos = state.BacklogSinceUnixNanos
	}
	p.archiveGauges.backlogBytes.Store(state.BacklogBytes)
	p.archiveGauges.backlogSinceUnixNanos.Store(sinceUnixNanos)
	if p.leader != nil {
		p.leader.advanceArchiver()
	}
}

func (p *Partition) isArchiveBacklogFull() bool {
	state := p.machine.GetArchiveState()
	return p.config.Archive != nil && state.HasBacklog() && state.BacklogBytes >= p.config.Archive.MaxBacklogBytes
}

// archiver is a leader's progress with one segment at a time: read, confirmed by a majority, written, marked in the log.
type archiver struct {
	// segment has been read and not yet written, or is nil.
	segment   *core.Segment
	isWriting bool
	isFailing bool
	// markedIndex is the LastIndex of the last mark proposed.
	markedIndex uint64
	// Monotonic times.
	lastReadTime, retryTime time.Duration
}

func (l *leader) advanceArchiver() {
	a, state, now := &l.archiver, l.machine.GetArchiveState(), l.loop.GetElapsed()
	if l.config.Archive == nil || a.isWriting || !state.HasBacklog() || state.ArchivedIndex < a.markedIndex || now < a.retryTime {
		return
	}
	if a.segment == nil {
		if state.BacklogBytes < min(segmentBytes, l.config.Archive.MaxBacklogBytes/2) && now-a.lastReadTime < segmentInterval {
			return
		}
		segment, err := l.machine.ReadSegment()
		if !l.checkRead(err) {
			return
		}
		segment.Mark.LocalLeafCount = l.config.Archive.LocalLeafCount
		a.segment, a.lastReadTime = segment, now
	}
	// The segment may end with entries that are uncommitted, or on which this leader has diverged.
	if segment := a.segment; l.released.Position.Index >= segment.Mark.LastIndex {
		a.isWriting = true
		l.config.Archive.RunTask(archiveWriteTimeout, func(ctx context.Context) {
			err := l.config.Archive.Client.WriteSegment(ctx, segment, l.config.Cluster)
			l.loop.Post(func() { l.finishArchiveWrite(err) })
		})
	}
}

func (l *leader) finishArchiveWrite(err error) {
	a := &l.archiver
	if a.isWriting = false; l.isStopped() {
		return
	}
	wasFailing := a.isFailing
	if a.isFailing = err != nil; a.isFailing {
		stepArchiveFailure.Record()
		if a.retryTime = l.loop.GetElapsed() + archiveRetryDelay; !wasFailing {
			l.config.Logger.Error("cannot write to the archive; the ledger stays on local disk", "partition", l.config.ID, "error", err)
		}
		return
	}
	if wasFailing {
		l.config.Logger.Info("writing to the archive again", "partition", l.config.ID)
	}
	stepArchiveSegment.Record()
	l.addDeferrableItem(&corepb.Item{Operation: &corepb.Item_ArchiveMark{ArchiveMark: a.segment.Mark}})
	a.segment, a.markedIndex = nil, a.segment.Mark.LastIndex
}

// answerFromTree answers r with the response of read, which it repeats until
// the tree has every archived leaf and node that read needs. A nil response asks for another step.
func (p *Partition) answerFromTree(r *request, archived *audit.Archived, read func() (*wire.Response, error)) {
	var response *wire.Response
	var err error
	machine, archive := p.machine, p.config.Archive
	switch isComplete := machine.GetTree().ReadWithArchived(archived, func() { response, err = read() }); {
	case isComplete && response == nil && err == nil:
		p.loop.Post(func() {
			if p.machine == machine && !r.IsAnswered() {
				p.answerFromTree(r, audit.NewArchived(), read)
			}
		})
		return
	case isComplete:
		if isValid := p.checkRead(err); isValid && r.readsCommittedLeaves {
			p.answer(r, response)
		} else if isValid {
			p.holdAnswer(r, response)
		}
		return
	case archive == nil:
		p.refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, and node %s has none configured", p.config.NodeID)
		return
	case p.archiveReadCount == maxArchiveReadCount:
		p.refuse(r, wire.Code_CODE_OVERLOADED, "partition %d has %d reads of the archive in flight", p.config.ID, maxArchiveReadCount)
		return
	}
	stepReadArchive.Record()
	p.archiveReadCount++
	epochs := machine.ListEpochs()
	archive.RunTask(requestTimeout, func(ctx context.Context) {
		err := archive.Client.FetchTree(ctx, p.config.ID, epochs, archived)
		p.loop.Post(func() {
			switch p.archiveReadCount--; {
			case err != nil:
				p.config.Logger.Error("cannot read the archive", "partition", p.config.ID, "error", err)
				p.refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, which cannot be read; see the log of node %s", p.config.NodeID)
			case p.machine == machine && !r.IsAnswered():
				p.answerFromTree(r, archived, read)
			}
		})
	})
}
