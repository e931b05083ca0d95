package node

// A leader that cannot write to the archive holds up the payouts of every partition, so it hands over to a replica that can.
// While no node reaches the archive, leadership stays where it is.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// maxArchiveCheckAge is below checkpoint.StallTimeout, so that a check from before an outage shows no access during it.
const maxArchiveCheckAge = checkpoint.StallTimeout - time.Second

// hasArchiveAccess returns Heartbeat.has_archive_access. The renewals of the lease show it even on a node that writes nothing.
func (n *Node) hasArchiveAccess() bool {
	for hosted := range n.listHosted {
		if hosted.isArchiveStalled() {
			return false
		}
	}
	getExpiry := n.config.GetArchiveLeaseExpiry
	return getExpiry == nil || getExpiry()-n.config.GetUptime() > config.ArchiveLeaseDuration-maxArchiveCheckAge
}

func (h *hostedGroup) isArchiveStalled() bool {
	return h.partition != nil && h.partition.GetArchiving().IsArchiveStalled()
}

// updateArchiveStall sets hosted.isArchiveStalledAlone, which then lasts as long as the stall.
func (n *Node) updateArchiveStall(hosted *hostedGroup) {
	hasAccess := func(id group.NodeID) bool { return n.gossiper.getHeartbeat(id).GetHasArchiveAccess() }
	wasStalledAlone := hosted.isArchiveStalledAlone
	hosted.isArchiveStalledAlone = hosted.isArchiveStalled() && (wasStalledAlone || slices.ContainsFunc(hosted.entry.getReplicas(), hasAccess))
	if hosted.isArchiveStalledAlone && !wasStalledAlone {
		n.config.Logger.Warn("declining leadership because this node cannot write to the archive", "partition", hosted.entry.id)
	}
}
