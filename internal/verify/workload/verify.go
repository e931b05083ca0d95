package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const proofConcurrency = 16

// VerifyOptions describe the payouts of a run.
type VerifyOptions struct {
	// CallLogPath is the gateway stub's call log.
	CallLogPath string
	// PayoutsPaused states that delivery was paused for the whole run, so no payout may have been sent.
	PayoutsPaused bool
	// HasNoAuditTree states that the backend has no proofs or roots, and that a leaf index orders only one member's commands.
	HasNoAuditTree bool
	// DeliveryTimeout bounds the time in which no payout of the run gets a result. The default is two minutes.
	DeliveryTimeout time.Duration
	// ObserveFirstCall, if set, receives the time of each payout's first call in the call log.
	ObserveFirstCall func(claimIndex int, callTime time.Time)
}

// Report counts what Verify checked.
type Report struct {
	// ClaimCount and ReversalCount count the accepted commands.
	ClaimCount               int   `json:"claims"`
	CrossPartitionClaimCount int   `json:"cross_partition_claims"`
	ReversalCount            int   `json:"reversals"`
	RejectionCount           int   `json:"rejections"`
	ReadCount                int   `json:"reads"`
	PlanPaidCents            int64 `json:"plan_paid_cents"`
	// IdenticalRetryCount counts repeats that returned the first receipt and result.
	IdenticalRetryCount int `json:"identical_retries"`
	// ExpiredRetryCount counts repeats of acknowledged commands that were refused as too old.
	ExpiredRetryCount int `json:"expired_retries"`
	// TooOldCount counts commands that never got a receipt; RanWithoutReceiptCount of them had run.
	TooOldCount            int `json:"too_old_commands"`
	RanWithoutReceiptCount int `json:"ran_without_receipt"`
	MemberYearCount        int `json:"member_years"`
	LedgerCount            int `json:"ledgers"`
	ProofCount             int `json:"proofs"`
	// ReplicaCount counts the replicas whose roots were compared. Replicas on nodes that do not answer are left out.
	ReplicaCount        int   `json:"replicas"`
	AppliedPayoutCount  int   `json:"applied_payouts"`
	AppliedPayoutCents  int64 `json:"applied_payout_cents"`
	DeclinedPayoutCount int   `json:"declined_payouts"`
}

// verifier holds the state of one call of Verify.
type verifier struct {
	*Run
	options VerifyOptions
	report  Report
	model   *model.Model
	// providers is indexed by provider.
	providers []providerState
	// modelPayoutCents is indexed by operation.
	modelPayoutCents []uint32
	// reversalTargets holds the index of each claim that a reversal names.
	reversalTargets map[int]bool
	// unorderedMembers holds each member with a command that ran without a receipt.
	unorderedMembers map[int]bool
	// memberYears holds a service date for each year in which a member has a command.
	memberYears map[memberYear]string
	// readStateEnds gives, for each answer to an eligibility read, one above the
	// greatest leaf that ended that state; 0 if no command ended it.
	readStateEnds map[memberState]uint64
}

type providerState struct {
	isUsed bool
	// isShared is set if other runs have commands for the provider too.
	isShared bool
	// isOrderUnknown is set if the receipts do not order the provider's commands.
	isOrderUnknown bool
	reversedCents  int64
	ledger         model.Ledger
	appliedCents   int64
	declinedCents  int64
}

// Verify checks every answer of the run and the cluster's final state. No
// operation may be in flight. Wrong answers are reported as a *ViolationError.
func (r *Run) Verify(ctx context.Context, options VerifyOptions) (Report, error) {
	v := &verifier{
		Run:              r,
		options:          options,
		report:           Report{IdenticalRetryCount: int(r.identicalRetryCount.Load()), ExpiredRetryCount: int(r.expiredRetryCount.Load())},
		model:            model.New(r.generator.fees),
		providers:        make([]providerState, r.generator.parameters.ProviderCount),
		modelPayoutCents: make([]uint32, r.records.getCount()),
		reversalTargets:  map[int]bool{},
		unorderedMembers: map[int]bool{},
		memberYears:      map[memberYear]string{},
		readStateEnds:    map[memberState]uint64{},
	}
	for _, step := range []func(context.Context) error{
		v.resolveTooOldCommands, v.replayCommands, v.checkMemberTotals, v.checkProofs,
		v.readLedgers, v.checkCallLog, v.checkLedgers, v.checkRoots,
	} {
		// A wrong answer makes later expectations meaningless.
		if err := r.violations.getError(); err != nil {
			return v.report, err
		}
		if err := step(ctx); err != nil {
			return v.report, fmt.Errorf("verify the run: %w", err)
		}
	}
	return v.report, r.violations.getError()
}

func (v *verifier) checkMemberTotals(ctx context.Context) error {
	operations := make([]Operation, 0, len(v.memberYears))
	for key, serviceDate := range v.memberYears {
		operations = append(operations, Operation{Kind: KindEligibilityRead, MemberIndex: key.memberIndex, ServiceDate: serviceDate})
	}
	v.report.MemberYearCount = len(operations)
	return v.queryAll(ctx, operations, func(operation Operation, answer Answer) error {
		observed, err := decodeOutcome(KindEligibilityRead, answer)
		enrollment := v.generator.GenerateEnrollment(operation.MemberIndex)
		expected := v.model.GetTotals(enrollment.MemberID, operation.ServiceDate)
		switch {
		case err != nil:
			v.violations.addf("member %d: %v", operation.MemberIndex, err)
		case observed.getTotals() != expected:
			v.violations.addf("member %d: its totals for %s are %+v, expected %+v",
				operation.MemberIndex, operation.ServiceDate, observed.getTotals(), expected)
		case expected.DeductibleMetCents > enrollment.DeductibleCents || expected.OutOfPocketCents > enrollment.OutOfPocketMaxCents:
			v.violations.addf("member %d: its totals %+v exceed the limits of its plan", operation.MemberIndex, expected)
		}
		return nil
	})
}

// queryAll sends each read and passes its answer to handle, which must be safe for concurrent use.
func (v *verifier) queryAll(ctx context.Context, operations []Operation, handle func(Operation, Answer) error) error {
	buildRequest := func(index int) (request Request) {
		request.Handler, request.Body = v.generator.EncodeRequest(operations[index])
		return request
	}
	return v.sendAll(ctx, len(operations), buildRequest, func(index int, answer Answer, err error) error {
		if err != nil {
			return err
		}
		return handle(operations[index], answer)
	})
}

func (v *verifier) checkProofs(ctx context.Context) error {
	if v.options.HasNoAuditTree {
		return nil
	}
	var tasks errgroup.Group
	tasks.SetLimit(proofConcurrency)
	for _, receipt := range slices.Concat(v.sampledReceipts, v.latestReceipts) {
		if receipt.TreeSize == 0 {
			continue
		}
		v.report.ProofCount++
		tasks.Go(func() error {
			if err := v.backend.VerifyProof(ctx, receipt); err != nil && ctx.Err() == nil {
				v.violations.addf("the proof of leaf %d on partition %d: %v", receipt.LeafIndex, receipt.Partition, err)
			}
			return ctx.Err()
		})
	}
	return tasks.Wait()
}

// checkRoots compares the replicas' roots with the latest receipt, and with each other at the latest size.
func (v *verifier) checkRoots(ctx context.Context) error {
	if v.options.HasNoAuditTree {
		return nil
	}
	for partition, receipt := range v.latestReceipts {
		roots, err := v.backend.ReadRoots(ctx, partition, 0)
		if err != nil {
			return err
		}
		v.report.ReplicaCount += len(roots)
		if countDistinctRoots(roots) != 1 {
			v.violations.addf("partition %d: its replicas' latest roots are %v, expected one root", partition, roots)
		}
		if receipt.TreeSize == 0 {
			continue
		}
		if roots, err = v.backend.ReadRoots(ctx, partition, receipt.TreeSize); err != nil {
			return err
		}
		if roots["receipt"] = receipt.AuditRoot; countDistinctRoots(roots) != 1 {
			v.violations.addf("partition %d: the roots at tree size %d are %v, expected one root", partition, receipt.TreeSize, roots)
		}
	}
	return nil
}

func countDistinctRoots(roots map[string]client.Hash) int {
	distinct := map[client.Hash]bool{}
	for _, root := range roots {
		distinct[root] = true
	}
	return len(distinct)
}
