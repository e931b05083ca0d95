package daemon

import (
	"slices"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

func (i *instance) assessArchive(zone string) client.ArchiveSurvival {
	// A sole location without a zone gets no probe, and its best verdict is "unknown".
	mayBeWritable := i.config.Archive.Zone == "" || i.isSoleLocationWritable.Load()
	isSoleUsable := i.successors.GetLeaseExpiry() > systemUptime.getUptime() && mayBeWritable
	return assessLocations(i.config.Archive.ListLocations(), i.locations.ListStatuses(), isSoleUsable, zone)
}

// assessLocations reports whether a majority of the locations is intact and outside zone.
// statuses follows the order of locations, and may end with locations that the config lacks.
// A sole location has no status, so isSoleUsable replaces it.
func assessLocations(locations []config.BlobStore, statuses []quorumstore.Status, isSoleUsable bool, zone string) client.ArchiveSurvival {
	remainingCount, zonelessCount := 0, 0
	for index, location := range locations {
		if location.Zone != zone && (len(statuses) == 1 && isSoleUsable || len(statuses) > 1 && statuses[index].IsIntact()) {
			remainingCount++
			if location.Zone == "" {
				zonelessCount++
			}
		}
	}
	switch {
	case 2*(remainingCount-zonelessCount) > len(statuses):
		return client.ArchiveSurvives
	case 2*remainingCount > len(statuses):
		return client.ArchiveSurvivalUnknown
	}
	return client.ArchiveStops
}

// collectZones covers the groups that this node leads, since only a leader knows which voters are current.
func (i *instance) collectZones(emit emitter) {
	loaded := i.node.GetCatalog()
	if loaded == nil {
		return
	}
	current, reports := loaded.GetWireCatalog().GetTopology(), i.node.ListReplicas()
	for _, zone := range topology.ListZones(current) {
		losesGroup := slices.ContainsFunc(reports, func(report node.ReplicaReport) bool {
			status := report.Status
			return status.Leading && !topology.KeepsMajority(current, topology.EncodeNodeIDs(status.CurrentNodes), len(status.Voters), zone, i.node.IsLinkBroken)
		})
		mayLoseClocks := len(topology.ListOpposingClocks(current, i.node.ListNodesWithUntrustedClock(), zone)) > 0
		emit("zone_loss_survivable", "1 if the archive and the groups that this node leads are known to outlast the loss of the zone now.",
			convertBool(!losesGroup && !mayLoseClocks && i.assessArchive(zone) == client.ArchiveSurvives), "zone", zone)
	}
}
