package node

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// ArchiveBacklog describes the part of a hosted partition's ledger that the archive lacks.
type ArchiveBacklog struct {
	Partition group.ID
	ByteCount uint64
	// Lag is the age of the oldest entry that waits, or 0.
	Lag time.Duration
	// FrontierLag is that of partition.Partition.GetFrontierLag.
	FrontierLag time.Duration
}

// ListArchiveBacklogs returns one element for each hosted partition.
func (n *Node) ListArchiveBacklogs() []ArchiveBacklog {
	var backlogs []ArchiveBacklog
	for hosted := range n.directory.ListHosted {
		if hosted.Partition == nil {
			continue
		}
		byteCount, sinceUnixNanos := hosted.Partition.GetArchiving().GetArchiveBacklog()
		backlog := ArchiveBacklog{Partition: hosted.Entry.ID, ByteCount: byteCount, FrontierLag: hosted.Partition.GetArchiving().GetFrontierLag()}
		if sinceUnixNanos != 0 {
			backlog.Lag = time.Duration(max(n.config.Runtime.GetUnixNanos()-sinceUnixNanos, 0))
		}
		backlogs = append(backlogs, backlog)
	}
	return backlogs
}
