package partition

import (
	"bytes"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// Handle implements group.Service.
func (p *Partition) Handle(message *wire.Request, respond func(*wire.Response)) {
	if refusal := p.refuseRenewableID(message); refusal != nil {
		respond(refusal)
		return
	}
	r := request.New(message, respond, p.loop.GetElapsed())
	switch verdict := p.requests.Flow.Admit(r, getPriority(message), r.ByteCount, r.Arrival); {
	case !verdict.IsAdmitted:
		p.requests.CountError(message)
		respond(request.NewCapacityRefusal(verdict.RetryDelay))
	default:
		p.scheduleDispatch(message, verdict.ArrivedCount)
	}
}

func (p *Partition) dispatchArrived() {
	for _, r := range p.requests.Flow.TakeArrived() {
		p.requests.Unanswered = append(p.requests.Unanswered, r)
		p.dispatchRequest(r)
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
	if p.refuseLostSession(r) || p.timeFloor.AwaitSessionTime(r) {
		return
	}
	switch operation := r.Operation.(type) {
	case *wire.Request_Command, *wire.Request_EffectOperation, *wire.Request_StageModule, *wire.Request_ActivateModule:
		p.submit(r)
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
	case *wire.Request_Feed:
		p.feedReader.ServeFeedRequest(r, operation.Feed)
	case *wire.Request_ListEffects:
		p.lister.ServeEffectList(r, operation.ListEffects)
	default:
		p.requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "request has no operation that a partition performs")
	}
}

// refuseLostSession reports whether it has refused r, which must not have run. A peer can report its loss while
// r waits, for example for the lock of the lost transaction, so the check is repeated at the end of each wait.
func (p *Partition) refuseLostSession(r *request.Request) bool {
	isLost := len(r.Session) > 0 && p.machine != nil && p.machine.GetLineage().CheckSession(r.Session) == lineage.SessionLost
	if isLost {
		p.requests.Answer(r, request.NewLostSessionResponse(p.config.ID))
	}
	return isLost
}

// answerResult responds with a final result of the released entry that summary describes.
func (p *Partition) answerResult(r *request.Request, result state.Result, summary *core.Summary) {
	if r.JoinedAttempt && p.refuseLostSession(r) {
		return
	}
	commandID := r.GetCommand().GetId()
	if operation := r.GetEffectOperation(); operation != nil {
		commandID = operation.OperationId
	}
	response := p.requests.MakeResponse(r, result, summary)
	if result.Record != nil && commandID != nil {
		if !bytes.Equal(commandID, result.RequestID[:]) {
			p.checkRead(fmt.Errorf("request %x was paired with the result of request %x", commandID, result.RequestID))
			return
		}
		stored := result.Record.Receipt
		response.HomeSequence = result.Record.HomeSequence
		response.Receipt = &wire.Receipt{
			CommandId: commandID, Partition: stored.Partition, Epoch: stored.Epoch, LogIndex: stored.LogIndex,
			LeafIndex: stored.LeafIndex, TreeSize: stored.TreeSize, AuditRoot: stored.AuditRoot, CodeHash: stored.CodeHash,
		}
	}
	if !p.holdUntilStable(r, response, summary.Position.Index) {
		p.requests.Answer(r, response)
	}
}
