package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// queueCapacity bounds the requests that wait for a worker. Their wait counts as latency.
const queueCapacity = 200_000

// request is the union of the requests of the claims module.
type request struct {
	model.Enrollment
	CommandID   client.CommandID `json:"-"`
	Handler     string           `json:"handler"`
	ClaimID     string           `json:"claim_id,omitempty"`
	ProviderID  string           `json:"provider_id,omitempty"`
	BankAccount string           `json:"bank_account,omitempty"`
	ServiceDate string           `json:"service_date,omitempty"`
	Lines       []model.Line     `json:"lines,omitempty"`
}

// response is the union of a peer's answers.
type response struct {
	// Sequence numbers the commands of one member.
	Sequence  uint32          `json:"sequence,omitzero"`
	Rejection model.Rejection `json:"rejection,omitzero"`
	Amounts   model.Amounts   `json:"amounts,omitzero"`
	Totals    model.Totals    `json:"totals,omitzero"`
	Eligible  bool            `json:"eligible,omitzero"`
	Ledger    model.Ledger    `json:"ledger,omitzero"`
}

// Decode gives the response the form of the module's results.
func (r *response) Decode(value any) error {
	type adjustment struct {
		Code        string `json:"code"`
		AmountCents int64  `json:"amount_cents"`
	}
	amounts := r.Amounts
	encoded, err := json.Marshal(struct {
		model.Totals
		*model.Ledger
		Eligible         bool         `json:"eligible"`
		AllowedCents     int64        `json:"allowed_cents"`
		DeductibleCents  int64        `json:"deductible_cents"`
		CoinsuranceCents int64        `json:"coinsurance_cents"`
		PlanPaidCents    int64        `json:"plan_paid_cents"`
		Adjustments      []adjustment `json:"adjustments"`
	}{
		r.Totals, &r.Ledger, r.Eligible, amounts.AllowedCents, amounts.DeductibleCents, amounts.CoinsuranceCents, amounts.PlanPaidCents,
		[]adjustment{{"CO-45", amounts.ContractualCents}, {"PR-1", amounts.DeductibleCents}, {"PR-2", amounts.CoinsuranceCents}},
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

// call is a request on its way through a system.
type call struct {
	request  request
	response response
	body     []byte
	done     func(workload.Answer, error)
}

// system is a running peer.
type system interface {
	// executeCalls sets the response of each call. It may reorder calls, of which there are at most peer.batchSize.
	executeCalls(ctx context.Context, calls []*call) error
	CountPendingPayouts(ctx context.Context) (uint64, error)
	closeClient()
}

// backend is a bench.Peer that sends through a fixed number of workers.
type backend struct {
	system
	*deployment
	// partitionCount shapes only the workload, so that it equals Quorate's.
	partitionCount int
	queue          chan *call
	workers        sync.WaitGroup
}

func (b *backend) startWorkers(ctx context.Context, workerCount, batchSize int) {
	b.queue = make(chan *call, queueCapacity)
	for range workerCount {
		b.workers.Go(func() {
			for first := range b.queue {
				b.executeBatch(ctx, b.takeBatch(first, batchSize))
			}
		})
	}
}

func (b *backend) stopWorkers() {
	close(b.queue)
	b.workers.Wait()
}

// takeBatch adds to first the calls that are already waiting.
func (b *backend) takeBatch(first *call, batchSize int) []*call {
	calls := []*call{first}
	for len(calls) < batchSize {
		select {
		case next := <-b.queue:
			if next == nil {
				return calls
			}
			calls = append(calls, next)
		default:
			return calls
		}
	}
	return calls
}

func (b *backend) executeBatch(ctx context.Context, calls []*call) {
	var err error
	for _, call := range calls {
		if err == nil {
			err = json.Unmarshal(call.body, &call.request)
		}
	}
	if err == nil {
		err = b.executeCalls(ctx, calls)
	}
	for _, call := range calls {
		call.done(workload.Answer{Receipt: b.buildReceipt(call), Rejection: string(call.response.Rejection), Result: &call.response}, err)
	}
}

// buildReceipt encodes the member's sequence number as a leaf index, by which the checks order commands.
func (b *backend) buildReceipt(call *call) client.Receipt {
	memberID := call.request.MemberID
	_, name, _ := strings.Cut(memberID, "/M")
	indexText, _, _ := strings.Cut(name, "-")
	memberIndex, _ := strconv.ParseUint(indexText, 10, 32) // A request without a member needs no order.
	leafIndex := uint64(call.response.Sequence)<<32 | memberIndex
	partition, _ := b.getPartition(memberID)
	return client.Receipt{CommandID: call.request.CommandID, Partition: partition, LeafIndex: leafIndex, TreeSize: leafIndex + 1}
}

func (b *backend) getPartition(entityID string) (int, error) {
	group, _, _ := strings.Cut(entityID, "/")
	number, err := strconv.Atoi(strings.TrimPrefix(group, "r"))
	if err != nil {
		return 0, fmt.Errorf("parse the placement group %q: %w", group, err)
	}
	return number % b.partitionCount, nil
}

func (b *backend) GetPlacement() workload.Placement {
	return workload.Placement{PartitionCount: b.partitionCount, GetPartition: b.getPartition}
}

// NewCommandID returns a UUIDv7, so that the peer's dedup index grows at its end.
func (b *backend) NewCommandID() client.CommandID { return client.CommandID(uuid.Must(uuid.NewV7())) }

func (b *backend) Send(_ context.Context, sent workload.Request, done func(workload.Answer, error)) {
	b.queue <- &call{request: request{CommandID: sent.ID, Handler: sent.Handler}, body: sent.Body, done: done}
}

func (b *backend) VerifyProof(context.Context, client.Receipt) error { return errors.ErrUnsupported }

func (b *backend) ReadRoots(context.Context, int, uint64) (map[string]client.Hash, error) {
	return nil, errors.ErrUnsupported
}
