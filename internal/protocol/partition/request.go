package partition

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

// requestTimeout is the time within which every request is answered.
const requestTimeout = 1400 * time.Millisecond

var errStopped = errors.New("the partition has stopped after a fault")

var stepOutcomeUnknown = probe.NewStep("partition.outcome_unknown")

// request is an accepted wire.Request.
type request struct {
	*wire.Request
	// respond is nil once the request has been answered.
	respond   func(*wire.Response)
	arrival   time.Duration
	byteCount int
	session   session.Vector
	// inLog is true from the proposal until the log shows that the request did not execute.
	inLog bool
	// joinedAttempt is true if the request waits for an attempt that another one began.
	joinedAttempt bool
	// readsCommittedLeaves is true if no uncommitted entry can change the answer that the audit tree gives.
	readsCommittedLeaves bool
	// hasMetBarrier is true once a readBarrier has seen the request.
	hasMetBarrier bool
	conflictCount int
	// needsCheck is true if a held answer may leave only through check, which is nil between runs.
	needsCheck bool
	check      *readCheck
}

// IsAnswered implements flow.Request.
func (r *request) IsAnswered() bool { return r.respond == nil }

// Handle implements group.Service.
func (p *Partition) Handle(message *wire.Request, respond func(*wire.Response)) {
	if refusal := p.refuseRenewableID(message); refusal != nil {
		respond(refusal)
		return
	}
	r := &request{Request: message, respond: respond, arrival: p.loop.GetElapsed(), byteCount: message.SizeVT()}
	switch verdict := p.requests.flow.Admit(r, getPriority(message), r.byteCount, r.arrival); {
	case !verdict.IsAdmitted:
		p.requests.countError(message)
		respond(newCapacityRefusal(verdict.RetryDelay))
	case verdict.IsFirst:
		p.loop.Post(p.dispatchArrived)
	}
}

func (p *Partition) dispatchArrived() {
	for _, r := range p.requests.flow.TakeArrived() {
		p.requests.unanswered = append(p.requests.unanswered, r)
		p.dispatchRequest(r)
	}
	p.armBusyTick()
}

func (p *Partition) dispatchRequest(r *request) {
	var err error
	if r.session, err = session.Decode(r.SessionToken); err != nil {
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "%v", err)
		return
	}
	if p.machine == nil || !p.status.CaughtUp {
		p.requests.redirect(r)
		return
	}
	if p.refuseLostSession(r) || p.awaitSessionTime(r) {
		return
	}
	switch operation := r.Operation.(type) {
	case *wire.Request_Command, *wire.Request_EffectOperation, *wire.Request_StageModule, *wire.Request_ActivateModule:
		p.submit(r)
	case *wire.Request_Query:
		p.beginQuery(r)
	case *wire.Request_Proof:
		p.auditReader.serveProof(r, operation.Proof)
	case *wire.Request_FindReceipt:
		p.auditReader.serveReceipt(r, operation.FindReceipt)
	case *wire.Request_Root:
		p.auditReader.serveRoot(r, operation.Root)
	case *wire.Request_PartitionStatus:
		p.serveStatus(r, operation.PartitionStatus)
	case *wire.Request_TraceEffects:
		p.auditReader.serveEffectTrace(r, operation.TraceEffects)
	case *wire.Request_FindDecidedLeaf:
		p.auditReader.serveDecidedLeaf(r, operation.FindDecidedLeaf)
	case *wire.Request_FindEffectKey:
		p.auditReader.serveEffectKey(r, operation.FindEffectKey)
	case *wire.Request_ListFailedSends:
		p.serveFailedSendList(r, operation.ListFailedSends)
	case *wire.Request_Feed:
		p.serveFeedRequest(r, operation.Feed)
	case *wire.Request_ListEffects:
		p.serveEffectList(r, operation.ListEffects)
	default:
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "request has no operation that a partition performs")
	}
}

// refuseLostSession reports whether it has refused r, which must not have run. A peer can report its loss while
// r waits, for example for the lock of the lost transaction, so the check is repeated at the end of each wait.
func (p *Partition) refuseLostSession(r *request) bool {
	isLost := len(r.session) > 0 && p.machine != nil && p.machine.GetLineage().CheckSession(r.session) == lineage.SessionLost
	if isLost {
		p.requests.answer(r, newLostSessionResponse(p.config.ID))
	}
	return isLost
}

func newLostSessionResponse(partition group.ID) *wire.Response {
	return wire.NewErrorResponse(wire.Code_CODE_SESSION_LOST, "session token names history that partition %d has discarded", partition)
}

// answerResult responds with a final result of the released entry that summary describes.
func (p *Partition) answerResult(r *request, result state.Result, summary *core.Summary) {
	if r.joinedAttempt && p.refuseLostSession(r) {
		return
	}
	commandID := r.GetCommand().GetId()
	if operation := r.GetEffectOperation(); operation != nil {
		commandID = operation.OperationId
	}
	response := p.requests.makeResponse(r, result, summary)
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
		p.requests.answer(r, response)
	}
}
