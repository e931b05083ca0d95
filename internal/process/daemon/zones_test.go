package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

func TestArchiveSurvivesAZoneOnlyWithAMajorityOutsideIt(t *testing.T) {
	current, unreachable := quorumstore.Status{State: quorumstore.StateCurrent}, quorumstore.Status{State: quorumstore.StateUnreachable}
	behind, rolledBack := quorumstore.Status{State: quorumstore.StateBehind}, quorumstore.Status{State: quorumstore.StateBehind, Detail: quorumstore.RolledBackDetail}
	for _, example := range []struct {
		zones    []string
		statuses []quorumstore.Status
		expected client.ArchiveSurvival
	}{
		{[]string{"a", "b", "c"}, []quorumstore.Status{current, current, behind}, client.ArchiveSurvives},
		{[]string{"a", "b", "c"}, []quorumstore.Status{unreachable, current, current}, client.ArchiveSurvives},
		{[]string{"a", "b", "c"}, []quorumstore.Status{current, current, unreachable}, client.ArchiveStops},
		{[]string{"a", "b", "c"}, []quorumstore.Status{current, current, rolledBack}, client.ArchiveStops},
		{[]string{"a", "b", "c"}, []quorumstore.Status{rolledBack, current, current}, client.ArchiveSurvives},
		{[]string{"a", "a", "c"}, []quorumstore.Status{current, current, current}, client.ArchiveStops},
		{[]string{"a", "b"}, []quorumstore.Status{current, current, {State: quorumstore.StateUnconfigured}}, client.ArchiveStops},
		{[]string{"a"}, []quorumstore.Status{current}, client.ArchiveStops},
		{[]string{"b"}, []quorumstore.Status{current}, client.ArchiveSurvives},
		{[]string{"", "", "c"}, []quorumstore.Status{current, current, current}, client.ArchiveSurvivalUnknown},
		{[]string{"", "b", "c"}, []quorumstore.Status{current, current, current}, client.ArchiveSurvives},
		{[]string{""}, []quorumstore.Status{current}, client.ArchiveSurvivalUnknown},
	} {
		var locations []config.BlobStore
		for _, zone := range example.zones {
			locations = append(locations, config.BlobStore{Zone: zone})
		}
		require.Equal(t, example.expected, assessLocations(locations, example.statuses, true, "a"), "%+v", example)
	}
	require.Equal(t, client.ArchiveStops, assessLocations([]config.BlobStore{{Zone: "b"}}, []quorumstore.Status{current}, false, "a"))
}
