package fairshare

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

const limit = 8000

// reserveAllSlots returns the slots that caller can get.
func reserveAllSlots(budget *Budget, caller Caller) (slots []*Account) {
	for slot := budget.ReserveSlot(caller, limit); slot != nil; slot = budget.ReserveSlot(caller, limit) {
		slots = append(slots, slot)
	}
	return slots
}

func TestShareOfOneCaller(t *testing.T) {
	for class, expectedCount := range map[Class]int{ClassOperator: 8000, ClassService: 5600, ClassTenant: 1500} {
		budget := NewBudget(75)
		slots := reserveAllSlots(budget, Caller{Class: class})
		require.Len(t, slots, expectedCount)
		for _, slot := range slots {
			slot.Close(1)
		}
		require.Zero(t, budget.GetUsedCount())
		require.Empty(t, budget.accounts)
	}
}

func TestEachClassLeavesAReserveForTheNext(t *testing.T) {
	budget := NewBudget(75)
	for class, maxUsedCount := range []int64{6000, 7000} {
		for index := range 100 {
			slots := reserveAllSlots(budget, Caller{Class: ClassTenant - Class(class), Name: strconv.Itoa(index)})
			require.True(t, len(slots) > 0 || index > 3)
		}
		require.InDelta(t, maxUsedCount-2, budget.GetUsedCount(), 2)
	}
	require.GreaterOrEqual(t, len(reserveAllSlots(budget, Caller{Class: ClassOperator})), 1000)
}
