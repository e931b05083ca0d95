package workload

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	recordsPerChunk = 1 << 14
	// maxChunkCount allows 2^32 records, or 256 GiB.
	maxChunkCount    = 1 << 18
	recordMutexCount = 1024
)

type recordState uint8

const (
	// stateUnanswered is also the state of a retry, whose answer goes to the record of its claim.
	stateUnanswered recordState = iota
	stateAnswered
	// stateTooOld is a command without a receipt, which may or may not have run.
	stateTooOld
	// stateRanWithoutReceipt is a too-old command whose effect get_claim showed.
	stateRanWithoutReceipt
)

// rejections lists the codes that a record can hold. Index 0 is acceptance.
var rejections = []model.Rejection{
	"", model.UnknownClaim, model.AlreadyReversed, model.InvalidClaim, model.UnknownMember,
	model.UnknownProvider, model.NotCovered, model.DuplicateClaim,
}

// outcome is a handler's answer.
type outcome struct {
	// cents are the fields of model.Amounts, or of model.Totals for an eligibility read.
	cents          [5]uint32
	rejectionIndex uint8
}

// record is what a run keeps of one operation: 64 bytes without pointers.
type record struct {
	commandID client.CommandID
	// homeSequence is the answer's. For an eligibility read, it is one above that of
	// the member's latest command that was acknowledged before the read was sent.
	homeSequence  uint64
	receiptDigest uint64
	outcome       outcome
	// leafOffset is the receipt's leaf index minus homeSequence. isLeafRemote is set if that leaf is on the provider's partition, and not on the home.
	leafOffset   int32
	isLeafRemote bool
	// isRepeated is set once a second request has commandID, which is then final.
	isRepeated bool
	state      recordState
}

func (r *record) getLeafIndex() uint64 { return r.homeSequence + uint64(r.leafOffset) }

// recordTable grows without moving records. Its methods are safe for concurrent use.
type recordTable struct {
	chunks [maxChunkCount]atomic.Pointer[[recordsPerChunk]record]
	count  atomic.Int64
	// mutexes guard the records, by index modulo their number, so that senders rarely wait.
	mutexes [recordMutexCount]sync.Mutex
}

func (t *recordTable) appendRecord() (index int) { return int(t.count.Add(1) - 1) }

func (t *recordTable) getCount() int { return int(t.count.Load()) }

// getRecord is for callers that no answer can race with; others use lockRecord.
func (t *recordTable) getRecord(index int) *record {
	chunk := &t.chunks[index/recordsPerChunk]
	if chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([recordsPerChunk]record))
	}
	return &chunk.Load()[index%recordsPerChunk]
}

// lockRecord returns a record and the mutex that the caller must unlock.
func (t *recordTable) lockRecord(index int) (*record, *sync.Mutex) {
	mutex := &t.mutexes[index%recordMutexCount]
	mutex.Lock()
	return t.getRecord(index), mutex
}

var digestSeed = maphash.MakeSeed()

func computeDigest[T comparable](value T) uint64 { return maphash.Comparable(digestSeed, value) }

func (o outcome) getRejection() model.Rejection { return rejections[o.rejectionIndex] }

func (o outcome) getAmounts() model.Amounts {
	return model.Amounts{
		AllowedCents: int64(o.cents[0]), DeductibleCents: int64(o.cents[1]), CoinsuranceCents: int64(o.cents[2]),
		PlanPaidCents: int64(o.cents[3]), ContractualCents: int64(o.cents[4]),
	}
}

func (o outcome) getTotals() model.Totals {
	return model.Totals{DeductibleMetCents: int64(o.cents[0]), OutOfPocketCents: int64(o.cents[1])}
}

func packCents(values ...int64) (packed outcome, err error) {
	for index, value := range values {
		if value < 0 || value > math.MaxUint32 {
			return outcome{}, fmt.Errorf("an amount is %d cents, expected 0 to %d", value, uint32(math.MaxUint32))
		}
		packed.cents[index] = uint32(value)
	}
	return packed, nil
}

// claimResult is the result of submit_claim, reverse_claim and get_claim.
type claimResult struct {
	Status           string       `json:"status"`
	AllowedCents     int64        `json:"allowed_cents"`
	DeductibleCents  int64        `json:"deductible_cents"`
	CoinsuranceCents int64        `json:"coinsurance_cents"`
	PlanPaidCents    int64        `json:"plan_paid_cents"`
	Adjustments      []adjustment `json:"adjustments"`
}

type adjustment struct {
	Code        string `json:"code"`
	AmountCents int64  `json:"amount_cents"`
}

type eligibilityResult struct {
	Eligible bool `json:"eligible"`
	model.Totals
}

// packOutcome sums the adjustments by code and checks that they agree with the other amounts.
func (r *claimResult) packOutcome() (outcome, error) {
	var contractualCents, deductibleCents, coinsuranceCents int64
	for _, adjustment := range r.Adjustments {
		switch adjustment.Code {
		case "CO-45":
			contractualCents += adjustment.AmountCents
		case "PR-1":
			deductibleCents += adjustment.AmountCents
		case "PR-2":
			coinsuranceCents += adjustment.AmountCents
		default:
			return outcome{}, fmt.Errorf("adjustment code is %q, expected CO-45, PR-1 or PR-2", adjustment.Code)
		}
	}
	if deductibleCents != r.DeductibleCents || coinsuranceCents != r.CoinsuranceCents {
		return outcome{}, fmt.Errorf("the adjustments do not match the deductible and the coinsurance: %+v", *r)
	}
	return packCents(r.AllowedCents, r.DeductibleCents, r.CoinsuranceCents, r.PlanPaidCents, contractualCents)
}

// decodeOutcome converts the answer to an operation, and checks what needs no model.
func decodeOutcome(kind Kind, answer Answer) (outcome, error) {
	switch kind {
	case KindLedgerRead:
		var ledger model.Ledger
		if err := decodeResult(answer, nil, &ledger); err != nil {
			return outcome{}, err
		}
		return outcome{}, checkLedgerInvariant(ledger)
	case KindEligibilityRead:
		var result eligibilityResult
		if err := decodeResult(answer, nil, &result); err != nil {
			return outcome{}, err
		}
		if !result.Eligible {
			return outcome{}, errors.New("the member is not eligible on a date of coverage")
		}
		return packCents(result.DeductibleMetCents, result.OutOfPocketCents)
	}
	if index := slices.Index(rejections, model.Rejection(answer.Rejection)); index > 0 {
		return outcome{rejectionIndex: uint8(index)}, nil
	}
	var result claimResult
	if err := decodeResult(answer, nil, &result); err != nil {
		return outcome{}, err
	}
	return result.packOutcome()
}

func checkLedgerInvariant(ledger model.Ledger) error {
	if ledger.PayoutIssuedCents-ledger.OverpaymentCents != ledger.PayableCents || ledger.OverpaymentCents < 0 ||
		ledger.PayoutSettledCents+ledger.PayoutFailedCents > ledger.PayoutIssuedCents {
		return fmt.Errorf("the ledger breaks its invariant: %+v", ledger)
	}
	return nil
}
