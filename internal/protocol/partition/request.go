package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// memoryRetryDelay is about the time in which a node executes the large entries that wait for its memory.
const memoryRetryDelay = 250 * time.Millisecond

// Handle implements group.Service.
func (p *Partition) Handle(message *wire.Request, respond func(*wire.Response)) {
	if refusal := p.readiness.RefuseRenewableID(message); refusal != nil {
		respond(refusal)
		return
	}
	if message.GetCommand() != nil && p.config.IsMemoryOverloaded != nil && p.config.IsMemoryOverloaded() {
		p.requests.CountError(message)
		respond(request.NewCapacityRefusal(memoryRetryDelay))
		return
	}
	r := request.New(message, respond, p.loop.GetElapsed())
	if !p.requests.ReserveOutput(r) {
		p.requests.CountError(message)
		respond(request.NewOutputRefusal())
		return
	}
	switch verdict := p.requests.Flow.Admit(r, getPriority(message), r.ByteCount, r.Arrival); {
	case !verdict.IsAdmitted:
		refusal := request.NewCapacityRefusal(verdict.RetryDelay)
		p.requests.ReleaseOutput(r, refusal)
		p.requests.CountError(message)
		respond(refusal)
	default:
		p.scheduleDispatch(message, verdict.ArrivedCount)
	}
}

// maxDispatchDuration ends a task that runs queries. Their answers leave only in later tasks, so a burst that
// filled one task beyond the timeout would have all its answers expire, and would then return as a burst of retries.
const maxDispatchDuration = 50 * time.Millisecond

func (p *Partition) dispatchArrived() {
	isResumed := len(p.undispatched) > 0
	if !isResumed { // New requests meanwhile stay with the admission, which judges by their wait.
		p.undispatched = p.requests.Flow.TakeArrived()
		p.requests.Unanswered = append(p.requests.Unanswered, p.undispatched...)
	}
	deadline := p.loop.GetElapsed() + maxDispatchDuration
	for isInTime := true; isInTime && len(p.undispatched) > 0; {
		r := p.undispatched[0]
		if p.undispatched = p.undispatched[1:]; !r.IsAnswered() {
			p.requests.RestoreStartTime(r)
			p.dispatchRequest(r)
			isInTime = r.GetQuery() == nil || p.loop.GetElapsed() < deadline
		}
	}
	if len(p.undispatched) == 0 {
		p.undispatched = nil
	}
	if (isResumed || p.undispatched != nil) && p.dispatchTask.markQueued() {
		p.loop.Post(p.dispatchTask.run)
	}
	p.armBusyTick()
}

func (p *Partition) dispatchRequest(r *request.Request) {
	var err error
	if r.Session, err = session.Decode(r.SessionToken); err != nil {
		p.requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "%v", err)
		return
	}
	if p.machine == nil || !p.status.CaughtUp {
		p.requests.Redirect(r)
		return
	}
	if p.machine.GetChannels().IsSpare() && r.GetPartitionStatus() == nil && r.GetProof() == nil && r.GetRoot() == nil {
		p.requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "partition %d is a spare, which has only a status and proofs", p.config.ID)
		return
	}
	if p.outcomes.RefuseLostSession(r) || p.timeFloor.AwaitSessionTime(r) {
		return
	}
	switch operation := r.Operation.(type) {
	case *wire.Request_Command, *wire.Request_EffectOperation, *wire.Request_StageModule, *wire.Request_ActivateModule:
		p.outcomes.Submit(r)
	case *wire.Request_Query:
		p.queries.BeginQuery(r)
	case *wire.Request_Proof:
		p.auditReader.ServeProof(r, operation.Proof)
	case *wire.Request_FindReceipt:
		p.auditReader.ServeReceipt(r, operation.FindReceipt)
	case *wire.Request_Root:
		p.auditReader.ServeRoot(r, operation.Root)
	case *wire.Request_PartitionStatus:
		p.serveStatus(r, operation.PartitionStatus)
	case *wire.Request_TraceEffects:
		p.auditReader.ServeEffectTrace(r, operation.TraceEffects)
	case *wire.Request_FindDecidedLeaf:
		p.auditReader.ServeDecidedLeaf(r, operation.FindDecidedLeaf)
	case *wire.Request_FindEffectKey:
		p.auditReader.ServeEffectKey(r, operation.FindEffectKey)
	case *wire.Request_ListFailedSends:
		p.lister.ServeFailedSendList(r, operation.ListFailedSends)
	case *wire.Request_ListJobs:
		p.lister.ServeJobList(r, operation.ListJobs, len(p.paymentHolds.ListPaymentHolds()) > 0)
	case *wire.Request_Feed:
		p.feedReader.ServeFeedRequest(r, operation.Feed)
	case *wire.Request_ListEffects:
		p.lister.ServeEffectList(r, operation.ListEffects)
	default:
		p.requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "request has no operation that a partition performs")
	}
}

func (p *Partition) enqueue(r *request.Request) {
	switch {
	case p.leader == nil || p.status.HandingOver:
		p.requests.Redirect(r)
	case r.HasRenewableId && p.machine.MayMeetFence(r.GetCommand()):
		p.requests.Answer(r, p.readiness.NewFenceRefusal())
	case !r.IsAnswered():
		p.leader.admit(r)
	}
}
