package node

// A leader that cannot write to the archive holds up the payouts of every partition, so it hands over to a replica that can.
// While no node reaches the archive, failed writes move no leadership, and neither do writes that are as slow on every node.

import (
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// maxArchiveCheckAge is below checkpoint.StallTimeout, so that a check from before an outage shows no access during it.
const maxArchiveCheckAge = checkpoint.StallTimeout - time.Second

// maxWriteToCheckRatio bounds the duration of a segment's write by that of a check of the lease.
// On S3, a check takes 3 requests in sequence, and a write 8 to 20.
const maxWriteToCheckRatio = 10

// isFasterWriter reports whether the sender of heartbeat, which may be nil, could have written a segment within wait.
func isFasterWriter(heartbeat *nodepb.Heartbeat, wait time.Duration) bool {
	return heartbeat.GetHasArchiveAccess() && time.Duration(heartbeat.GetArchiveCheckNanos()) <= wait/maxWriteToCheckRatio
}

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
