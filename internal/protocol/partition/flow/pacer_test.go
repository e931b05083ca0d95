package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerDelaysOnlyBusyPartitionsOfBusyNodes(t *testing.T) {
	const slotStart, offset = int64(1000 * time.Second), int64(100 * time.Microsecond)
	var pacer Pacer
	for index, row := range []struct {
		itemRate int
		expected time.Duration
	}{
		{minPacedItemRate - 1, 0},
		{minPacedItemRate, minSlot - time.Duration(offset)},
		{2 * minPacedItemRate, 2*minSlot - time.Duration(offset)},
		{1000 * minPacedItemRate, maxSlot - time.Duration(offset)},
		{1, 0},
	} {
		pacer.RecordItems(row.itemRate, time.Duration(index+1)*time.Second)
		require.Equal(t, row.expected, pacer.GetDelay(slotStart, slotStart+offset), "itemRate %d", row.itemRate)
		require.Zero(t, pacer.GetDelay(slotStart-1, slotStart+offset), "no proposal in this slot")
	}
}
