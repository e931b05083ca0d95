package main

import (
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/client"
)

func describeReplicas(partition client.PartitionStatus) string {
	voters := strings.Join(partition.Replicas, ",")
	switch nonVoter := partition.NonVoter; {
	case nonVoter == nil:
		return voters
	case nonVoter.Current:
		return fmt.Sprintf("%s (%s: no vote)", voters, nonVoter.Node)
	default:
		return fmt.Sprintf("%s (%s: no vote, behind)", voters, nonVoter.Node)
	}
}

func printZones(zones []client.ZoneStatus) {
	for _, zone := range zones {
		fmt.Println(describeZone(zone))
	}
}

func describeZone(zone client.ZoneStatus) string {
	var failures, unknowns []string
	if len(zone.FailingGroups) > 0 {
		failures = append(failures, "these groups would lack a majority: "+strings.Join(zone.FailingGroups, ","))
	}
	if len(zone.UnknownGroups) > 0 {
		unknowns = append(unknowns, "these groups have not answered: "+strings.Join(zone.UnknownGroups, ","))
	}
	if len(zone.UntrustedClocks) > 0 {
		unknowns = append(unknowns, "the untrusted clocks of these nodes may outvote the others: "+strings.Join(zone.UntrustedClocks, ","))
	}
	switch zone.Archive {
	case client.ArchiveStops:
		failures = append(failures, "the archive would lack a majority of intact locations")
	case client.ArchiveSurvivalUnknown:
		unknowns = append(unknowns, "a location of the archive has no zone in the node's config")
	}
	switch {
	case len(failures) > 0:
		return fmt.Sprintf("The cluster would NOT survive the loss of zone %s: %s.", zone.Name, strings.Join(failures, "; "))
	case len(unknowns) > 0:
		return fmt.Sprintf("It is unknown whether the cluster can lose zone %s: %s.", zone.Name, strings.Join(unknowns, "; "))
	}
	return fmt.Sprintf("The cluster would survive the loss of zone %s.", zone.Name)
}
