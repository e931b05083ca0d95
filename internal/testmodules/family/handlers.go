package main

import "github.com/nivara-health/quorate/sdk"

var (
	errUnknownFamily = sdk.Reject("unknown_family", "no family has this family_id")
	errUnknownMember = sdk.Reject("unknown_member", "no member has this member_id")
	errAlreadyExists = sdk.Reject("already_exists", "an entity has this ID")
)

type familyRequest struct {
	FamilyID string `quorate:"1,family_id"`
}

type createFamilyRequest struct {
	familyRequest
	DeductibleCents int64 `quorate:"2,deductible_cents"`
}

func createFamily(ctx *sdk.Context, request createFamilyRequest) (sdk.Empty, error) {
	if _, found := families.Get(ctx, request.FamilyID); found {
		return sdk.Empty{}, errAlreadyExists
	}
	families.Put(ctx, request.FamilyID, family{DeductibleCents: request.DeductibleCents})
	return sdk.Empty{}, nil
}

func getFamily(ctx *sdk.Context, request familyRequest) (family, error) {
	row, found := families.Get(ctx, request.FamilyID)
	if !found {
		return row, errUnknownFamily
	}
	return row, nil
}

type enrollMemberRequest struct {
	familyRequest
	MemberID string `quorate:"2,member_id"`
}

func enrollMember(ctx *sdk.Context, request enrollMemberRequest) (sdk.Empty, error) {
	if _, found := families.Get(ctx, request.FamilyID); !found {
		return sdk.Empty{}, errUnknownFamily
	}
	if _, found := members.Get(ctx, request.MemberID); found {
		return sdk.Empty{}, errAlreadyExists
	}
	members.Put(ctx, request.MemberID, member{FamilyID: request.FamilyID})
	familyMembers.Put(ctx, request.FamilyID, request.MemberID, familyMember{})
	return sdk.Empty{}, nil
}

type summaryRequest struct {
	MemberID    string `quorate:"1,member_id"`
	ProviderID  string `quorate:"2,provider_id"`
	ServiceDate string `quorate:"3,service_date"`
}

func (r *summaryRequest) getYear() string { return r.ServiceDate[:min(4, len(r.ServiceDate))] }

type claimRequest struct {
	summaryRequest
	ClaimID     string `quorate:"4,claim_id"`
	BilledCents int64  `quorate:"5,billed_cents"`
	// RebateCents, if positive, is paid by an intent of the home entity.
	RebateCents int64 `quorate:"6,rebate_cents,optional"`
}

type claimResult struct {
	DeductibleCents int64 `quorate:"1,deductible_cents"`
	PlanPaidCents   int64 `quorate:"2,plan_paid_cents"`
}

// submitClaim validates billed_cents after its writes, so that tests can observe their rollback.
func submitClaim(ctx *sdk.Context, request claimRequest) (claimResult, error) {
	memberRow, found := members.Get(ctx, request.MemberID)
	if !found {
		return claimResult{}, errUnknownMember
	}
	memberRow.ClaimCount++
	members.Put(ctx, request.MemberID, memberRow)

	familyRow, _ := families.Get(ctx, memberRow.FamilyID)
	deductibleCents := min(request.BilledCents, familyRow.DeductibleCents-familyRow.DeductibleMetCents)
	familyRow.DeductibleMetCents += deductibleCents
	familyRow.ClaimCount++
	families.Put(ctx, memberRow.FamilyID, familyRow)

	yearRow, _ := memberYears.Get(ctx, request.MemberID, request.getYear())
	yearRow.DeductibleCents += deductibleCents
	memberYears.Put(ctx, request.MemberID, request.getYear(), yearRow)

	ledgerRow, _ := ledgers.Get(ctx, request.ProviderID)
	ledgerRow.ClaimCount++
	ledgerRow.PayableCents += request.BilledCents - deductibleCents
	ledgers.Put(ctx, request.ProviderID, ledgerRow)

	if request.RebateCents > 0 {
		rebates.Emit(ctx, request.MemberID, sdk.EffectKey(request.ClaimID),
			rebate{request.ClaimID, request.MemberID, request.ProviderID, "member-account", request.RebateCents})
	}
	if request.BilledCents < 0 {
		return claimResult{}, sdk.Reject("invalid_claim", "billed_cents is negative")
	}
	return claimResult{deductibleCents, request.BilledCents - deductibleCents}, nil
}

type familyClaimRequest struct {
	claimRequest
	FamilyID string `quorate:"7,family_id"`
}

// submitFamilyClaim uses family_id only as a declaration: a wrong one changes no result.
func submitFamilyClaim(ctx *sdk.Context, request familyClaimRequest) (claimResult, error) {
	return submitClaim(ctx, request.claimRequest)
}

func recordRebateResult(ctx *sdk.Context, result sdk.EffectResult[rebate]) error {
	row, _ := members.Get(ctx, result.EntityID)
	if result.Applied {
		row.RebateSettledCents += result.Payload.AmountCents
	} else {
		row.RebateFailedCents += result.Payload.AmountCents
	}
	members.Put(ctx, result.EntityID, row)
	return nil
}

type summary struct {
	Member   member     `quorate:"1,member"`
	Year     memberYear `quorate:"2,year"`
	Family   family     `quorate:"3,family"`
	Provider ledger     `quorate:"4,provider"`
}

func getSummary(ctx *sdk.Context, request summaryRequest) (result summary, err error) {
	var found bool
	if result.Member, found = members.Get(ctx, request.MemberID); !found {
		return result, errUnknownMember
	}
	result.Year, _ = memberYears.Get(ctx, request.MemberID, request.getYear())
	result.Family, _ = families.Get(ctx, result.Member.FamilyID)
	result.Provider, _ = ledgers.Get(ctx, request.ProviderID)
	return result, nil
}

type relativesRequest struct {
	MemberID string `quorate:"1,member_id"`
	Cursor   string `quorate:"2,cursor,optional"`
	Limit    int    `quorate:"3,limit,optional"`
}

type relativesPage struct {
	MemberIDs  []string `quorate:"1,member_ids"`
	NextCursor string   `quorate:"2,next_cursor"`
}

// listRelatives reads a range of the discovered family. The member is one of the relatives.
func listRelatives(ctx *sdk.Context, request relativesRequest) (relativesPage, error) {
	row, found := members.Get(ctx, request.MemberID)
	if !found {
		return relativesPage{}, errUnknownMember
	}
	page := familyMembers.Scan(ctx, row.FamilyID, sdk.Range{Start: request.Cursor, Limit: request.Limit})
	result := relativesPage{NextCursor: page.NextStart}
	for _, entry := range page.Entries {
		result.MemberIDs = append(result.MemberIDs, entry.Key)
	}
	return result, nil
}

// countRelatives stores the size of the page in the member's row.
func countRelatives(ctx *sdk.Context, request relativesRequest) (member, error) {
	page, err := listRelatives(ctx, request)
	if err != nil {
		return member{}, err
	}
	row, _ := members.Get(ctx, request.MemberID)
	row.RelativeCount = int64(len(page.MemberIDs))
	members.Put(ctx, request.MemberID, row)
	return row, nil
}
