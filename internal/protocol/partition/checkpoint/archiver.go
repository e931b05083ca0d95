package checkpoint

import (
	"cmp"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	// archiveRetryDelay follows a failed write.
	archiveRetryDelay   = time.Second
	archiveWriteTimeout = time.Minute
	// StallTimeout is the least time for which the writes of a segment may fail or hang before another replica should lead.
	StallTimeout = 5 * time.Second
	// probeDuration bounds how long a deposed leader repeats a write only to learn whether it can lead again.
	probeDuration = 10 * time.Minute
)

var (
	stepArchiveSegment       = probe.NewStep("partition.archive_segment")
	stepArchiveWithoutLeader = probe.NewStep("partition.archive_without_leader")
	stepReadSegmentAgain     = probe.NewStep("partition.read_segment_again")
	stepArchiveFailure       = probe.NewStep("partition.archive_write_failure")
)

// ArchiverConfig holds the dependencies of an Archiver.
type ArchiverConfig struct {
	// Archive may be nil; nothing is then archived.
	Archive  *Archive
	Frontier *Frontier
	Cluster  *config.Cluster
	Loop     loop.Loop
	// CheckRead reports whether what a Machine has returned with readErr may be used.
	CheckRead func(readErr error) bool
	// Advance calls the Advance method that suits the replica's role.
	Advance func()
	// Propose queues item for the log. It is nil unless the replica leads.
	Propose func(item *corepb.Item)
	Logger  *slog.Logger
}

// Archiver writes a replica's released entries of one epoch to the archive, one segment at a time, and publishes
// how far that reaches. A leader also marks each segment in the log. Segments of several replicas may overlap, and agree.
type Archiver struct {
	config ArchiverConfig
	// released is the last entry that is known to be released, and progress belongs to it.
	released session.Position
	progress core.ArchiveProgress
	// segment identifies the one that has been chosen and not yet written, or is nil. reservation may have its content.
	segment     *segmentBounds
	reservation segmentReservation
	// isAttempted is true from the first try to write segment, even if that only waits for memory.
	isAttempted, isWriting, isFailing bool
	// written is the mark of the last segment that this Archiver has written, or nil.
	written        *corepb.ArchiveMark
	publishedIndex uint64
	// The entries up to urgentIndex do not wait for schedule.
	urgentIndex uint64
	schedule    segmentSchedule
	// Monotonic times. firstWriteTime is that of the first attempt to write segment.
	firstWriteTime, retryTime, probeEndTime time.Duration
}

// segmentBounds identifies a segment whose content may have been dropped to free memory.
type segmentBounds struct {
	mark                                         *corepb.ArchiveMark
	epoch, firstLeafIndex, firstUnconfirmedEpoch uint64
}

// NewArchiver returns an Archiver that knows no released entry.
func NewArchiver(configuration ArchiverConfig) *Archiver {
	return &Archiver{config: configuration, schedule: segmentSchedule{frontier: configuration.Frontier}}
}

// EndTerm follows the end of leadership.
func (a *Archiver) EndTerm() {
	a.config.Propose, a.probeEndTime = nil, a.config.Loop.GetElapsed()+probeDuration
	if !a.isAttempted {
		a.dropSegment() // Its last entries may never commit.
	}
}

// RecordRelease takes a released entry.
func (a *Archiver) RecordRelease(position session.Position, progress core.ArchiveProgress) {
	a.released, a.progress = position, progress
	a.publishReleased()
}

// GetReleasedIndex returns the index of the last RecordRelease, or 0.
func (a *Archiver) GetReleasedIndex() uint64 { return a.released.Index }

// GetPublishedIndex returns the last index that this Archiver has published, or 0.
func (a *Archiver) GetPublishedIndex() uint64 { return a.publishedIndex }

// RequestSegment makes a leader archive the entries up to index without delay.
func (a *Archiver) RequestSegment(index uint64) { a.urgentIndex = max(a.urgentIndex, index) }

// GetWriteDuration returns how long the writes of the current segment have hung or failed, or 0.
func (a *Archiver) GetWriteDuration() time.Duration {
	if !a.isAttempted {
		return 0
	}
	return a.config.Loop.GetElapsed() - a.firstWriteTime
}

func (a *Archiver) publishReleased() {
	position := a.released
	// Peers can name an entry after RequiredIndex. It has no output, and an idle partition never archives it.
	if index := max(a.progress.ArchivedIndex, a.written.GetLastIndex()); index < a.progress.RequiredIndex {
		position.Index = index
	}
	a.publishPosition(position, a.progress)
}

// PublishMarked publishes what the log has marked as archived up to a committed entry.
func (a *Archiver) PublishMarked(committed *core.Summary) {
	position := committed.Position
	position.Index = committed.Archive.ArchivedIndex
	a.publishPosition(position, committed.Archive)
}

func (a *Archiver) publishPosition(position session.Position, progress core.ArchiveProgress) {
	firstIndex := progress.FirstPublishableIndex
	if a.config.Archive != nil && firstIndex != 0 && position.Index >= firstIndex && position.Index > a.publishedIndex {
		a.publishedIndex = position.Index
		a.config.Frontier.PublishPositions(position)
	}
}

// AdvanceAsLeader takes the next step that is due. machine is at the last executed entry.
func (a *Archiver) AdvanceAsLeader(machine *core.Machine) {
	state, now := machine.GetLedger().GetArchiveState(), a.config.Loop.GetElapsed()
	if a.config.Archive == nil || !state.HasBacklog() || state.ArchivedIndex < a.written.GetLastIndex() {
		return
	}
	// Every partition's effects wait for an epoch's first position, and others may have waited for a new leader already.
	mayDefer := a.written != nil && a.publishedIndex != 0
	isDue := state.BacklogBytes >= min(SegmentBytes, a.config.Archive.MaxBacklogBytes/2) ||
		a.urgentIndex > max(state.ArchivedIndex, a.publishedIndex) ||
		a.schedule.isDue(now, max(a.released.Index, state.ArchivedIndex)-state.ArchivedIndex, mayDefer)
	if a.segment == nil && isDue {
		segment, err := machine.GetLedger().ReadSegment()
		a.adoptSegment(machine, segment, err)
	}
	a.startWrite(machine)
}

// AdvanceWithoutLeader archives the released entries that no replica has published. machine must have applied them.
func (a *Archiver) AdvanceWithoutLeader(machine *core.Machine) {
	archivedIndex := max(machine.GetLedger().GetArchiveState().ArchivedIndex, a.written.GetLastIndex())
	if a.config.Archive != nil && a.segment == nil && a.progress.FirstPublishableIndex != 0 &&
		archivedIndex < a.progress.RequiredIndex && !a.config.Frontier.CoversPosition(a.released) {
		stepArchiveWithoutLeader.Record()
		segment, err := machine.GetLedger().ReadSegmentAfter(a.written, a.released.Index)
		a.adoptSegment(machine, segment, err)
	}
	a.progress.ArchivedIndex = archivedIndex // A mark is proposed only after its write, so it holds even if it never commits.
	a.publishReleased()
	if a.progress.HasOutputCommit {
		a.startWrite(machine)
	}
}

// AdvanceAsFollower only repeats a failed write, so that a stall ends when the fault does.
func (a *Archiver) AdvanceAsFollower(machine *core.Machine) {
	if a.progress.HasOutputCommit && a.config.Loop.GetElapsed() < a.probeEndTime {
		a.startWrite(machine)
	} else if !a.isWriting {
		a.dropSegment()
	}
}

func (a *Archiver) dropSegment() {
	if a.segment != nil {
		a.config.Archive.memory.cancelReservation(&a.reservation)
	}
	a.segment, a.isAttempted, a.isFailing = nil, false, false
}

func (a *Archiver) adoptSegment(machine *core.Machine, segment *auditlog.Segment, readErr error) {
	if !a.config.CheckRead(cmp.Or(machine.Err(), readErr)) {
		return
	}
	segment.Mark.LocalLeafCount = a.config.Archive.LocalLeafCount
	segment.FirstUnconfirmedEpoch = machine.GetChannels().FindFirstUnconfirmedEpoch()
	a.segment = &segmentBounds{
		epoch: segment.Epochs[len(segment.Epochs)-1].Id, mark: segment.Mark,
		firstLeafIndex: segment.FirstLeafIndex, firstUnconfirmedEpoch: segment.FirstUnconfirmedEpoch,
	}
	a.config.Archive.memory.keepSegment(&a.reservation, segment, a.config.Loop.GetElapsed())
	a.schedule.recordSegment(a.config.Loop.GetElapsed())
}

func (a *Archiver) startWrite(machine *core.Machine) {
	archive, now := a.config.Archive, a.config.Loop.GetElapsed()
	// A leader's segment may end with entries that are uncommitted, or on which it has diverged.
	if a.segment == nil || a.isWriting || now < a.retryTime || a.released.Index < a.segment.mark.LastIndex {
		return
	}
	if !a.isAttempted {
		a.isAttempted, a.firstWriteTime = true, now
	}
	segment, reservedBytes := archive.memory.reserveWrite(&a.reservation, now, func() { a.config.Loop.Post(a.config.Advance) })
	if reservedBytes == 0 {
		return
	}
	if segment == nil || archive.ReadsSegmentsAgain {
		stepReadSegmentAgain.Record()
		if segment = a.readSegmentAgain(machine); segment == nil { // Another replica has archived it.
			archive.memory.endWrite(reservedBytes)
			a.dropSegment()
			return
		}
	}
	a.isWriting = true
	applyLoop := a.config.Loop
	archive.writeSegment(segment, reservedBytes, a.config.Cluster, func(err error) {
		if err != nil {
			archive.memory.keepSegment(&a.reservation, segment, applyLoop.GetElapsed())
		}
		applyLoop.Post(func() { a.finishWrite(err) })
	})
}

// readSegmentAgain returns nil unless machine still has exactly the current segment.
func (a *Archiver) readSegmentAgain(machine *core.Machine) *auditlog.Segment {
	mark, ledger := a.segment.mark, machine.GetLedger()
	if ledger.GetArchiveState().ArchivedIndex > mark.AfterIndex {
		return nil
	}
	segment, err := ledger.ReadSegmentAfter(&corepb.ArchiveMark{LastIndex: mark.AfterIndex, TreeSize: a.segment.firstLeafIndex}, mark.LastIndex)
	if !a.config.CheckRead(machine.Err()) || err != nil {
		return nil
	}
	segment.Mark.LocalLeafCount, segment.FirstUnconfirmedEpoch = mark.LocalLeafCount, a.segment.firstUnconfirmedEpoch
	if !proto.Equal(segment.Mark, mark) || segment.Epochs[len(segment.Epochs)-1].Id != a.segment.epoch {
		return nil
	}
	return segment
}

func (a *Archiver) finishWrite(err error) {
	wasFailing := a.isFailing
	if a.isWriting, a.isFailing = false, err != nil; a.isFailing {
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
	a.written = a.segment.mark
	a.dropSegment()
	a.publishReleased()
	if a.config.Propose != nil {
		a.config.Propose(&corepb.Item{Operation: &corepb.Item_ArchiveMark{ArchiveMark: a.written}})
	}
}
