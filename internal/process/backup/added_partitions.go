package backup

// A cluster can add partitions, so a backup, its parent and the archive may each have another number of them.
//
//   - A backup has the partitions of the placement table, and the spares up to the first one without a leader.
//     A spare that its parent lacks gets a full image, so an addition ends no chain.
//   - A restore has every partition that the backup or the archive has, and those with smaller IDs. One that the backup
//     lacks begins empty, and its history is the archive's from the first entry. So the latest cut continues its ledger.
//     An interrupted addition can leave an ID with no history, which stays empty until the restored cluster's cold start.
//
// Invariant: the restored cluster has a group for each ID in the archive, so it founds none of them a second time.
//
// Only the partitions of the placement table have modules, payments and commands. A spare therefore decides neither the
// catalog nor the gateways, and the entries that it loses cause no payment hold.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
)

// listBackupGroups returns the control group, and then the partitions by ID.
func listBackupGroups(description *wire.ClusterDescription) []*wire.GroupDescription {
	groups := append([]*wire.GroupDescription{description.Control}, description.Partitions...)
	for _, spare := range description.Spares {
		if int(spare.Id) != len(groups)-1 || spare.LeaderNode == 0 {
			break
		}
		groups = append(groups, spare)
	}
	return groups
}

// CountPartitions includes the spares.
func (m *Manifest) CountPartitions() int { return len(m.Groups) - 1 }

// GetStart is GetGroup for a restore. A partition that the backup lacks has no parts, and the position of a new group.
func (m *Manifest) GetStart(id group.ID) *backuppb.GroupManifest {
	if described := m.GetGroup(id); described != nil {
		return described
	}
	position := &backuppb.Position{Index: recovery.GenesisIndex}
	return &backuppb.GroupManifest{Group: uint32(id), Snapshot: position, End: position}
}

// ListPartitions returns the IDs of all partitions that the restore creates.
func (o *CutOptions) ListPartitions() []group.ID {
	ids := make([]group.ID, max(o.PartitionCount, o.Manifest.CountPartitions()))
	for index := range ids {
		ids[index] = group.ID(index)
	}
	return ids
}

// isSpare requires that p is sealed.
func (p *restoredPartition) isSpare() bool { return p.machine.GetChannels().IsSpare() }

// listServingPartitions returns those of the placement table at the cut.
func (b *cutBuilder) listServingPartitions() []*restoredPartition {
	return slices.DeleteFunc(slices.Clone(b.partitions), (*restoredPartition).isSpare)
}
