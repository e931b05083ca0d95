package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestStatusMarksOnlyAPartitionThatIsBusyForHalfOfTheTime(t *testing.T) {
	load := &wire.PartitionLoad{
		DecidedRate: 9000, ParticipatedRate: 1000, BusyShare: 0.4, BusiestEntities: []*wire.EntityLoad{{Entity: "provider:r00/P0", CommandRate: 6000}},
	}
	require.Nil(t, convertPartitionStatus(nil).Hot)
	require.Nil(t, convertPartitionStatus(&wire.PartitionStatus{Load: load}).Hot)
	load.BusyShare = 0.7
	require.Equal(t, &client.HotPartition{BusyShare: 0.7, BusiestEntityShare: 0.6}, convertPartitionStatus(&wire.PartitionStatus{Load: load}).Hot)
}
