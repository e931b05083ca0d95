package sim

// In some seeds, the module prices changes and reads its reference tables beside the claims.

import (
	"bytes"
	"math"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/verify/referenceload"
)

const (
	// From firstReferenceSeed on, one seed in referenceSeedInterval has reference tables.
	firstReferenceSeed    = 2001
	referenceSeedInterval = 3

	referenceSessionCount = 3
	maxRaiseInterval      = 1500 * time.Millisecond
	maxReaderInterval     = 150 * time.Millisecond
	// A publication is brief, so each raise is accompanied by burstReaderCount readers within burstDuration.
	burstReaderCount = 24
	burstDuration    = 80 * time.Millisecond

	counterReferenceRaise   = "outcome.reference_update"
	counterReferenceRetried = "outcome.reference_update_after_retry"
)

func hasReferenceTables(seed uint64) bool {
	return seed >= firstReferenceSeed && seed%referenceSeedInterval == 0
}

type referenceWorkload struct {
	*simulation
	// load is nil in a seed without reference tables.
	load *referenceload.Load
	// restoreTime is that of the rollback after which the remaining fields were reset.
	restoreTime time.Duration
	sessions    []*referenceSession
	receipts    []referenceReceipt
	// minGeneration is the least that a command or a strong query has read.
	minGeneration int64
	// earlierRaises have the receipts from before that rollback.
	earlierRaises []referenceReceipt
}

type referenceSession struct {
	client
	seen referenceload.Session
}

type referenceReceipt struct {
	*wire.Receipt
	request *referenceload.Request
}

// referenceOperation is a request with its retries.
type referenceOperation struct {
	request     *referenceload.Request
	encoded     *wire.Request
	session     *referenceSession
	restoreTime time.Duration
	retryCount  int
}

// startReferenceLoad requires protocol version 2.
func (r *referenceWorkload) startReferenceLoad() {
	r.load = referenceload.New([]string{"o0", "o1", "o2", "o3", "o4", "o5", "o6", "o7"})
	r.waitForSuccess(r.createDeploymentOf(r.module.examples[referenceload.ModuleName]))
	r.resetHistory()
	r.scheduleRepeatedly(maxReaderInterval, r.startReader)
	r.scheduleRepeatedly(maxRaiseInterval, func() {
		r.detectRollback()
		r.sendOperation(r.createOperation(r.load.CreateRaise(drawElement(r.random, 0, 0, 50)), r.sessions[0]))
		for range burstReaderCount {
			r.Schedule(r.drawDuration(burstDuration), r.startReader)
		}
	})
}

func (r *referenceWorkload) scheduleRepeatedly(maxInterval time.Duration, action func()) {
	r.Schedule(r.nemesis.drawLoadInterval(maxInterval), func() {
		if !r.workload.isStopped {
			r.scheduleRepeatedly(maxInterval, action)
			action()
		}
	})
}

func (r *referenceWorkload) resetHistory() {
	r.load.ForgetAnswers()
	for _, receipt := range r.receipts {
		if receipt.request.Handler == referenceload.HandlerRaise {
			r.earlierRaises = append(r.earlierRaises, receipt)
		}
	}
	r.minGeneration = math.MaxInt64
	r.restoreTime, r.sessions, r.receipts = r.nemesis.rollback.restoreTime, nil, nil
	for range referenceSessionCount {
		r.sessions = append(r.sessions, &referenceSession{})
	}
}

func (r *referenceWorkload) detectRollback() {
	if r.restoreTime != r.nemesis.rollback.restoreTime {
		r.resetHistory()
	}
}

func (r *referenceWorkload) startReader() {
	r.detectRollback()
	session := drawElement(r.random, r.sessions...)
	request := r.load.DrawReader(r.random, &session.seen)
	// A node that has kept its disk through an uneven rollback can give a new session the discarded history.
	if !request.IsSessionRead || r.mode != ModeUnevenRollback || r.restoreTime == 0 {
		r.sendOperation(r.createOperation(request, session))
	}
}

func (r *referenceWorkload) createOperation(
	request *referenceload.Request, session *referenceSession,
) *referenceOperation {
	operation := &referenceOperation{request: request, session: session, restoreTime: r.restoreTime}
	command := r.encodeCommand(r.module.examples[referenceload.ModuleName], request.Handler, request.JSON)
	if request.Handler == referenceload.HandlerRead {
		operation.encoded = wrapQuery(command, request.IsSessionRead)
	} else {
		command.Id = r.generateID(0)
		operation.encoded = wrapCommand(command)
	}
	if request.IsSessionRead {
		operation.encoded.SessionToken = session.positions.Encode()
	}
	return operation
}

// sendOperation retries a raise until its answer is final, and sometimes after its receipt.
func (r *referenceWorkload) sendOperation(operation *referenceOperation) {
	r.sendRequest(drawElement(r.random, r.machines...), operation.encoded, func(response *wire.Response) {
		request := operation.request
		r.logger.Debug(request.Handler, "request", request.JSON, "code", response.Code, "message", response.Message)
		if r.detectRollback(); operation.restoreTime != r.restoreTime {
			return
		}
		r.require(response.Code != wire.Code_CODE_INVALID_REQUEST && response.Code != wire.Code_CODE_ID_CONFLICT,
			"%s got the unexpected code %s: %s", request.Handler, response.Code, response.Message)
		isFinal := response.Code == wire.Code_CODE_TOO_OLD
		if response.Code == wire.Code_CODE_OK {
			r.recordAnswer(operation, response)
			isFinal = r.drawChance(0.7)
		}
		if request.Handler == referenceload.HandlerRaise && !isFinal && !r.workload.isStopped {
			operation.retryCount++
			r.Schedule(r.drawDuration(time.Second), func() { r.sendOperation(operation) })
		}
	})
}

func (r *referenceWorkload) recordAnswer(operation *referenceOperation, response *wire.Response) {
	request := operation.request
	if request.Handler == referenceload.HandlerRaise && request.Generation < 0 {
		if r.counts[counterReferenceRaise]++; operation.retryCount > 0 && response.Replayed {
			r.counts[counterReferenceRetried]++
		}
	}
	handler := r.module.examples[referenceload.ModuleName].schema.GetHandler(request.Handler)
	resultJSON, err := schema.DecodeToJSON(handler.Result, response.Result)
	if err == nil {
		err = r.load.RecordAnswer(request, &operation.session.seen, resultJSON, response.Rejection.GetCode())
	}
	r.require(err == nil, "reference tables: %v", err)
	if !request.IsSessionRead {
		r.minGeneration = min(r.minGeneration, request.Generation)
	}
	r.workload.mergeToken(&operation.session.client, response)
	if request.Handler != referenceload.HandlerRead {
		r.receipts = append(r.receipts, referenceReceipt{response.Receipt, request})
	}
}

// verifyReferenceTables requires that no partition has halted.
func (r *referenceWorkload) verifyReferenceTables() {
	if r.load == nil {
		return
	}
	r.detectRollback()
	runRequest := func(request *referenceload.Request) {
		operation := r.createOperation(request, r.sessions[0])
		r.recordAnswer(operation, r.waitForSuccess(operation.encoded))
	}
	runRequest(r.load.CreateRaise(0))
	for _, request := range r.load.ListFinalReads() {
		runRequest(request)
	}
	for _, receipt := range r.receipts {
		leaf, err := audit.ParseLeaf(r.verifier.fetchProof(receipt.Partition, receipt.LeafIndex, receipt.TreeSize).GetLeaf())
		r.require(err == nil, "P6: the leaf of %s at %s: %v", receipt.request.Handler, receiptPosition{receipt.Receipt}, err)
		r.require(leaf.ReferenceVersion == uint64(receipt.request.Generation),
			"P6: the leaf of %s at %s names reference version %d, expected %d",
			receipt.request.Handler, receiptPosition{receipt.Receipt}, leaf.ReferenceVersion, receipt.request.Generation)
	}
	for _, receipt := range r.earlierRaises {
		r.require(receipt.request.Generation <= r.minGeneration || !r.isReceiptKept(receipt.Receipt),
			"reference tables: generation %d was read after a rollback that kept the receipt of generation %d", r.minGeneration, receipt.request.Generation)
	}
}

func (r *referenceWorkload) isReceiptKept(receipt *wire.Receipt) bool {
	proof := r.verifier.fetchProof(receipt.Partition, receipt.LeafIndex, receipt.TreeSize)
	return proof != nil && bytes.Equal(proof.AuditRoot, receipt.AuditRoot)
}

// countExecutedSends requires that every send has run. Each generation has sent one command.
func (r *referenceWorkload) countExecutedSends() uint64 {
	if r.load == nil {
		return 0
	}
	operation := r.createOperation(r.load.ListFinalReads()[0], r.sessions[0])
	r.recordAnswer(operation, r.waitForSuccess(operation.encoded))
	return uint64(operation.request.Generation)
}
