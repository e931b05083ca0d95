package checkpoint

// A busy leader has a follower compress and write its segments. The leader still chooses each one, and publishes and marks
// it, so the follower keeps no state. If no confirmation comes, the leader writes the segment itself, and every rule about
// a leader's writes applies from then on. A follower that archived on its own would need those rules a second time.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// delegationTimeout is what a follower's failure can add to the delay of effects, once in each delegationPause.
	delegationTimeout = 2 * time.Second
	delegationPause   = 30 * time.Second
)

var (
	stepArchiveAsFollower = probe.NewStep("partition.archive_as_follower")
	stepDelegationFailure = probe.NewStep("partition.archive_delegation_failure")
)

// delegation is the part of an Archiver that concerns its followers.
type delegation struct {
	// isSuitable is true if a follower should write the current segment.
	isSuitable bool
	// follower is writing that segment until deadline, or is 0.
	follower group.NodeID
	deadline time.Duration
	// Each failure selects the next follower, from resumeTime on.
	failureCount int
	resumeTime   time.Duration
}

// isSuitableForFollower is false for a small segment, which costs the leader little. It is
// also false while the backlog grows or a decision waits, since a follower begins a write later: up to an idle tick.
func (a *Archiver) isSuitableForFollower(segment *auditlog.Segment, backlogBytes uint64) bool {
	minBytes, byteCount := a.config.Archive.MinDelegatedBytes, segment.Mark.ByteCount
	return minBytes > 0 && byteCount >= minBytes && backlogBytes < 2*byteCount && a.urgentIndex <= segment.Mark.AfterIndex
}

// delegateWrite reports whether it has sent the current segment's request to a follower.
func (a *Archiver) delegateWrite(now time.Duration) bool {
	d := &a.delegation
	isSuitable := d.isSuitable
	// The rule is that of output commit, which also needs every node to run this release.
	if d.isSuitable = false; !isSuitable || !a.progress.HasOutputCommit || now < d.resumeTime {
		return false
	}
	followers := a.config.ListFollowers()
	if len(followers) == 0 {
		return false
	}
	follower := followers[(int(a.partition)+d.failureCount)%len(followers)]
	d.follower, d.deadline = follower, now+delegationTimeout
	a.config.Archive.memory.cancelReservation(&a.reservation)
	if !a.config.Send(follower, &corepb.PeerMessage{SegmentRequest: a.segment}) {
		a.abandonDelegation()
	}
	return d.follower != 0
}

func (a *Archiver) abandonDelegation() {
	stepDelegationFailure.Record()
	d := &a.delegation
	d.follower, d.failureCount, d.resumeTime = 0, d.failureCount+1, a.config.Loop.GetElapsed()+delegationPause
}

// ReceiveSegmentReply takes a follower's answer to the request for the current segment, and ignores any other.
// After a refusal, the next AdvanceAsLeader writes the segment.
func (a *Archiver) ReceiveSegmentReply(from group.NodeID, reply *corepb.SegmentReply) {
	if a.delegation.follower != from || a.segment == nil || reply.Epoch != a.segment.Epoch || !proto.Equal(reply.Mark, a.segment.Mark) {
		return
	}
	if !reply.IsWritten {
		a.abandonDelegation()
		return
	}
	a.delegation.follower = 0
	a.finishWrite(nil)
}

// DelegatedWriter writes the segments that a leader requests, one at a time.
type DelegatedWriter struct {
	config ArchiverConfig
	// request waits for the commit of its last entry, or is nil.
	request   *corepb.SegmentRequest
	requester group.NodeID
	isWriting bool
}

// NewDelegatedWriter uses neither Propose nor ListFollowers of configuration.
func NewDelegatedWriter(configuration ArchiverConfig) *DelegatedWriter {
	return &DelegatedWriter{config: configuration}
}

// ReceiveSegmentRequest replaces a request that still waits. It takes ownership of request.
func (w *DelegatedWriter) ReceiveSegmentRequest(from group.NodeID, request *corepb.SegmentRequest) {
	if request.Mark != nil && w.config.Archive != nil {
		w.request, w.requester = request, from
	}
}

// AdvanceWrite starts the requested write once committed has reached it. mayArchive is false until the cold-start check has passed.
func (w *DelegatedWriter) AdvanceWrite(machine *core.Machine, committed *core.Summary, mayArchive bool) {
	request, requester, position := w.request, w.requester, committed.Position
	if request == nil || position.Epoch == request.Epoch && position.Index < request.Mark.LastIndex {
		return
	}
	w.request = nil
	sendReply := func(isWritten bool) {
		w.config.Send(requester, &corepb.PeerMessage{SegmentReply: &corepb.SegmentReply{Epoch: request.Epoch, Mark: request.Mark, IsWritten: isWritten}})
	}
	var segment *auditlog.Segment
	if mayArchive && !w.isWriting && position.Epoch == request.Epoch {
		segment = w.config.readRequestedSegment(machine, request)
	}
	archive, reservedBytes := w.config.Archive, 0
	if segment != nil { // Without memory, the leader writes the segment itself.
		reservation := &segmentReservation{byteCount: countSegmentBytes(segment)}
		_, reservedBytes = archive.memory.reserveWrite(reservation, w.config.Loop.GetElapsed(), nil)
		archive.memory.cancelReservation(reservation)
	}
	if reservedBytes == 0 {
		sendReply(false)
		return
	}
	w.isWriting = true
	archive.writeSegment(segment, reservedBytes, w.config.Cluster, func(err error) {
		isWritten := err == nil // The leader logs the cause if its own write fails too.
		w.config.Loop.Post(func() {
			if w.isWriting = false; isWritten {
				stepArchiveAsFollower.Record()
			}
			sendReply(isWritten)
		})
	})
}

// readRequestedSegment returns nil unless this replica has exactly the segment of request. A majority has confirmed that one's root.
func (c *ArchiverConfig) readRequestedSegment(machine *core.Machine, request *corepb.SegmentRequest) *auditlog.Segment {
	mark, ledger := request.Mark, machine.GetLedger()
	if ledger.GetArchiveState().ArchivedIndex > mark.AfterIndex {
		return nil
	}
	segment, err := ledger.ReadSegmentAfter(&corepb.ArchiveMark{LastIndex: mark.AfterIndex, TreeSize: request.FirstLeafIndex}, mark.LastIndex)
	if !c.CheckRead(machine.Err()) || err != nil {
		return nil
	}
	segment.Mark.LocalLeafCount, segment.FirstUnconfirmedEpoch = mark.LocalLeafCount, request.FirstUnconfirmedEpoch
	if !proto.Equal(segment.Mark, mark) || segment.Epochs[len(segment.Epochs)-1].Id != request.Epoch {
		return nil
	}
	return segment
}
