package adjudication

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
)

func TestCoinsuranceDoesNotOverflow(t *testing.T) {
	amounts := Amounts{AllowedCents: math.MaxInt64}
	amounts.ShareCost(eligibility.RemainingBenefits{CoinsurancePercent: 99, OutOfPocketCents: math.MaxInt64})
	require.EqualValues(t, 9131138316486228048, amounts.CoinsuranceCents)
}
