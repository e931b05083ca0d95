package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
)

const (
	// bulkConcurrency bounds the requests in flight while a run is set up or verified.
	bulkConcurrency = 1024
	resendDelay     = 100 * time.Millisecond
)

// Request is a command, or a strong query if ID is zero.
type Request struct {
	ID      client.CommandID
	Handler string
	Body    []byte
	// IDStore, if set, lets a Backend renew ID.
	IDStore client.IDStore
}

// Answer is the final answer to a Request.
type Answer struct {
	Receipt client.Receipt
	// HomeSequence orders the commands of one member. 0 stands for Receipt.LeafIndex.
	HomeSequence uint64
	// Rejection is the handler's rejection code; empty if there is a result.
	Rejection string
	Result    interface{ Decode(value any) error }
}

// Backend is the cluster under test.
type Backend interface {
	GetPlacement() Placement
	NewCommandID() client.CommandID
	// Send calls done exactly once, from any goroutine. done does not block.
	Send(ctx context.Context, request Request, done func(Answer, error))
	// VerifyProof fetches the inclusion proof of receipt and checks it.
	VerifyProof(ctx context.Context, receipt client.Receipt) error
	// ReadRoots returns the root that each running replica of partition computed
	// at treeSize, by node name. A treeSize of 0 selects the greatest current size.
	ReadRoots(ctx context.Context, partition int, treeSize uint64) (map[string]client.Hash, error)
}

// sendUntilFinal repeats request until its answer is final or ctx ends. It
// calls done outside the Backend's goroutines, with the time at which the answer arrived.
func (r *Run) sendUntilFinal(ctx context.Context, request Request, isExcessLoadFinal bool, done func(Answer, time.Time, error)) {
	r.backend.Send(ctx, request, func(answer Answer, err error) {
		if err != nil && ctx.Err() == nil && client.GetCode(err).IsRetryable() && (!isExcessLoadFinal || !IsExcessLoad(err)) {
			// This call may have run the command, so a later refusal is not its answer.
			time.AfterFunc(resendDelay, func() { r.sendUntilFinal(ctx, prepareResend(request, err), false, done) })
			return
		}
		answerTime := time.Now()
		r.answerQueue.addTask(func() { done(answer, answerTime, err) })
	})
}

// sendAll sends buildRequest(i) for each i below count, and passes each final
// answer to handle, which must be safe for concurrent use. It stops at the first error.
func (r *Run) sendAll(ctx context.Context, count int, buildRequest func(int) Request, handle func(int, Answer, error) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var waitGroup sync.WaitGroup
	semaphore := make(chan struct{}, bulkConcurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		semaphore <- struct{}{}
		waitGroup.Add(1)
		request := buildRequest(index)
		r.sendUntilFinal(ctx, request, false, func(answer Answer, _ time.Time, err error) {
			defer waitGroup.Done()
			if err := handle(index, answer, err); err != nil {
				cancel(fmt.Errorf("%s: %w", request.Handler, err))
			}
			<-semaphore
		})
	}
	waitGroup.Wait()
	return context.Cause(ctx)
}

// decodeResult decodes the result of a request that must have been accepted.
func decodeResult(answer Answer, err error, value any) error {
	switch {
	case err != nil:
		return err
	case answer.Rejection != "":
		return fmt.Errorf("rejected with %s, expected a result", answer.Rejection)
	case value == nil:
		return nil
	}
	return answer.Result.Decode(value)
}
