package workload

import (
	"cmp"
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

type memberYear struct {
	memberIndex int
	year        string
}

type memberState struct {
	memberYear
	totals model.Totals
}

func getMemberYear(operation Operation) memberYear {
	return memberYear{operation.MemberIndex, operation.ServiceDate[:len("2006")]}
}

// resolveTooOldCommands asks get_claim whether each command without a receipt ran.
func (v *verifier) resolveTooOldCommands(ctx context.Context) error {
	var indexes []int
	reversedClaims := map[int]bool{}
	for index := range v.records.getCount() {
		record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
		switch {
		case record.state == stateTooOld || record.state == stateRanWithoutReceipt:
			indexes = append(indexes, index)
		case record.state == stateUnanswered && operation.Kind != KindRetry:
			v.violations.addf("operation %d has no final answer", index)
		case operation.Kind == KindReversal && record.outcome.getRejection() == "":
			reversedClaims[operation.ClaimIndex] = true
		}
	}
	v.report.TooOldCount = len(indexes)
	results := make([]claimResult, len(indexes))
	buildRequest := func(position int) Request {
		claim := v.generator.GenerateClaim(v.generator.GenerateOperation(indexes[position]))
		return Request{Handler: "get_claim", Body: encodeJSON(map[string]string{"claim_id": claim.ClaimID, "member_id": claim.MemberID})}
	}
	err := v.sendAll(ctx, len(indexes), buildRequest, func(position int, answer Answer, err error) error {
		if err == nil && model.Rejection(answer.Rejection) == model.UnknownClaim {
			return nil
		}
		return decodeResult(answer, err, &results[position])
	})
	if err != nil {
		return err
	}
	for position, index := range indexes {
		v.resolveTooOldCommand(index, &results[position], reversedClaims)
	}
	return nil
}

func (v *verifier) resolveTooOldCommand(index int, result *claimResult, reversedClaims map[int]bool) {
	record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
	if result.Status == "" {
		return
	}
	if operation.Kind == KindReversal {
		if result.Status != "reversed" || reversedClaims[operation.ClaimIndex] {
			return
		}
		reversedClaims[operation.ClaimIndex] = true
	}
	var err error
	if record.outcome, err = result.packOutcome(); err != nil {
		v.violations.addf("operation %d: get_claim: %v", index, err)
	}
	record.state = stateRanWithoutReceipt
	v.unorderedMembers[operation.MemberIndex] = true
	v.report.RanWithoutReceiptCount++
}

// replayCommands runs the commands through the model, in the order of their home sequences.
func (v *verifier) replayCommands(ctx context.Context) error {
	for index := range v.generator.parameters.MemberCount {
		v.model.EnrollMember(v.generator.GenerateEnrollment(index))
	}
	for index := range v.providers {
		v.providers[index].isShared = v.generator.isSharedProvider(index)
		v.model.RegisterProvider(v.generator.FormatProviderID(index))
	}
	partitionCommands, unorderedCommands, reads := v.groupOperations()
	v.checkDistinctLeaves(partitionCommands)
	for _, indexes := range partitionCommands {
		getSequence := func(index int) uint64 { return v.records.getRecord(index).homeSequence }
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getSequence(a), getSequence(b)) })
		lastIndexByMember := map[int]int{}
		for _, index := range indexes {
			member := v.generator.GenerateOperation(index).MemberIndex
			if last, found := lastIndexByMember[member]; found && getSequence(last) == getSequence(index) {
				v.violations.addf("operations %d and %d of member %d have the same home sequence %d", last, index, member, getSequence(index))
			}
			lastIndexByMember[member] = index
			v.replayCommand(index)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	// A reversal's index is above that of its claim.
	for _, index := range unorderedCommands {
		v.replayCommand(index)
	}
	for _, index := range reads {
		v.checkEligibilityRead(index)
	}
	return nil
}

// checkDistinctLeaves takes the commands of each home.
func (v *verifier) checkDistinctLeaves(partitionCommands [][]int) {
	commandsByTree := make([][]int, len(partitionCommands))
	for home, indexes := range partitionCommands {
		for _, index := range indexes {
			partition := home
			if v.records.getRecord(index).isLeafRemote {
				partition = v.generator.getDecider(v.generator.GenerateOperation(index))
			}
			commandsByTree[partition] = append(commandsByTree[partition], index)
		}
	}
	getLeafIndex := func(index int) uint64 { return v.records.getRecord(index).getLeafIndex() }
	for partition, indexes := range commandsByTree {
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getLeafIndex(a), getLeafIndex(b)) })
		for position, index := range indexes {
			if position > 0 && getLeafIndex(index) == getLeafIndex(indexes[position-1]) {
				v.violations.addf("operations %d and %d have the same leaf %d on partition %d", indexes[position-1], index, getLeafIndex(index), partition)
			}
		}
	}
}

// groupOperations returns the indexes of the operations that ran.
func (v *verifier) groupOperations() (partitionCommands [][]int, unorderedCommands, eligibilityReads []int) {
	partitionCommands = make([][]int, v.generator.GetPartitionCount())
	for index := range v.records.getCount() {
		record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
		if record.state == stateUnanswered {
			continue
		}
		isUnordered := v.unorderedMembers[operation.MemberIndex]
		if operation.Kind.IsRead() {
			v.report.ReadCount++
			if operation.Kind == KindEligibilityRead && !isUnordered {
				eligibilityReads = append(eligibilityReads, index)
				v.readStateEnds[memberState{getMemberYear(operation), record.outcome.getTotals()}] = 0
			}
			continue
		}
		// The entities of a command that did not run are checked too: it must have changed neither.
		provider := &v.providers[operation.ProviderIndex]
		provider.isUsed = true
		v.memberYears[getMemberYear(operation)] = operation.ServiceDate
		if record.state == stateTooOld {
			continue
		}
		provider.isOrderUnknown = provider.isOrderUnknown || operation.CrossPartition || isUnordered || v.options.HasNoAuditTree
		if operation.Kind == KindReversal {
			v.reversalTargets[operation.ClaimIndex] = true
		}
		if isUnordered {
			unorderedCommands = append(unorderedCommands, index)
		} else {
			partitionCommands[operation.HomePartition] = append(partitionCommands[operation.HomePartition], index)
		}
	}
	return partitionCommands, unorderedCommands, eligibilityReads
}

func (v *verifier) replayCommand(index int) {
	record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
	claim := v.generator.GenerateClaim(operation)
	if len(v.readStateEnds) > 0 {
		state := memberState{getMemberYear(operation), v.model.GetTotals(claim.MemberID, claim.ServiceDate)}
		if _, wasRead := v.readStateEnds[state]; wasRead {
			v.readStateEnds[state] = record.homeSequence + 1
		}
	}
	var expected model.Amounts
	var expectedRejection model.Rejection
	if operation.Kind == KindClaim {
		expected, expectedRejection = v.replayClaim(index, operation, &claim)
	} else {
		expected, expectedRejection = v.replayReversal(record.outcome.getRejection(), operation, &claim)
	}
	if expectedRejection != "" {
		v.report.RejectionCount++
	}
	if record.outcome.getRejection() != expectedRejection || record.outcome.getAmounts() != expected {
		v.violations.addf("operation %d (member %d, leaf %d): its result is %+v with rejection %q, expected %+v with rejection %q",
			index, operation.MemberIndex, record.getLeafIndex(), record.outcome.getAmounts(), record.outcome.getRejection(), expected, expectedRejection)
	}
}

func (v *verifier) replayClaim(index int, operation Operation, claim *model.Claim) (model.Amounts, model.Rejection) {
	amounts, rejection := v.model.AdjudicateClaim(claim)
	if rejection != "" {
		return amounts, rejection
	}
	if v.unorderedMembers[operation.MemberIndex] {
		// The member's share depends on the unknown order; checkMemberTotals checks its sum.
		observed := v.records.getRecord(index).outcome.getAmounts()
		amounts.DeductibleCents, amounts.CoinsuranceCents = observed.DeductibleCents, observed.CoinsuranceCents
		amounts.PlanPaidCents = amounts.AllowedCents - amounts.DeductibleCents - amounts.CoinsuranceCents
	}
	v.modelPayoutCents[index] = uint32(v.model.CommitClaim(claim, amounts))
	if !v.reversalTargets[index] {
		v.model.ForgetClaim(claim.ClaimID, claim.MemberID)
	}
	v.report.ClaimCount++
	v.report.PlanPaidCents += amounts.PlanPaidCents
	if operation.CrossPartition {
		v.report.CrossPartitionClaimCount++
	}
	return amounts, ""
}

func (v *verifier) replayReversal(observed model.Rejection, operation Operation, claim *model.Claim) (model.Amounts, model.Rejection) {
	dependsOnOrder := observed == model.UnknownClaim || observed == model.AlreadyReversed
	if dependsOnOrder && v.unorderedMembers[operation.MemberIndex] {
		return model.Amounts{}, observed
	}
	amounts, rejection := v.model.ReverseClaim(claim.ClaimID, claim.MemberID, claim.ProviderID)
	if rejection == "" {
		v.report.ReversalCount++
		v.providers[operation.ProviderIndex].reversedCents += amounts.PlanPaidCents
	}
	return amounts, rejection
}

// checkEligibilityRead checks that a strong read returned a state of its
// member that outlasted every command acknowledged before the read was sent.
func (v *verifier) checkEligibilityRead(index int) {
	record, operation := v.records.getRecord(index), v.generator.GenerateOperation(index)
	observed := record.outcome.getTotals()
	if observed == v.model.GetTotals(v.generator.FormatMemberID(operation.MemberIndex), operation.ServiceDate) {
		return
	}
	if v.readStateEnds[memberState{getMemberYear(operation), observed}] <= record.homeSequence {
		v.violations.addf("operation %d: a strong read of member %d returned %+v, which is stale or never existed",
			index, operation.MemberIndex, observed)
	}
}
