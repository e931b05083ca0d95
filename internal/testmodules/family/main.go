// Command family is a test module with a family deductible. A claim finds its
// family through the member's row, so it can involve three partitions.
package main

import "github.com/nivara-health/quorate/sdk"

var (
	familyEntity = sdk.NewEntityType("family")
	families     = sdk.NewRecord[family](familyEntity, "family")
	// familyMembers is keyed by member ID.
	familyMembers = sdk.NewTable[familyMember](familyEntity, "members")

	memberEntity = sdk.NewEntityType("family_member")
	members      = sdk.NewRecord[member](memberEntity, "member")
	// memberYears is keyed by year.
	memberYears = sdk.NewTable[memberYear](memberEntity, "years")
	rebates     = sdk.NewEffect[rebate](memberEntity, "family_rebate", "bank")

	providerEntity = sdk.NewEntityType("family_provider")
	ledgers        = sdk.NewRecord[ledger](providerEntity, "ledger")
)

var (
	declaredFamily   = familyEntity.Declare("{family_id}", families.Declare())
	declaredMember   = memberEntity.Declare("{member_id}", members.Declare())
	memberWithYear   = memberEntity.Declare("{member_id}", members.Declare(), memberYears.Declare("{service_date:4}"))
	declaredProvider = providerEntity.Declare("{provider_id}", ledgers.Declare())
)

var module = &sdk.Module{
	Name:        "family",
	EntityTypes: []*sdk.EntityType{familyEntity, memberEntity, providerEntity},
	Handlers: []sdk.Handler{
		sdk.Command("create_family", createFamily, declaredFamily),
		sdk.Command("enroll_member", enrollMember, declaredMember, declaredFamily),
		// The family is discovered.
		sdk.Command("submit_claim", submitClaim, memberWithYear, declaredProvider).RequireTenant("provider_id"),
		// The family is declared.
		sdk.Command("submit_family_claim", submitFamilyClaim, memberWithYear, declaredFamily, declaredProvider).RequireTenant("provider_id"),
		sdk.Query("get_family", getFamily, declaredFamily),
		sdk.Query("get_summary", getSummary, memberWithYear, declaredProvider),
		sdk.Query("list_relatives", listRelatives, declaredMember),
		// The same range read, on the transaction path of a command.
		sdk.Command("count_relatives", countRelatives, declaredMember),
		rebates.Callback("record_rebate_result", recordRebateResult).UpdateWhenApplied(sdk.RowUpdate{
			Rows: []sdk.RowDeclaration{members.Declare()},
			// The condition leaves some applied results to the callback.
			Conditions:  []string{"member.claim_count != 2"},
			Assignments: []string{"member.rebate_settled_cents += payload.amount_cents"},
		}),
	},
}

func init() { sdk.Register(module) }

func main() {}

type family struct {
	sdk.UnknownFields
	DeductibleCents    int64 `quorate:"1,deductible_cents"`
	DeductibleMetCents int64 `quorate:"2,deductible_met_cents"`
	ClaimCount         int64 `quorate:"3,claim_count"`
}

type familyMember struct{ sdk.UnknownFields }

type member struct {
	sdk.UnknownFields
	FamilyID           string `quorate:"1,family_id"`
	ClaimCount         int64  `quorate:"2,claim_count"`
	RebateSettledCents int64  `quorate:"3,rebate_settled_cents"`
	RebateFailedCents  int64  `quorate:"4,rebate_failed_cents"`
	RelativeCount      int64  `quorate:"5,relative_count"`
}

type memberYear struct {
	sdk.UnknownFields
	DeductibleCents int64 `quorate:"1,deductible_cents"`
}

type ledger struct {
	sdk.UnknownFields
	ClaimCount   int64 `quorate:"1,claim_count"`
	PayableCents int64 `quorate:"2,payable_cents"`
}

// rebate has the body that the gateway stub expects.
type rebate struct {
	ClaimID     string `quorate:"1,claim_id"`
	MemberID    string `quorate:"2,member_id"`
	ProviderID  string `quorate:"3,provider_id"`
	BankAccount string `quorate:"4,bank_account"`
	AmountCents int64  `quorate:"5,amount_cents"`
}
