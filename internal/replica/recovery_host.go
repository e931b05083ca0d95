package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/replica/recovery"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/replica/snapshot"
	"github.com/nivara-health/quorate/internal/storage"
)

// recoveryHost implements recovery.Host.
type recoveryHost struct{ replica *Replica }

func (h recoveryHost) GetStatus() recovery.Status {
	r := h.replica
	status := recovery.Status{
		TickCount: r.health.GetTickCount(), DispatchedIndex: r.dispatched.Index, IsReplacingState: r.isReplacingState,
	}
	if m := r.member; m != nil {
		status.IsMember, status.HasLeader, status.CanCampaign = true, m.leaderID != 0, r.canCampaign(m)
		status.Epoch, status.Term, status.Configuration = m.epoch, m.term, m.configuration
	}
	return status
}

func (h recoveryHost) Send(node group.NodeID, envelope *replicapb.Envelope) {
	h.replica.sendToNode(node, network.LaneUrgent, envelope)
}

func (h recoveryHost) WriteLog(update storage.Update, done func()) { h.replica.writeLog(update, done) }

func (h recoveryHost) DeleteData() {
	h.replica.replaceState(storage.Position{}, h.replica.config.State.Wipe, func() {})
}

func (h recoveryHost) BeginMembership(epoch, term uint64, configuration *replicapb.Configuration) {
	r := h.replica
	r.member = &member{
		epoch: epoch, term: term, admissionIndex: configuration.Index,
		recorder: recovery.NewRecorder(r.config.Log, r.config.RaftLoop, nil),
	}
	r.member.receiver = snapshot.NewReceiver(&r.snapshotConfig, transferHost{r, r.member})
	r.member.setConfiguration(configuration)
	switch {
	case r.recovery.IsRebuildPending():
		r.wipeData()
	case r.dispatched.Index >= configuration.Index:
		r.discardDivergedData()
	default:
		r.member.isPrefixVerified = r.dispatched.Index == 0
		r.startNode()
	}
}

func (h recoveryHost) ResumeMembership(record *replicapb.RestartRecord, catchUp *recovery.CatchUp) {
	r := h.replica
	m := &member{
		epoch: record.Epoch, term: record.Term, vote: record.Vote, admissionIndex: record.AdmissionIndex,
		isPrefixVerified: true, catchUp: catchUp,
		recorder: recovery.NewRecorder(r.config.Log, r.config.RaftLoop, record),
	}
	m.receiver = snapshot.NewReceiver(&r.snapshotConfig, transferHost{r, m})
	m.setConfiguration(record.Configuration)
	r.member = m
	r.startNode()
	// If every member has restarted, none needs to wait for a leader's silence. Otherwise the pre-vote fails.
	m.election.silentTicks = leaderLeaseTicks - 1
}

func (h recoveryHost) CampaignAsWinner() {
	if m := h.replica.member; m != nil {
		m.isPrefixVerified = true
		m.election.silentTicks, m.election.retryTicks = leaderLeaseTicks, campaignRetryTicks
		h.replica.campaign(m)
	}
}

func (h recoveryHost) EndMembership() {
	r := h.replica
	if m := r.member; m != nil {
		r.suspendNode()
		m.receiver.Abort()
	}
	r.member = nil
	r.publishStatus()
}

// observeRestartState must precede the messages and the log write of ready.
func (r *Replica) observeRestartState(m *member, ready *raft.Ready) {
	if ready.HardState != nil {
		m.vote = ready.GetVote()
	}
	m.recorder.NoteEntries(ready.Entries)
	m.catchUp.ObserveReadStates(ready.ReadStates)
	m.requestReadIndex(r.health.GetTickCount())
	r.updateRestartRecord(m, false)
}

func (r *Replica) updateRestartRecord(m *member, isRefreshDue bool) {
	m.recorder.UpdateRecord(m.getRestartState(r.recovery.GetRaftID(), r.dispatched.Index), isRefreshDue)
}

func (r *Replica) tickRestartRecord() {
	if m := r.member; m != nil && m.node != nil {
		r.updateRestartRecord(m, r.health.GetTickCount()%recovery.RecordRefreshTicks == 0)
		if m.requestReadIndex(r.health.GetTickCount()) {
			r.queueReady()
		}
	}
}

// requestReadIndex reports whether it has queued a resumed follower's request for the commit index.
func (m *member) requestReadIndex(tick int) bool {
	return m.leaderID != 0 && m.leadership == nil && m.catchUp.RequestReadIndex(m.node, tick)
}

func (m *member) getRestartState(raftID, dispatchedIndex uint64) recovery.MemberState {
	return recovery.MemberState{
		RaftID: raftID, Epoch: m.epoch, Term: m.term, Vote: m.vote, AdmissionIndex: m.admissionIndex,
		DispatchedIndex: dispatchedIndex, Configuration: m.configuration, IsPrefixVerified: m.isPrefixVerified,
	}
}
