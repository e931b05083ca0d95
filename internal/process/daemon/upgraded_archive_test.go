package daemon

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestOnlyConfirmedLeadersShowThatNothingIsArchived(t *testing.T) {
	unarchived := &wire.PartitionStatus{Serving: true}
	for name, test := range map[string]struct {
		lastStatus           *wire.PartitionStatus
		hasArchived, isKnown bool
	}{
		"nothing archived": {unarchived, false, true},
		"archived":         {&wire.PartitionStatus{ArchivedIndex: 1}, true, true},
		"not serving":      {&wire.PartitionStatus{}, false, true},
		"no leader":        {nil, false, false},
	} {
		execute := func(_ context.Context, request *wire.Request) (*wire.Response, error) {
			status := []*wire.PartitionStatus{unarchived, test.lastStatus}[request.Group]
			if !request.GetPartitionStatus().GetConfirmLeadership() {
				status = unarchived // A deposed leader answers.
			}
			if status == nil {
				return nil, errors.New("unavailable")
			}
			return &wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: status}}, nil
		}
		hasArchived, isKnown := checkArchived(t.Context(), execute, 2)
		require.Equal(t, []bool{test.hasArchived, test.isKnown}, []bool{hasArchived, isKnown}, name)
	}
}
