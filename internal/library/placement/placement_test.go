package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/placement"
)

func TestGetPartitionUsesThePlacementGroupOnly(t *testing.T) {
	table := &placement.Table{RootPartitionCount: 64, NamedGroups: map[string]group.ID{"r05": 5}}
	require.Equal(t, group.ID(5), table.GetPartition("member:r05/M17"))
	require.Equal(t, group.ID(5), table.GetPartition("provider:r05"))
	require.Equal(t, table.GetPartition("member:north/a:b"), table.GetPartition("provider:north/c/d"))
	// Stored rows depend on the hash. The CRC-32C of "123456789" is 0xE3069283.
	require.Equal(t, group.ID(0xE3069283*0x9E3779B1%(1<<32)>>26), table.GetPartition("member:123456789"))
}

func TestGetPartitionSpreadsSequentialIDs(t *testing.T) {
	table := &placement.Table{RootPartitionCount: 64}
	entityCounts := make([]int, table.GetPartitionCount())
	for index := range 64_000 {
		entityCounts[table.GetPartition(fmt.Sprintf("member:M%d", index))]++
	}
	for _, entityCount := range entityCounts {
		require.InDelta(t, 1000, entityCount, 150)
	}
}

func TestValidateEntityID(t *testing.T) {
	require.NoError(t, placement.ValidateEntityID(strings.Repeat("é", placement.MaxEntityIDBytes/2)))
	for _, id := range []string{"", "a\x00b", "a\xff", strings.Repeat("a", placement.MaxEntityIDBytes+1)} {
		require.Error(t, placement.ValidateEntityID(id), "%q", id)
	}
}
