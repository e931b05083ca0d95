package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

func TestArchiveSurvivesAZoneOnlyWithAMajorityOutsideIt(t *testing.T) {
	const current, behind, unreachable = quorumstore.StateCurrent, quorumstore.StateBehind, quorumstore.StateUnreachable
	for _, example := range []struct {
		zones    []string
		states   []quorumstore.State
		expected client.ArchiveSurvival
	}{
		{[]string{"a", "b", "c"}, []quorumstore.State{current, current, behind}, client.ArchiveSurvives},
		{[]string{"a", "b", "c"}, []quorumstore.State{unreachable, current, current}, client.ArchiveSurvives},
		{[]string{"a", "b", "c"}, []quorumstore.State{current, current, unreachable}, client.ArchiveStops},
		{[]string{"a", "a", "c"}, []quorumstore.State{current, current, current}, client.ArchiveStops},
		{[]string{"a", "b"}, []quorumstore.State{current, current, quorumstore.StateUnconfigured}, client.ArchiveStops},
		{[]string{"a"}, []quorumstore.State{current}, client.ArchiveStops},
		{[]string{"b"}, []quorumstore.State{current}, client.ArchiveSurvives},
		{[]string{""}, []quorumstore.State{current}, client.ArchiveSurvivalUnknown},
	} {
		var locations []config.BlobStore
		for _, zone := range example.zones {
			locations = append(locations, config.BlobStore{Zone: zone})
		}
		require.Equal(t, example.expected, assessLocations(locations, example.states, "a"), "%+v", example)
	}
}
