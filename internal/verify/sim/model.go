package sim

// The model shares no code with the handlers. A family's deductible is zero or
// never met, so claims commute, and the state is a sum over the executed ones.

import (
	"fmt"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	membersPerFamily = 2
	memberCount      = 5 * membersPerFamily
	// Families from sharedProvider on use that provider. Each other family has its own.
	sharedProvider = 3
)

// member is an index below memberCount.
type member int

func (m member) getFamily() int        { return int(m) / membersPerFamily }
func (m member) getProvider() int      { return min(m.getFamily(), sharedProvider) }
func (m member) getID() string         { return "m" + strconv.Itoa(int(m)) }
func (m member) getFamilyID() string   { return "f" + strconv.Itoa(m.getFamily()) }
func (m member) getProviderID() string { return "p" + strconv.Itoa(m.getProvider()) }

func (m member) getDeductibleCents() int64 { return int64(m.getFamily()%2) << 50 }

// claim is one command with all its attempts.
type claim struct {
	index   int
	member  member
	command *wire.Command
	// A negative billedCents is rejected after the handler's writes.
	billedCents, rebateCents int64
	startTime                time.Duration
	// unrefusedCount counts the attempts that were not answered as never executed.
	unrefusedCount                    int
	receipt                           *wire.Receipt
	firstReceiptTime, lastReceiptTime time.Duration
	// discardTime, unless it is 0, is the time of the first restore that reported a receipt of the claim as lost.
	discardTime time.Duration
	// resubmission, if set, has submitted the same claim ID under a new command ID.
	resubmission *claim
	// isResolved is true once the operator has tried to resolve the claim's intent.
	isResolved bool

	// isExecuted is true if the final audit tree holds the claim, from the entry at logIndex.
	isExecuted bool
	logIndex   uint64
	// The gateway's log gives the remaining fields.
	effectKey          string
	isPaid, isDeclined bool
}

// receiptPosition formats a receipt without its hashes.
type receiptPosition struct{ *wire.Receipt }

func (r receiptPosition) String() string {
	return fmt.Sprintf("partition %d, epoch %d, log index %d, leaf %d", r.GetPartition(), r.GetEpoch(), r.GetLogIndex(), r.GetLeafIndex())
}

type claimResult struct {
	DeductibleCents int64 `json:"deductible_cents"`
	PlanPaidCents   int64 `json:"plan_paid_cents"`
}

func (c *claim) getExpectedResult() claimResult {
	if c.member.getDeductibleCents() == 0 {
		return claimResult{PlanPaidCents: c.billedCents}
	}
	return claimResult{DeductibleCents: c.billedCents}
}

// read is a successful query. Only summary.Family is set unless isSummary.
type read struct {
	member                   member
	isSummary, isSessionRead bool
	startTime, endTime       time.Duration
	summary                  summary
	token                    []byte
	// wasLedInKeptEpoch is the result of isLedInKeptEpoch at endTime.
	wasLedInKeptEpoch bool
	// These are what the session had observed at startTime.
	sessionClaims     []*claim
	sessionReads      []*read
	sessionTokenTimes []time.Duration
}

// summary is the state of a member, of its family and of its provider.
type summary struct {
	Member struct {
		ClaimCount         int64 `json:"claim_count"`
		RebateSettledCents int64 `json:"rebate_settled_cents"`
		RebateFailedCents  int64 `json:"rebate_failed_cents"`
	} `json:"member"`
	Year struct {
		DeductibleCents int64 `json:"deductible_cents"`
	} `json:"year"`
	Family struct {
		DeductibleMetCents int64 `json:"deductible_met_cents"`
		ClaimCount         int64 `json:"claim_count"`
	} `json:"family"`
	Provider struct {
		ClaimCount   int64 `json:"claim_count"`
		PayableCents int64 `json:"payable_cents"`
	} `json:"provider"`
}

// computeSummary returns the state of m after the claims that isIncluded selects and their callbacks.
func computeSummary(m member, claims []*claim, isIncluded func(*claim) bool) (total summary) {
	for _, c := range claims {
		if c.member.getProvider() != m.getProvider() || c.billedCents < 0 || !isIncluded(c) {
			continue
		}
		result := c.getExpectedResult()
		total.Provider.ClaimCount++
		total.Provider.PayableCents += result.PlanPaidCents
		if c.member.getFamily() == m.getFamily() {
			total.Family.ClaimCount++
			total.Family.DeductibleMetCents += result.DeductibleCents
		}
		if c.member != m {
			continue
		}
		total.Member.ClaimCount++
		total.Year.DeductibleCents += result.DeductibleCents
		if c.isPaid {
			total.Member.RebateSettledCents += c.rebateCents
		} else {
			total.Member.RebateFailedCents += c.rebateCents
		}
	}
	return total
}

// isAtMost compares the fields that every claim raises and that r has read.
func (r *read) isAtMost(a, b summary) bool {
	return a.Family.ClaimCount <= b.Family.ClaimCount && a.Family.DeductibleMetCents <= b.Family.DeductibleMetCents &&
		(!r.isSummary || a.Member.ClaimCount <= b.Member.ClaimCount && a.Year.DeductibleCents <= b.Year.DeductibleCents &&
			a.Provider.ClaimCount <= b.Provider.ClaimCount && a.Provider.PayableCents <= b.Provider.PayableCents)
}
