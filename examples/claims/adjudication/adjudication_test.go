package adjudication

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
)

func TestFindNextVariantReturnsTheLeastOneNotBelowTheKey(t *testing.T) {
	variants := []string{"B1B", "B1b", "b1B", "b1b"}
	rapid.Check(t, func(t *rapid.T) {
		key, expected := rapid.StringMatching(`[ABCabc]?[012]?[ABCabc]{0,2}`).Draw(t, "key"), ""
		for _, variant := range variants {
			if expected == "" && variant >= key {
				expected = variant
			}
		}
		require.Equal(t, expected, (&variantPattern{upper: "B1B", lower: "b1b"}).findNextStart(key))
	})
}

func TestCoinsuranceDoesNotOverflow(t *testing.T) {
	amounts := Amounts{AllowedCents: math.MaxInt64}
	amounts.ShareCost(eligibility.RemainingBenefits{CoinsurancePercent: 99, OutOfPocketCents: math.MaxInt64})
	require.EqualValues(t, 9131138316486228048, amounts.CoinsuranceCents)
}
