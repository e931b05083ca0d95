package partition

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

// recordLeaderStatus precedes the change of p.status to status.
func (p *Partition) recordLeaderStatus(status group.Status) {
	p.leaderless.hasCaughtUp = p.leaderless.hasCaughtUp || p.status.CaughtUp || status.CaughtUp
	if p.status.Leader != 0 {
		p.leaderless.startTime = p.loop.GetElapsed()
	}
}

func (p *Partition) isLeaderless() bool {
	return p.status.Leader == 0 && p.loop.GetElapsed()-p.leaderless.startTime >= leaderlessTimeout
}

// getTailMachine returns a Machine that has applied every entry that this replica knows to be released.
func (p *Partition) getTailMachine() *core.Machine { return cmp.Or(p.leaderless.tail, p.machine) }

// dropTail follows each commit. The archiver forgets the tail's entries, which the machine may not have applied yet.
func (p *Partition) dropTail() {
	if p.leaderless.tail != nil {
		p.leaderless.tail = nil
		p.replaceArchiver(nil)
	}
}

// requestPeerTails runs periodically. A replica without a leader asks too: only its log may name the causes of its own tail.
func (p *Partition) requestPeerTails() {
	isOfThisCluster := p.leaderless.hasCaughtUp || p.archiver.GetReleasedIndex() != 0
	if p.machine == nil || p.config.Archive == nil || p.leader == nil && !p.isLeaderless() ||
		!isOfThisCluster || p.outputs.committed.Archive.FirstPublishableIndex == 0 {
		return
	}
	channels := p.getTailMachine().GetChannels()
	for peer := range group.ID(p.config.Cluster.Placement.PartitionCount) {
		position := channels.GetPeerPosition(peer)
		if position.Index == 0 || p.config.GetLeader(peer) != 0 || p.config.Frontier.CoversPosition(position) {
			continue
		}
		request := &corepb.ArchiveRequest{Epoch: position.Epoch, Index: position.Index, RootPrefix: channels.GetChannel(peer).PeerRootPrefix}
		for _, node := range p.config.ListReplicas(peer) {
			p.sendPeerMessage(node, peer, &corepb.PeerMessage{ArchiveRequest: request})
		}
	}
}

func (p *Partition) receiveArchiveRequest(request *corepb.ArchiveRequest) {
	_, index := session.UnpackIndex(request.Index)
	committedIndex := p.outputs.committed.Position.Index
	switch {
	case p.leader != nil && request.Epoch == p.outputs.committed.Position.Epoch:
		p.archiver.RequestSegment(index)
		p.updateArchive()
	case !p.needsTail(request):
	case index <= committedIndex:
		p.adoptCommittedTail(request)
	default:
		p.config.ReadLog(committedIndex+1, index, func(entries []group.Entry) {
			if len(entries) > 0 && p.needsTail(request) && p.outputs.committed.Position.Index == committedIndex {
				p.adoptUncommittedTail(request, entries)
			}
		})
	}
}

// needsTail reports whether request names an entry that this replica should archive, and does not know to be released.
func (p *Partition) needsTail(request *corepb.ArchiveRequest) bool {
	term, index := session.UnpackIndex(request.Index)
	return p.machine != nil && p.config.Archive != nil && p.isLeaderless() && !p.leaderless.hasDiverged &&
		term != 0 && request.RootPrefix != 0 && request.Epoch == p.outputs.committed.Position.Epoch &&
		index > max(p.archiver.GetReleasedIndex(), p.machine.GetLedger().GetArchiveState().ArchivedIndex) &&
		!p.config.Frontier.CoversPosition(session.Position{Partition: p.config.ID, Epoch: request.Epoch, Index: index})
}

// adoptCommittedTail compares no term, because an epoch has one committed entry at each index.
func (p *Partition) adoptCommittedTail(request *corepb.ArchiveRequest) {
	position, progress := p.outputs.committed.Position, p.outputs.committed.Archive
	_, position.Index = session.UnpackIndex(request.Index)
	progress.RequiredIndex = position.Index
	if root, err := p.machine.GetLedger().ReadRootAfter(position.Index); p.checkRead(err) && p.checkTailRoot(request, root) {
		p.archiver.RecordRelease(position, progress)
	}
}

// adoptUncommittedTail takes the log from the committed entry to the index of request.
func (p *Partition) adoptUncommittedTail(request *corepb.ArchiveRequest, entries []group.Entry) {
	term, _ := session.UnpackIndex(request.Index)
	if last := (&corepb.Entry{}); last.UnmarshalVTUnsafe(entries[len(entries)-1].Data) != nil || last.Term != term ||
		slices.ContainsFunc(entries, func(entry group.Entry) bool { return entry.Epoch != nil }) {
		return // The log has the entry of another term or epoch at that index.
	}
	tail, err := p.executeTail(entries)
	if !p.checkRead(err) {
		return
	}
	p.leaderless.tail = tail
	if summary := tail.Summarize(); p.checkTailRoot(request, summary.AuditRoot) {
		p.archiver.RecordRelease(summary.Position, summary.Archive)
	}
}

func (p *Partition) executeTail(entries []group.Entry) (tail *core.Machine, err error) {
	stepExecuteTail.Record()
	if tail = p.leaderless.tail; tail != nil {
		entries = entries[tail.Summarize().Position.Index+1-entries[0].Index:]
	} else {
		tail, err = core.Open(core.Config{
			Partition: p.config.ID, Placement: &p.config.Cluster.Placement, Store: p.config.NewScratchStore(), Loader: p.config.Loader,
		}, entries[0].Index-1)
	}
	for ; len(entries) > 0 && err == nil; entries = entries[1:] {
		_, err = tail.Apply(entries[0])
	}
	return tail, err
}

// checkTailRoot reports whether auditRoot, which this replica has computed, is the one that request names.
func (p *Partition) checkTailRoot(request *corepb.ArchiveRequest, auditRoot []byte) bool {
	if p.leaderless.hasDiverged = core.GetRootPrefix(auditRoot) != request.RootPrefix; p.leaderless.hasDiverged {
		_, index := session.UnpackIndex(request.Index)
		p.config.Logger.Error("this replica cannot archive for its leader, because it has computed another audit root",
			"partition", p.config.ID, "log_index", index)
	}
	return !p.leaderless.hasDiverged
}
