package eligibility

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoinsuranceDoesNotOverflow(t *testing.T) {
	remaining := RemainingBenefits{CoinsurancePercent: 99, OutOfPocketCents: math.MaxInt64}
	require.EqualValues(t, 9131138316486228048, remaining.ComputeShare(math.MaxInt64).CoinsuranceCents)
}
