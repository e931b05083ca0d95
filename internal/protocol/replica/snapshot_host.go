package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// CompareState calls onPosition while the state is at a position that the leader chooses.
// It then calls done with that state's storage.StateDigest once a majority has it too, or
// with an error, possibly without onPosition. Both run on the apply loop, unless the replica stops.
func (r *Replica) CompareState(onPosition func(), done func(digest uint64, err error)) {
	r.tasks.post(func() { r.comparer.CompareState(nil, onPosition, done) })
}

// CompareHash is CompareState for the storage.RowHash, for which no replica reads its rows. It requires version.StateHashes.
// Unless baseIndex is storage.ConfirmOnly, the replicas keep the changes after the position, and release those before baseIndex.
func (r *Replica) CompareHash(baseIndex uint64, onPosition func(), done func(hash uint64, err error)) {
	hashComparison := &replicapb.HashComparison{}
	if baseIndex != storage.ConfirmOnly {
		hashComparison.IsBackup, hashComparison.BackupBaseIndex = true, baseIndex
	}
	r.tasks.post(func() { r.comparer.CompareState(hashComparison, onPosition, done) })
}

func (r *Replica) tickComparisons() {
	r.comparer.Tick()
	if m := r.member; m != nil && m.leadership != nil {
		r.comparer.TickLeader(r.config.Group, len(m.voterNodes), m.leadership.currentNodes)
	}
	r.resolveComparisonDeadlock()
}

// snapshotHost implements snapshot.Host.
type snapshotHost struct{ replica *Replica }

func (h snapshotHost) GetTickCount() int         { return h.replica.health.GetTickCount() }
func (h snapshotHost) GetVoters() []group.NodeID { return h.replica.recovery.GetNodes() }
func (h snapshotHost) Post(task func())          { h.replica.tasks.post(task) }
func (h snapshotHost) Fail(err error)            { h.replica.fail(err) }

func (h snapshotHost) IsCommitting() bool { return h.replica.commits.isCommitting.Load() }

func (h snapshotHost) GetMajority() int {
	return len(h.replica.recovery.GetKnownConfiguration().GetVoters())/2 + 1
}

func (h snapshotHost) GetLeader() (node group.NodeID, isSelf bool) {
	if m := h.replica.member; m != nil {
		return membership.GetNodeID(m.leaderID), m.leadership != nil
	}
	return 0, false
}

func (h snapshotHost) GetCommitPosition() storage.Position {
	r, commitIndex := h.replica, h.replica.member.commitIndex
	if term, err := r.config.Log.Term(commitIndex); err == nil && commitIndex > r.dispatched.Index {
		return storage.Position{Index: commitIndex, Term: term}
	}
	return r.dispatched
}

func (h snapshotHost) Send(node group.NodeID, lane network.Lane, envelope *replicapb.Envelope) {
	h.replica.sendToNode(node, lane, envelope)
}

// transferHost implements snapshot.Leader and snapshot.Follower.
type transferHost struct {
	replica *Replica
	member  *member
}

func (h transferHost) GetLeaderStatus() snapshot.LeaderStatus {
	r, m := h.replica, h.member
	return snapshot.LeaderStatus{
		Term: m.term, Configuration: m.configuration,
		AppliedIndex: r.applied.Index, CommitIndex: m.commitIndex, LastIndex: r.config.Log.GetLastPosition().Index,
		IsForced: r.recovery.IsForced(), IsHandingOver: m.leadership != nil && m.leadership.handover != nil,
	}
}

func (h transferHost) ReportSnapshot(raftID uint64, status raft.SnapshotStatus) {
	h.member.node.ReportSnapshot(raftID, status)
	h.replica.queueReady()
}

func (h transferHost) GetMatchIndex(node group.NodeID) (matchIndex uint64, hasCaughtUp bool) {
	m := h.member
	matchIndex = getMatchIndex(m.node, m.leadership.getPeer(node).raftID)
	return matchIndex, matchIndex >= m.getExpectedIndex(node)
}

func (h transferHost) GetNeed(term uint64, position storage.Position, hasBegun bool) snapshot.Need {
	r, m := h.replica, h.member
	// The checks below read the log, so it must hold all that the RawNode has accepted.
	r.drainReady(m)
	switch {
	case r.member != m:
		return snapshot.NeedUnknown
	case m.node == nil:
		return snapshot.NeedDeferred
	case term > m.term, term < m.term && !hasBegun:
		// The sender is deposed, or its heartbeat has yet to arrive and it will probe again.
		return snapshot.NeedUnknown
	case !r.verifyPrefix(m, position.Index, position.Term):
		return snapshot.NeedUnknown
	case position.Index <= m.commitIndex || hasEntry(r.config.Log, position.Index, position.Term):
		// Installing would drop later entries that this replica may have acknowledged.
		return snapshot.NeedNone
	}
	return snapshot.NeedSnapshot
}

func (h transferHost) InstallSnapshot(s snapshot.Completed, acknowledge func()) {
	r, m := h.replica, h.member
	r.suspendNode()
	r.recovery.LearnConfiguration(s.Configuration)
	finishInstall := func(done func()) { r.config.State.FinishInstall(s.Install, s.Position, done) }
	r.replaceState(s.Position, finishInstall, func() {
		r.logger.Info("installed snapshot", "index", s.Position.Index)
		if r.member != m {
			return
		}
		m.isPrefixVerified = true
		if s.Configuration.Index > m.configuration.Index {
			m.setConfiguration(s.Configuration)
		}
		if !membership.HasRaftID(m.configuration, m.raftID) {
			r.recovery.LeaveObsoleteEpoch()
			return
		}
		r.startNode()
		acknowledge()
		m.transfers.installedIndex = s.Position.Index
		r.sendRaftMessages(m, []*raftpb.Message{m.transfers.newInstallAck(s.SenderID, s.Term)})
	})
}

func (r *Replica) resolveComparisonDeadlock() {
	if r.member == nil || r.member.leadership == nil {
		return
	}
	l := r.member.leadership
	remedy := l.sender.CheckDeadlock()
	if successor := l.getPeer(remedy.Successor); successor != nil {
		r.beginHandover(l, successor)
	} else if remedy.RestartedNode != 0 {
		r.logger.Warn("leaving the epoch, so that a restarted replica can confirm a snapshot",
			"peer", remedy.RestartedNode.String())
		r.recovery.Restart()
	}
}
