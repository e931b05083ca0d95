package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// recoveryHost implements recovery.Host.
type recoveryHost struct{ replica *Replica }

func (h recoveryHost) GetStatus() recovery.Status {
	r := h.replica
	status := recovery.Status{
		TickCount: r.health.GetTickCount(), DispatchedIndex: r.dispatched.Index, IsReplacingState: r.isReplacingState,
		IsStopping: r.shutdown.isRequested,
	}
	if m := r.member; m != nil {
		status.IsMember, status.HasLeader, status.CanCampaign = true, m.leaderID != 0, r.canCampaign(m)
		status.Epoch, status.Term, status.Configuration = m.epoch, m.term, m.configuration
		status.HasPendingWrite = len(r.writes) > 0
	}
	return status
}

func (h recoveryHost) Send(node group.NodeID, envelope *replicapb.Envelope) {
	h.replica.sendToNode(node, network.LaneUrgent, envelope)
}

func (h recoveryHost) WriteLog(update storage.Update, done func()) { h.replica.writeLog(update, done) }

func (h recoveryHost) Fail(err error) { h.replica.fail(err) }

func (h recoveryHost) DeleteData() {
	h.replica.replaceState(storage.Position{}, h.replica.config.State.Wipe, func() {})
}

func (h recoveryHost) BeginMembership(epoch, term uint64, configuration *replicapb.Configuration) {
	r := h.replica
	r.member = newMember(r, configuration, nil)
	r.member.epoch, r.member.term, r.member.admissionIndex = epoch, term, configuration.Index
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
	m := newMember(r, record.Configuration, record)
	m.epoch, m.term, m.vote, m.admissionIndex = record.Epoch, record.Term, record.Vote, record.AdmissionIndex
	m.isPrefixVerified, m.catchUp = true, catchUp
	r.member = m
	r.startNode()
	// If every member has restarted, none needs to wait for a leader's silence. Otherwise the pre-vote fails.
	m.election.SkipLease()
}

func (h recoveryHost) CampaignAsWinner() {
	if m := h.replica.member; m != nil {
		m.isPrefixVerified = true
		m.election.CampaignNow()
	}
}

func (h recoveryHost) ResetCampaignBackoff() {
	if m := h.replica.member; m != nil {
		m.election.ResetBackoff()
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

// requestReadIndex reports whether it has queued a resumed follower's request for the commit index.
func (m *member) requestReadIndex(tick int) bool {
	return m.leaderID != 0 && m.leadership == nil && m.catchUp.RequestReadIndex(m.node, tick)
}

// observeRestartState must precede the messages and the log write of ready.
func (m *member) observeRestartState(ready *raft.Ready, tick int, dispatchedIndex uint64) {
	if ready.HardState != nil {
		m.vote = ready.GetVote()
	}
	m.recorder.NoteEntries(ready.Entries)
	m.catchUp.ObserveReadStates(ready.ReadStates)
	m.requestReadIndex(tick)
	m.updateRestartRecord(dispatchedIndex, false)
}

// tickRestartState reports whether it has given the RawNode work.
func (m *member) tickRestartState(tick int, dispatchedIndex uint64) bool {
	m.updateRestartRecord(dispatchedIndex, true)
	return m.requestReadIndex(tick)
}

func (m *member) updateRestartRecord(dispatchedIndex uint64, mayRefresh bool) {
	m.recorder.UpdateRecord(recovery.MemberState{
		RaftID: m.raftID, Epoch: m.epoch, Term: m.term, Vote: m.vote, AdmissionIndex: m.admissionIndex,
		DispatchedIndex: dispatchedIndex, Configuration: m.configuration, IsPrefixVerified: m.isPrefixVerified,
	}, mayRefresh)
}
