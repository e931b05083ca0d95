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
		var reasons []string
		if len(zone.FailingGroups) > 0 {
			reasons = append(reasons, "these groups would lack a majority: "+strings.Join(zone.FailingGroups, ","))
		}
		if zone.Archive == client.ArchiveStops {
			reasons = append(reasons, "the archive would lack a majority of intact locations")
		}
		if zone.SurvivesLoss {
			fmt.Printf("The cluster would survive the loss of zone %s.\n", zone.Name)
		} else {
			fmt.Printf("The cluster would NOT survive the loss of zone %s: %s.\n", zone.Name, strings.Join(reasons, "; "))
		}
	}
	if len(zones) > 0 && zones[0].Archive == client.ArchiveSurvivalUnknown {
		fmt.Println("That omits the archive, because none of its locations has a zone in the node's config.")
	}
}
