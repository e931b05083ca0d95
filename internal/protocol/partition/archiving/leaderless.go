package archiving

// Within a fraction of a second, most partitions depend on a busy partition's last released entries. If it then loses
// its majority, their payouts wait until one of its surviving replicas has archived those entries.
//
// A deposed leader knows what it has released. A follower may have the entries in its log without knowing even of their
// commit. The receivers of their batches do know, and send it the term, index and audit root of the last one. The follower
// executes its log up to there on a scratch store, which leaves Raft and its own state alone, and compares the result.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

// leaderlessTimeout exceeds an election, whose winner archives the same entries.
const leaderlessTimeout = time.Second

var stepExecuteTail = probe.NewStep("partition.execute_released_tail")

// leaderlessState is what a replica needs to archive while its group has no leader.
type leaderlessState struct {
	// startTime is the monotonic time at which the replica started, or last knew a leader.
	startTime time.Duration
	// hasCaughtUp is true once Status.CaughtUp has been. Until then, the state may be the predecessor's of a restored cluster.
	hasCaughtUp bool
	// tail has executed released entries beyond the committed ones, or is nil. It is valid until the committed state changes.
	tail *core.Machine
	// hasDiverged is true if this replica has computed another root than a released entry had.
	hasDiverged bool
}

// RecordLeaderStatus precedes the change of Status to status.
func (d *Driver) RecordLeaderStatus(status group.Status) {
	d.leaderless.hasCaughtUp = d.leaderless.hasCaughtUp || d.Status.CaughtUp || status.CaughtUp
	if d.Status.Leader != 0 {
		d.leaderless.startTime = d.Loop.GetElapsed()
	}
}

func (d *Driver) isLeaderless() bool {
	return d.Status.Leader == 0 && d.Loop.GetElapsed()-d.leaderless.startTime >= leaderlessTimeout
}

// getTailMachine returns a Machine that has applied every entry that this replica knows to be released.
func (d *Driver) getTailMachine() *core.Machine {
	return cmp.Or(d.leaderless.tail, d.GetMachine())
}

// DropTail follows each commit. The archiver forgets the tail's entries, which the machine may not have applied yet.
func (d *Driver) DropTail() {
	if d.leaderless.tail != nil {
		d.leaderless.tail = nil
		d.ReplaceArchiver(nil)
	}
}

// RequestPeerTails runs periodically. A replica without a leader asks too: only its log may name the causes of its own tail.
func (d *Driver) RequestPeerTails() {
	isOfThisCluster := d.leaderless.hasCaughtUp || d.Archiver.GetReleasedIndex() != 0
	if d.GetMachine() == nil || d.Archive == nil || !d.IsLeading() && !d.isLeaderless() ||
		!isOfThisCluster || d.Committed.Archive.FirstPublishableIndex == 0 {
		return
	}
	channels := d.getTailMachine().GetChannels()
	for peer := range group.ID(d.Cluster.Placement.GetPartitionCount()) {
		position := channels.GetPeerPosition(peer)
		if position.Index == 0 || d.GetLeader(peer) != 0 || d.Frontier.CoversPosition(position) {
			continue
		}
		request := &corepb.ArchiveRequest{Epoch: position.Epoch, Index: position.Index, RootPrefix: channels.GetChannel(peer).PeerRootPrefix}
		for _, node := range d.ListReplicas(peer) {
			d.SendPeerMessage(node, peer, &corepb.PeerMessage{ArchiveRequest: request})
		}
	}
}

// ReceiveArchiveRequest takes a peer's request to archive up to an entry on which it depends.
func (d *Driver) ReceiveArchiveRequest(request *corepb.ArchiveRequest) {
	_, index := session.UnpackIndex(request.Index)
	committedIndex := d.Committed.Position.Index
	switch {
	case d.IsLeading() && request.Epoch == d.Committed.Position.Epoch:
		d.Archiver.RequestSegment(index)
		d.UpdateArchive()
	case !d.needsTail(request):
	case index <= committedIndex:
		d.adoptCommittedTail(request)
	default:
		d.ReadLog(committedIndex+1, index, func(entries []group.Entry) {
			if len(entries) > 0 && d.needsTail(request) && d.Committed.Position.Index == committedIndex {
				d.adoptUncommittedTail(request, entries)
			}
		})
	}
}

// needsTail reports whether request names an entry that this replica should archive, and does not know to be released.
func (d *Driver) needsTail(request *corepb.ArchiveRequest) bool {
	term, index := session.UnpackIndex(request.Index)
	return d.GetMachine() != nil && d.Archive != nil && d.isLeaderless() && !d.leaderless.hasDiverged &&
		term != 0 && request.RootPrefix != 0 && request.Epoch == d.Committed.Position.Epoch &&
		index > max(d.Archiver.GetReleasedIndex(), d.GetMachine().GetLedger().GetArchiveState().ArchivedIndex) &&
		!d.Frontier.CoversPosition(session.Position{Partition: d.ID, Epoch: request.Epoch, Index: index})
}

// adoptCommittedTail compares no term, because an epoch has one committed entry at each index.
func (d *Driver) adoptCommittedTail(request *corepb.ArchiveRequest) {
	position, progress := d.Committed.Position, d.Committed.Archive
	_, position.Index = session.UnpackIndex(request.Index)
	progress.RequiredIndex = position.Index
	if root, err := d.GetMachine().GetLedger().ReadRootAfter(position.Index); d.CheckRead(err) && d.checkTailRoot(request, root) {
		d.Archiver.RecordRelease(position, progress)
	}
}

// adoptUncommittedTail takes the log from the committed entry to the index of request.
func (d *Driver) adoptUncommittedTail(request *corepb.ArchiveRequest, entries []group.Entry) {
	term, _ := session.UnpackIndex(request.Index)
	if last := (&corepb.Entry{}); last.UnmarshalVTUnsafe(entries[len(entries)-1].Data) != nil || last.Term != term ||
		slices.ContainsFunc(entries, func(entry group.Entry) bool { return entry.Epoch != nil }) {
		return // The log has the entry of another term or epoch at that index.
	}
	tail, err := d.executeTail(entries)
	if !d.CheckRead(err) {
		return
	}
	d.leaderless.tail = tail
	if summary := tail.Summarize(); d.checkTailRoot(request, summary.AuditRoot) {
		d.Archiver.RecordRelease(summary.Position, summary.Archive)
	}
}

func (d *Driver) executeTail(entries []group.Entry) (tail *core.Machine, err error) {
	stepExecuteTail.Record()
	if tail = d.leaderless.tail; tail != nil {
		entries = entries[tail.Summarize().Position.Index+1-entries[0].Index:]
	} else {
		tail, err = core.Open(core.Config{
			Partition: d.ID, Placement: &d.Cluster.Placement, Store: d.NewScratchStore(), Loader: d.Loader,
		}, entries[0].Index-1)
	}
	for ; len(entries) > 0 && err == nil; entries = entries[1:] {
		_, err = tail.Apply(entries[0])
	}
	return tail, err
}

// checkTailRoot reports whether auditRoot, which this replica has computed, is the one that request names.
func (d *Driver) checkTailRoot(request *corepb.ArchiveRequest, auditRoot []byte) bool {
	if d.leaderless.hasDiverged = core.GetRootPrefix(auditRoot) != request.RootPrefix; d.leaderless.hasDiverged {
		_, index := session.UnpackIndex(request.Index)
		d.Logger.Error("this replica cannot archive for its leader, because it has computed another audit root",
			"partition", d.ID, "log_index", index)
	}
	return !d.leaderless.hasDiverged
}
