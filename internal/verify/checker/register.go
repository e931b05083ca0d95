package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	laneCount         = 8
	writesPerRegister = 24
	// spareRegisterCount registers of each lane are created in advance, so that writes continue in an outage.
	spareRegisterCount = 4
	// shortTimeout moves a writer or a session past a paused node.
	shortTimeout = 300 * time.Millisecond
	// longTimeout outlasts a pause, so that the node finds strong reads pending when it resumes.
	longTimeout           = 10 * time.Second
	maxPendingReadCount   = 256
	finalCheckConcurrency = 32
	serviceDate           = "2026-06-01"
)

var halfHandlers = [2]string{handlerReadMember, handlerReadLedger}

// register is a member and a provider that together act as one grow-only set.
// Claim i bills 2^(i+1) cents at 50% coinsurance, so it adds bit i to both the
// member's out-of-pocket total and the provider's payable total. A read of
// either half therefore names exactly the claims that it saw.
type register struct {
	number               int
	memberID, providerID string
	// writeCount is guarded by the mutex of the register's lane.
	writeCount int
}

func (r *register) buildRead(handler string) Attempt {
	request := fmt.Appendf(nil, `{"provider_id":%q}`, r.providerID)
	if handler == handlerReadMember {
		request = fmt.Appendf(nil, `{"member_id":%q,"service_date":%q}`, r.memberID, serviceDate)
	}
	return Attempt{Handler: handler, Request: request, Register: r.number}
}

// lane writes to one register until it is full, and then to the next.
type lane struct {
	spareRegisters chan *register
	mutex          sync.Mutex
	usedRegisters  []*register
}

func (l *lane) getRegister() *register {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.usedRegisters[len(l.usedRegisters)-1]
}

// buildWrite returns false if the register is full and no spare one is ready.
func (l *lane) buildWrite(id client.CommandID) (Attempt, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := l.usedRegisters[len(l.usedRegisters)-1]
	if target.writeCount == writesPerRegister {
		select {
		case target = <-l.spareRegisters:
			l.usedRegisters = append(l.usedRegisters, target)
		default:
			return Attempt{}, false
		}
	}
	bit := uint64(1) << target.writeCount
	target.writeCount++
	// The greatest bit is below the fee of TEST, but its double is not, so the claim has two lines.
	request := fmt.Appendf(nil, `{"claim_id":"B%d","member_id":%q,"provider_id":%q,"service_date":%q,"lines":[`+
		`{"procedure_code":"TEST","billed_cents":%[1]d},{"procedure_code":"TEST","billed_cents":%[1]d}]}`,
		bit, target.memberID, target.providerID, serviceDate)
	return Attempt{CommandID: id, Handler: handlerSubmitClaim, Request: request, Register: target.number, Bit: bit}, true
}

// registerLoad sends the requests whose history Check can order exactly.
type registerLoad struct {
	httpSender
	cluster *localcluster.Cluster
	// runID ends every entity ID, so that runs on one cluster are independent. It follows
	// a dot, since the workload takes every ID that ends in a hyphen and runID for its own.
	runID string
	// writeInterval separates the writes of a lane. Reads are twice as frequent.
	writeInterval time.Duration
	lanes         [laneCount]lane
}

// createRegister creates the register at position in a lane. Three in four span two partitions.
func (r *registerLoad) createRegister(ctx context.Context, laneIndex, position int) (*register, error) {
	number := position*laneCount + laneIndex + 1
	created := &register{
		number:     number,
		memberID:   fmt.Sprintf("r%02d/register-member-%d.%s", laneIndex, number, r.runID),
		providerID: fmt.Sprintf("r%02d/register-provider-%d.%s", laneIndex+(laneIndex+position)%4, number, r.runID),
	}
	for handler, request := range map[string]any{
		"register_provider": map[string]string{"provider_id": created.providerID, "bank_account": "ACCT-1"},
		"enroll_member": model.Enrollment{
			MemberID: created.memberID, CoinsurancePercent: 50, OutOfPocketMaxCents: 1 << writesPerRegister,
			CoverageStart: serviceDate, CoverageEnd: serviceDate,
		},
	} {
		result, err := r.cluster.Client.Submit(ctx, client.Command{Module: workload.ModuleName, Name: handler, Request: request})
		if err == nil {
			_, err = result.GetJSON()
		}
		if err != nil {
			return nil, fmt.Errorf("create register %d: %w", number, err)
		}
	}
	return created, nil
}

func (r *registerLoad) setUp(ctx context.Context) error {
	for laneIndex := range r.lanes {
		first, err := r.createRegister(ctx, laneIndex, 0)
		if err != nil {
			return err
		}
		r.lanes[laneIndex].usedRegisters = []*register{first}
		r.lanes[laneIndex].spareRegisters = make(chan *register, spareRegisterCount)
	}
	return nil
}

// sendLoad returns once ctx has ended and every attempt is recorded.
func (r *registerLoad) sendLoad(ctx context.Context) {
	var goroutines sync.WaitGroup
	for laneIndex := range r.lanes {
		current := &r.lanes[laneIndex]
		goroutines.Go(func() { r.createSpareRegisters(ctx, laneIndex) })
		goroutines.Go(func() { r.sendWrites(ctx, current, &session{number: 2*laneIndex + 1}) })
		goroutines.Go(func() { r.sendSessionReads(ctx, current, &session{number: 2*laneIndex + 2}) })
		goroutines.Go(func() { r.sendStrongReads(ctx, current) })
	}
	goroutines.Wait()
}

func (r *registerLoad) createSpareRegisters(ctx context.Context, laneIndex int) {
	for position := 1; delay.SleepFor(ctx, pollInterval); position++ {
		// A fault may fail a creation; that register is never used.
		if created, err := r.createRegister(ctx, laneIndex, position); err == nil {
			select {
			case r.lanes[laneIndex].spareRegisters <- created:
			case <-ctx.Done():
			}
		}
	}
}

func (r *registerLoad) drawNode() *localcluster.Node {
	return r.cluster.Nodes[rand.IntN(len(r.cluster.Nodes))]
}

// sendWrites never retries a failure, so that refused and unknown commands stay
// so. It sends one write in four to two nodes at once, and reads each write back.
func (r *registerLoad) sendWrites(ctx context.Context, current *lane, writerSession *session) {
	for delay.SleepFor(ctx, r.writeInterval) {
		write, isBuilt := current.buildWrite(r.cluster.Client.NewCommandID())
		if !isBuilt {
			continue
		}
		var duplicate sync.WaitGroup
		if rand.IntN(4) == 0 {
			duplicate.Go(func() { r.sendAttempt(ctx, r.drawNode(), write, nil, shortTimeout) })
		}
		r.sendAttempt(ctx, r.drawNode(), write, writerSession, shortTimeout)
		r.sendAttempt(ctx, r.drawNode(), current.getRegister().buildRead(halfHandlers[rand.IntN(2)]), writerSession, shortTimeout)
		duplicate.Wait()
	}
}

// sendSessionReads reads one half and at once the other, each at a random node.
func (r *registerLoad) sendSessionReads(ctx context.Context, current *lane, readerSession *session) {
	for delay.SleepFor(ctx, r.writeInterval) {
		target := current.getRegister()
		for _, half := range rand.Perm(2) {
			r.sendAttempt(ctx, r.drawNode(), target.buildRead(halfHandlers[half]), readerSession, shortTimeout)
		}
	}
}

// sendStrongReads does not wait for one read before it sends the next. One in
// four is a write, which waits long enough for a node's own refusal.
func (r *registerLoad) sendStrongReads(ctx context.Context, current *lane) {
	var requests errgroup.Group
	requests.SetLimit(maxPendingReadCount)
	for delay.SleepFor(ctx, r.writeInterval/2) {
		requests.TryGo(func() error {
			request := current.getRegister().buildRead(halfHandlers[rand.IntN(2)])
			if rand.IntN(4) == 0 {
				if write, isBuilt := current.buildWrite(r.cluster.Client.NewCommandID()); isBuilt {
					request = write
				}
			}
			r.sendAttempt(ctx, r.drawNode(), request, nil, longTimeout)
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
}

// sendMinorityWrites sends one write of each lane to nodes that stay cut off until it returns.
func (r *registerLoad) sendMinorityWrites(ctx context.Context, minority []*localcluster.Node) {
	var goroutines sync.WaitGroup
	for laneIndex := range r.lanes {
		if write, isBuilt := r.lanes[laneIndex].buildWrite(r.cluster.Client.NewCommandID()); isBuilt {
			write.IsToMinority = true
			timeout := r.recorder.history.Header.RefusalTimeout + time.Second
			goroutines.Go(func() {
				r.sendAttempt(context.WithoutCancel(ctx), minority[laneIndex%len(minority)], write, nil, timeout)
			})
		}
	}
	goroutines.Wait()
}

// sendUntilAnswered repeats request until it gets a result or a final error.
func (r *registerLoad) sendUntilAnswered(ctx context.Context, request Attempt) (answered *Attempt, err error) {
	err = retryUntilRecovered(ctx, func() error {
		if answered = r.sendAttempt(ctx, r.drawNode(), request, nil, longTimeout); answered.Code == codeNoAnswer || answered.Code.IsRetryable() {
			return fmt.Errorf("%s on register %d: %s: %s", request.Handler, request.Register, answered.Code, answered.Message)
		}
		return nil
	})
	return answered, err
}

// resendWrites sends each acknowledged write again.
func (r *registerLoad) resendWrites(ctx context.Context) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(finalCheckConcurrency)
	for _, sent := range r.recorder.copyHistory().Attempts {
		if sent.Bit != 0 && sent.Code == "" {
			requests.Go(func() error {
				_, err := r.sendUntilAnswered(ctx, Attempt{CommandID: sent.CommandID, Handler: sent.Handler, Request: sent.Request, Register: sent.Register, Bit: sent.Bit})
				return err
			})
		}
	}
	return requests.Wait()
}

// readFinalState reads both halves of every register, once its payouts have results.
func (r *registerLoad) readFinalState(ctx context.Context) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(finalCheckConcurrency)
	for laneIndex := range r.lanes {
		for _, target := range slices.Clone(r.lanes[laneIndex].usedRegisters) {
			requests.Go(func() error {
				return retryUntilRecovered(ctx, func() error { return r.readFinalRegister(ctx, target) })
			})
		}
	}
	return requests.Wait()
}

func (r *registerLoad) readFinalRegister(ctx context.Context, target *register) error {
	var ledger model.Ledger
	for _, handler := range halfHandlers {
		request := target.buildRead(handler)
		request.IsFinal = true
		answered, err := r.sendUntilAnswered(ctx, request)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(answered.Result, &ledger); err != nil {
			return fmt.Errorf("%s on register %d got %s%s: %w", handler, target.number, answered.Code, answered.Rejection, err)
		}
	}
	if ledger.PayoutSettledCents+ledger.PayoutFailedCents != ledger.PayoutIssuedCents {
		return fmt.Errorf("register %d has payouts without a result: %+v", target.number, ledger)
	}
	return nil
}
