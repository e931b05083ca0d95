package workload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	fakePartitionCount = 4
	fakeReplicaCount   = 3
)

// fakeBackend is a correct cluster in memory. Its hooks inject wrong answers.
type fakeBackend struct {
	// intercept, if set, answers in place of execute, which it may call.
	intercept func(request Request, execute func() fakeAnswer) fakeAnswer
	// editRoots, if set, changes the answer of ReadRoots.
	editRoots func(roots map[string]client.Hash, treeSize uint64)
	// proofErr is the answer of VerifyProof.
	proofErr error
	// isDeliveryPaused leaves payouts without a call or a result.
	isDeliveryPaused bool
	// declineInterval, if not zero, declines every payout whose amount it divides.
	declineInterval int64

	placement     Placement
	lastCommandID atomic.Uint64

	mutex        sync.Mutex
	model        *model.Model
	bankAccounts map[string]string
	claims       map[string]claimResult
	answers      map[client.CommandID]fakeAnswer
	treeSizes    [fakePartitionCount]uint64
	calls        []gatewayCall
}

type fakeAnswer struct {
	receipt   client.Receipt
	rejection model.Rejection
	result    any
	errorCode client.Code
}

func (a fakeAnswer) Decode(value any) error {
	encoded, err := json.Marshal(a.result)
	return errors.Join(err, json.Unmarshal(encoded, value))
}

func newFakeBackend(fees model.FeeSchedule) *fakeBackend {
	return &fakeBackend{
		placement: newPlacement(fakePartitionCount), model: model.New(fees),
		bankAccounts: map[string]string{}, claims: map[string]claimResult{}, answers: map[client.CommandID]fakeAnswer{},
	}
}

func (b *fakeBackend) GetPlacement() Placement { return b.placement }

func (b *fakeBackend) NewCommandID() (id client.CommandID) {
	binary.BigEndian.PutUint64(id[:], b.lastCommandID.Add(1))
	return id
}

func (b *fakeBackend) VerifyProof(context.Context, client.Receipt) error { return b.proofErr }

func computeFakeRoot(treeSize uint64) (root client.Hash) {
	binary.BigEndian.PutUint64(root[:], treeSize)
	return root
}

func (b *fakeBackend) ReadRoots(_ context.Context, _ int, treeSize uint64) (map[string]client.Hash, error) {
	root := computeFakeRoot(treeSize)
	roots := map[string]client.Hash{"n1": root, "n2": root, "n3": root}
	if b.editRoots != nil {
		b.editRoots(roots, treeSize)
	}
	return roots, nil
}

func (b *fakeBackend) Send(_ context.Context, request Request, done func(Answer, error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	execute := func() fakeAnswer { return b.executeOnce(request) }
	var answer fakeAnswer
	if b.intercept != nil {
		answer = b.intercept(request, execute)
	} else {
		answer = execute()
	}
	if answer.errorCode != "" {
		done(Answer{}, &client.Error{Code: answer.errorCode})
		return
	}
	done(Answer{Receipt: answer.receipt, Rejection: string(answer.rejection), Result: answer}, nil)
}

func (b *fakeBackend) executeOnce(request Request) fakeAnswer {
	if answer, found := b.answers[request.ID]; found {
		return answer
	}
	var claim model.Claim
	_ = json.Unmarshal(request.Body, &claim)
	answer := b.runHandler(request, &claim)
	if !request.ID.IsZero() {
		partition, _ := b.placement.GetPartition(claim.MemberID)
		b.treeSizes[partition]++
		treeSize := b.treeSizes[partition]
		answer.receipt = client.Receipt{
			CommandID: request.ID, Partition: partition, LeafIndex: treeSize - 1, TreeSize: treeSize, AuditRoot: computeFakeRoot(treeSize),
		}
		b.answers[request.ID] = answer
	}
	return answer
}

func (b *fakeBackend) runHandler(request Request, claim *model.Claim) fakeAnswer {
	switch request.Handler {
	case "enroll_member":
		var enrollment model.Enrollment
		_ = json.Unmarshal(request.Body, &enrollment)
		return fakeAnswer{rejection: b.model.EnrollMember(enrollment)}
	case "register_provider":
		var provider payoutRequest
		_ = json.Unmarshal(request.Body, &provider)
		b.bankAccounts[provider.ProviderID] = provider.BankAccount
		return fakeAnswer{rejection: b.model.RegisterProvider(provider.ProviderID)}
	case "submit_claim":
		amounts, rejection := b.model.AdjudicateClaim(claim)
		if rejection == "" {
			b.deliverPayout(claim, b.model.CommitClaim(claim, amounts))
		}
		return b.storeClaim(claim, "adjudicated", amounts, rejection)
	case "reverse_claim":
		amounts, rejection := b.model.ReverseClaim(claim.ClaimID, claim.MemberID, claim.ProviderID)
		return b.storeClaim(claim, "reversed", amounts, rejection)
	case "get_claim":
		if result, found := b.claims[claim.ClaimID]; found {
			return fakeAnswer{result: result}
		}
		return fakeAnswer{rejection: model.UnknownClaim}
	case "check_eligibility":
		return fakeAnswer{result: eligibilityResult{true, b.model.GetTotals(claim.MemberID, claim.ServiceDate)}}
	}
	return fakeAnswer{result: b.model.GetLedger(claim.ProviderID)}
}

func (b *fakeBackend) storeClaim(claim *model.Claim, status string, amounts model.Amounts, rejection model.Rejection) fakeAnswer {
	if rejection != "" {
		return fakeAnswer{rejection: rejection}
	}
	b.claims[claim.ClaimID] = claimResult{
		status, amounts.AllowedCents, amounts.DeductibleCents, amounts.CoinsuranceCents, amounts.PlanPaidCents,
		[]adjustment{{"CO-45", amounts.ContractualCents}, {"PR-1", amounts.DeductibleCents}, {"PR-2", amounts.CoinsuranceCents}},
	}
	return fakeAnswer{result: b.claims[claim.ClaimID]}
}

func (b *fakeBackend) deliverPayout(claim *model.Claim, amountCents int64) {
	if amountCents == 0 || b.isDeliveryPaused {
		return
	}
	call := gatewayCall{
		Key:     "key-" + claim.ClaimID,
		Body:    payoutRequest{claim.ClaimID, claim.MemberID, claim.ProviderID, b.bankAccounts[claim.ProviderID], amountCents},
		Outcome: gatewaystub.OutcomeApplied,
	}
	if b.declineInterval != 0 && amountCents%b.declineInterval == 0 {
		call.Outcome = gatewaystub.OutcomeDeclined
	}
	b.calls = append(b.calls, call)
	b.model.RecordPayoutResult(claim.ProviderID, amountCents, call.Outcome == gatewaystub.OutcomeApplied)
}
