package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestZoneIsSaidToSurviveOnlyOnEvidence(t *testing.T) {
	for expected, zone := range map[string]client.ZoneStatus{
		"The cluster would survive the loss of zone a.": {Archive: client.ArchiveSurvives},
		"can lose zone a: these groups have not":        {Archive: client.ArchiveSurvives, UnknownGroups: []string{"0"}},
		"can lose zone a: the untrusted clocks":         {Archive: client.ArchiveSurvives, UntrustedClocks: []string{"n3", "n6"}},
		"can lose zone a: a location of the archive":    {Archive: client.ArchiveSurvivalUnknown},
		"NOT survive the loss of zone a: the archive":   {Archive: client.ArchiveStops, UnknownGroups: []string{"0"}},
		"NOT survive the loss of zone a: these groups":  {Archive: client.ArchiveSurvivalUnknown, FailingGroups: []string{"0"}},
	} {
		zone.Name = "a"
		require.Contains(t, describeZone(zone), expected)
	}
}
