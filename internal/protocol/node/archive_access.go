package node

// A leader that cannot write to the archive holds up the payouts of every partition, so it hands over to a replica that can.
// While no node reaches the archive, failed writes move no leadership.

import (
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// maxArchiveCheckAge is below checkpoint.StallTimeout, so that a check from before an outage shows no access during it.
const maxArchiveCheckAge = checkpoint.StallTimeout - time.Second

// HasArchiveAccess returns Heartbeat.has_archive_access. The renewals of the lease show it even on a node that writes nothing.
func (n *Node) hasArchiveAccess() bool {
	for hosted := range n.directory.ListHosted {
		if hosted.IsArchiveStalled() {
			return false
		}
	}
	getExpiry := n.config.GetArchiveLeaseExpiry
	return getExpiry == nil || getExpiry()-n.config.GetUptime() > config.ArchiveLeaseDuration-maxArchiveCheckAge
}
