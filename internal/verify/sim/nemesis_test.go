package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

func TestRollbackDiscardsOnlyLaterPositionsOfOldEpochs(t *testing.T) {
	record := rollback{epochs: map[group.ID]uint64{1: 5}, keptIndexes: map[group.ID]uint64{1: 100}}
	require.True(t, record.mayDiscardPosition(session.Position{Partition: 1, Epoch: 5, Index: 101}))
	require.False(t, record.mayDiscardPosition(session.Position{Partition: 1, Epoch: 5, Index: 100}))
	require.False(t, record.mayDiscardPosition(session.Position{Partition: 1, Epoch: 6, Index: 101}))
}
