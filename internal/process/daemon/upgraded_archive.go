package daemon

// The first release creates its archive with the first segment, so a cluster that is upgraded earlier has none.
// Its location looks like a lost mount. Only the partitions' logs tell the two apart.

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// initializeUpgradedArchive votes for the node's location while no partition has archived anything.
// It returns once the location is the archive, a partition has archived, or ctx ends.
func (i *instance) initializeUpgradedArchive(ctx context.Context, execute executeFunc) {
	cluster := &i.config.Cluster
	if version.ArchiveOwners.AppliesAt(cluster.ProtocolVersion) || cluster.IsRestored {
		return
	}
	for i.ledgerArchive.CheckOwner(ctx, cluster) != nil {
		hasArchived, isKnown := checkArchived(ctx, execute, cluster.Placement.GetPartitionCount())
		if hasArchived {
			return
		}
		if isKnown {
			var voterIDs []group.NodeID
			for _, member := range i.node.Describe().Nodes {
				voterIDs = append(voterIDs, group.NodeID(member.Id))
			}
			// A leader logs the failure of its first segment.
			if isInitialized, _ := i.ledgerArchive.VoteAfterUpgrade(ctx, cluster, i.config.ID, voterIDs); isInitialized {
				return
			}
		}
		if !delay.SleepFor(ctx, ledger.RetryInterval) {
			return
		}
	}
}

// checkArchived reports whether any partition has archived an entry. It asks the leaders, since a local replica
// may be empty or old. isKnown is false if a leader does not answer. None serves yet: the upgrade is a cold start, which awaits the archive.
func checkArchived(ctx context.Context, execute executeFunc, partitionCount int) (hasArchived, isKnown bool) {
	for partition := range uint32(partitionCount) {
		if status := fetchPartitionStatus(ctx, execute, partition, &wire.PartitionStatusRequest{ConfirmLeadership: true}); status.GetArchivedIndex() > 0 {
			return true, true
		} else if status == nil {
			return false, false
		}
	}
	return false, true
}
