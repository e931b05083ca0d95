package eligibility

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoinsuranceDoesNotOverflow(t *testing.T) {
	remaining := RemainingBenefits{CoinsurancePercent: 99, OutOfPocketCents: math.MaxInt64}
	require.EqualValues(t, 9131138316486228048, remaining.ComputeShare(math.MaxInt64).CoinsuranceCents)
}

// The oracle keeps each charge's date, and knows nothing of how totals move. It counts a charge whose date
// has ever lacked coverage in any plan year or in none, since no claim is adjudicated again.
func TestAcceptedUpdatesKeepEachChargeInThePlanYearOfItsDate(t *testing.T) {
	const firstMonthIndex, monthCount = 12 * 2027, 36
	formatDate := func(monthIndex, day int) string {
		return fmt.Sprintf("%d-%02d-%02d", monthIndex/12, monthIndex%12+1, day)
	}
	random, movedCount := rand.New(rand.NewPCG(1, 1)), 0
	generatePlan := func() Plan {
		first := firstMonthIndex + random.IntN(monthCount)
		return Plan{
			DeductibleCents: math.MaxInt64, OutOfPocketMaxCents: math.MaxInt64, PlanYearStartMonth: []int{0, 1, 4, 7}[random.IntN(4)],
			CoverageStart: formatDate(first, 1), CoverageEnd: formatDate(first+random.IntN(14), 28),
		}
	}
	for range 20_000 {
		member, chargeBitsByMonth, exactBits := Member{Plan: generatePlan()}, map[int]int64{}, int64(0)
		for step := range 24 {
			updated := member
			updated.Accumulators, updated.EarlierPeriods = slices.Clone(member.Accumulators), slices.Clone(member.EarlierPeriods)
			switch monthIndex := firstMonthIndex + random.IntN(monthCount); random.IntN(8) {
			case 0:
				_ = member.addPeriod(generatePlan())
			case 1, 2, 3:
				if updated.replacePeriod(generatePlan()) == nil {
					member = updated
				}
			default:
				date, _ := ParseDate("service_date", formatDate(monthIndex, 15))
				if _, _, err := member.ChargeShare(formatDate(monthIndex, 15), date, 1<<step); err == nil {
					chargeBitsByMonth[monthIndex], exactBits = chargeBitsByMonth[monthIndex]|1<<step, exactBits|1<<step
				}
			}
			for monthIndex, chargeBits := range chargeBitsByMonth {
				plan := member.findPlan(formatDate(monthIndex, 15))
				if !plan.coversDate(formatDate(monthIndex, 15)) {
					exactBits &^= chargeBits
				}
				if totalBits, _, _ := member.sumSpending(plan.getPlanYear(monthIndex)); chargeBits&exactBits&^totalBits != 0 {
					t.Fatalf("the plan year of month %d lacks a charge: %+v", monthIndex, member)
				}
			}
		}
		if slices.ContainsFunc(member.Accumulators, func(a Accumulator) bool { return a.StartOffsetMonths != a.OriginalOffsetMonths }) {
			movedCount++
		}
	}
	require.Greater(t, movedCount, 100)
}
