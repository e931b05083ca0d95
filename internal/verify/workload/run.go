package workload

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	runIDLength = 6
	// proofSampleCount is the number of receipts whose inclusion proofs are verified.
	proofSampleCount = 256
)

// Completion reports the final answer to one operation.
type Completion struct {
	Operation Operation
	// CommandID differs from FirstCommandID after a renewal. Both are zero for a read.
	CommandID, FirstCommandID client.CommandID
	IntendedTime              time.Time
	AnswerTime                time.Time
	// Err is nil if the operation got a receipt or a query result.
	Err error
}

// Run sends one workload to a cluster and keeps a record of every answer.
// Its methods are safe for concurrent use, except SetUp, ReplaceBackend and Verify.
type Run struct {
	backend     Backend
	generator   *Generator
	violations  violationList
	answerQueue taskQueue
	inFlight    sync.WaitGroup
	records     recordTable
	// memberSequenceBounds holds, for each member, one above the home sequence of its latest acknowledged command.
	memberSequenceBounds []atomic.Uint64
	// identicalRetryCount and expiredRetryCount count the answers to commands that already had a receipt.
	identicalRetryCount atomic.Int64
	expiredRetryCount   atomic.Int64
	refused             refusedOperations

	// receiptMutex guards the fields below, and orders the writes to memberSequenceBounds.
	receiptMutex sync.Mutex
	// latestReceipts holds each partition's receipt with the greatest tree size.
	latestReceipts []client.Receipt
	// sampledReceipts is a uniform sample of all receiptCount receipts.
	sampledReceipts []client.Receipt
	sampleRandom    randomStream
	receiptCount    int
}

// NewRun prepares a run whose entities are new to the cluster.
func NewRun(backend Backend, parameters Parameters) (*Run, error) {
	placement := backend.GetPlacement()
	fees, err := LoadFeeSchedule()
	if err != nil {
		return nil, err
	}
	generator, err := NewGenerator(parameters, strings.ToLower(rand.Text()[:runIDLength]), placement, fees)
	if err != nil {
		return nil, err
	}
	return &Run{
		backend:              backend,
		generator:            generator,
		memberSequenceBounds: make([]atomic.Uint64, parameters.MemberCount),
		latestReceipts:       make([]client.Receipt, placement.PartitionCount),
	}, nil
}

// GetGenerator returns the generator of the run's operations.
func (r *Run) GetGenerator() *Generator { return r.generator }

// ReplaceBackend continues the run on a restored cluster. No operation may be in flight.
func (r *Run) ReplaceBackend(backend Backend) { r.backend = backend }

// SetUp registers every provider and enrolls every member.
func (r *Run) SetUp(ctx context.Context) error {
	providerCount := r.generator.parameters.ProviderCount
	buildRequest := func(index int) Request {
		if index >= providerCount {
			return Request{ID: r.backend.NewCommandID(), Handler: "enroll_member", Body: encodeJSON(r.generator.GenerateEnrollment(index - providerCount))}
		}
		provider := map[string]string{"provider_id": r.generator.FormatProviderID(index), "bank_account": formatBankAccount(index)}
		return Request{ID: r.backend.NewCommandID(), Handler: "register_provider", Body: encodeJSON(provider)}
	}
	return r.sendAll(ctx, providerCount+r.generator.parameters.MemberCount, buildRequest, func(index int, answer Answer, err error) error {
		if model.Rejection(answer.Rejection) == model.AlreadyExists && r.generator.isSharedProvider(index) {
			return err
		}
		return decodeResult(answer, err, nil)
	})
}

// encodeJSON encodes a value that cannot fail to encode.
func encodeJSON[T model.Enrollment | map[string]string](value T) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}

// SendNext sends the next operation and repeats it until its answer is final
// or ctx ends. It then calls observe, which must not block, from any goroutine.
// SendNext blocks only while the Backend does.
func (r *Run) SendNext(ctx context.Context, intendedTime time.Time, observe func(Completion)) {
	r.sendNext(ctx, intendedTime, false, observe)
}

func (r *Run) sendNext(ctx context.Context, intendedTime time.Time, defersRefused bool, observe func(Completion)) {
	index := r.records.appendRecord()
	operation := r.generator.GenerateOperation(index)
	if operation.Kind == KindRetry {
		index = operation.ClaimIndex
	}
	r.inFlight.Add(1)
	request := r.prepareRequest(index, operation)
	r.sendUntilFinal(ctx, request, defersRefused, func(answer Answer, answerTime time.Time, err error) {
		defer r.inFlight.Done()
		if defersRefused && IsExcessLoad(err) {
			r.refused.addIndex(index)
		} else {
			r.recordAnswer(index, operation, answer, err)
		}
		observe(Completion{
			Operation: operation, CommandID: r.getCommandID(index), FirstCommandID: request.ID, IntendedTime: intendedTime, AnswerTime: answerTime, Err: err,
		})
	})
}

// SendClosedLoop keeps concurrency operations in flight while shouldContinue
// returns true for the number sent so far, and returns once all are answered.
func (r *Run) SendClosedLoop(ctx context.Context, concurrency int, shouldContinue func(sentCount int) bool, observe func(Completion)) error {
	semaphore := make(chan struct{}, concurrency)
	for sentCount := 0; ctx.Err() == nil; sentCount++ {
		if semaphore <- struct{}{}; !shouldContinue(sentCount) {
			break
		}
		r.SendNext(ctx, time.Now(), func(completion Completion) {
			observe(completion)
			<-semaphore
		})
	}
	r.WaitForAnswers()
	return context.Cause(ctx)
}

// WaitForAnswers waits for every operation that SendNext has sent. No SendNext may run concurrently.
func (r *Run) WaitForAnswers() { r.inFlight.Wait() }

// ResendCommands sends every command again under its ID. Each receipt and result must be unchanged.
func (r *Run) ResendCommands(ctx context.Context) error {
	var indexes []int
	for index := range r.records.getCount() {
		record, mutex := r.records.lockRecord(index)
		if !record.commandID.IsZero() {
			indexes = append(indexes, index)
		}
		mutex.Unlock()
	}
	return r.resendOperations(ctx, indexes)
}

func (r *Run) resendOperations(ctx context.Context, indexes []int) error {
	buildRequest := func(position int) Request {
		return r.prepareRequest(indexes[position], r.generator.GenerateOperation(indexes[position]))
	}
	return r.sendAll(ctx, len(indexes), buildRequest, func(position int, answer Answer, err error) error {
		r.recordAnswer(indexes[position], r.generator.GenerateOperation(indexes[position]), answer, err)
		return nil
	})
}

// prepareRequest builds the request whose answer goes to the record at index.
func (r *Run) prepareRequest(index int, operation Operation) (request Request) {
	request.Handler, request.Body = r.generator.EncodeRequest(operation)
	record, mutex := r.records.lockRecord(index)
	defer mutex.Unlock()
	switch {
	case operation.Kind.IsRead():
		record.homeSequence = r.memberSequenceBounds[operation.MemberIndex].Load()
	case record.commandID.IsZero():
		record.commandID, request.IDStore = r.backend.NewCommandID(), recordIDStore{&r.records, index}
	default:
		record.isRepeated = true
	}
	request.ID = record.commandID
	return request
}

func (r *Run) recordAnswer(index int, operation Operation, answer Answer, err error) {
	isTooOld := err != nil && client.GetCode(err) == client.CodeTooOld
	var decoded outcome
	if err == nil {
		decoded, err = decodeOutcome(operation.Kind, answer)
	}
	if err != nil && !isTooOld {
		r.violations.addf("operation %d: %v", index, err)
		return
	}
	receiptDigest, homeSequence := computeDigest(answer.Receipt), cmp.Or(answer.HomeSequence, answer.Receipt.LeafIndex)

	record, mutex := r.records.lockRecord(index)
	defer mutex.Unlock()
	switch {
	case operation.Kind.IsRead():
		record.outcome, record.state = decoded, stateAnswered
	case isTooOld && record.state == stateAnswered:
		r.expiredRetryCount.Add(1)
	case isTooOld:
		record.state = stateTooOld
	case record.state != stateAnswered:
		record.outcome, record.state = decoded, stateAnswered
		record.homeSequence, record.receiptDigest = homeSequence, receiptDigest
		record.leafOffset, record.isLeafRemote = int32(answer.Receipt.LeafIndex-homeSequence), answer.Receipt.Partition != operation.HomePartition
		r.recordReceipt(index, operation, answer.Receipt)
	case record.receiptDigest != receiptDigest || record.homeSequence != homeSequence || record.outcome != decoded:
		r.violations.addf("operation %d: a retry returned another receipt or result: leaf %d, then leaf %d; %+v, then %+v",
			index, record.getLeafIndex(), answer.Receipt.LeafIndex, record.outcome, decoded)
	default:
		r.identicalRetryCount.Add(1)
	}
}

// recordReceipt checks and notes a command's first receipt. The caller holds the record's mutex.
func (r *Run) recordReceipt(index int, operation Operation, receipt client.Receipt) {
	record, decider := r.records.getRecord(index), r.generator.getDecider(operation)
	// Below protocol 4, a receipt names the home.
	isOnRoute := receipt.Partition == decider || receipt.Partition == operation.HomePartition
	if receipt.CommandID != record.commandID || !isOnRoute || receipt.LeafIndex >= receipt.TreeSize {
		r.violations.addf("operation %d: its receipt is %+v, expected command ID %s, partition %d or %d and a leaf inside the tree",
			index, receipt, record.commandID, operation.HomePartition, decider)
		return
	}
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	sequenceBound := &r.memberSequenceBounds[operation.MemberIndex]
	sequenceBound.Store(max(sequenceBound.Load(), record.homeSequence+1))
	if receipt.TreeSize > r.latestReceipts[receipt.Partition].TreeSize {
		r.latestReceipts[receipt.Partition] = receipt
	}
	r.receiptCount++
	if len(r.sampledReceipts) < proofSampleCount {
		r.sampledReceipts = append(r.sampledReceipts, receipt)
	} else if slot := r.sampleRandom.drawInt(r.receiptCount); slot < proofSampleCount {
		r.sampledReceipts[slot] = receipt
	}
}

// maxReportedViolations bounds the violations that an error lists.
const maxReportedViolations = 10

// ViolationError reports wrong answers of a cluster.
type ViolationError struct {
	Count int
	// Messages describe the first violations.
	Messages []string
}

func (e *ViolationError) Error() string {
	return fmt.Sprintf("%d checks failed:\n  %s", e.Count, strings.Join(e.Messages, "\n  "))
}

// violationList is safe for concurrent use.
type violationList struct {
	mutex sync.Mutex
	found ViolationError
}

func (l *violationList) addf(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.found.Count++; l.found.Count <= maxReportedViolations {
		l.found.Messages = append(l.found.Messages, fmt.Sprintf(format, arguments...))
	}
}

func (l *violationList) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.found.Count == 0 {
		return nil
	}
	found := l.found
	return &found
}
