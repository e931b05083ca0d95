package modulebuild

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestMemberOfAnEarlierVersionWithManyLongClaimIDsCanSubmitClaims(t *testing.T) {
	const memberAddress, claimsAddress = "member:r05/M17 member ", "member:r05/M17 claims "
	fixture := newClaimsFixture(t)
	fixture.callJSON("submit_claim", formatClaim("1", 1))
	for index := range 9000 {
		fixture.rows[claimsAddress+fmt.Sprintf("C%0199d", index)] = fixture.rows[claimsAddress+"1"]
	}
	// Field 8 is the generation.
	earlierRow, isCurrent := bytes.CutSuffix(fixture.rows[memberAddress], []byte("\x40\x04"))
	require.True(t, isCurrent)
	fixture.rows[memberAddress], fixture.isFrozen = earlierRow, true
	for claimID, expectedCode := range map[string]string{fmt.Sprintf("C%0199d", 9000): "", fmt.Sprintf("c%0199d", 8999): "duplicate_claim"} {
		outcome, err := fixture.program.Invoke(fixture.buildInvocation("submit_claim", formatClaim(claimID, 1)), fixture)
		require.NoError(t, err)
		require.Equal(t, expectedCode, outcome.Rejection.GetCode())
	}
}

func TestRollbackToAVersionThatWouldPayWronglyIsRefused(t *testing.T) {
	for directory, fieldNames := range map[string][]string{
		"":                     {"earlier_periods", "dated_fees", "corrections", "reserved_cents", "shared_claim_id"},
		"modules/eligibility":  {"earlier_periods"},
		"modules/adjudication": {"dated_fees", "shared_claim_id"},
		"modules/payout":       {"corrections", "reserved_cents"},
	} {
		artifact, err := Build(t.Context(), "../../../examples/claims/"+directory)
		require.NoError(t, err)
		current := &wire.Manifest{}
		require.NoError(t, current.UnmarshalVT(artifact.Manifest))
		for _, fieldName := range fieldNames {
			earlier := current.CloneVT()
			earlier.Required = nil
			for _, entityType := range earlier.EntityTypes {
				for _, table := range entityType.Tables {
					table.Row = slices.DeleteFunc(table.Row, func(field *wire.Field) bool { return field.Name == fieldName })
				}
			}
			require.ErrorContains(t, schema.CheckRollback(schematest.NewCatalog(earlier, current), earlier), fieldName, directory)
		}
	}
}
