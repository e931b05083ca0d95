package core

// This file holds the replicated state of output commit: how far the archive must hold
// the ledger before other partitions may rely on it, and which entry of each peer this partition relies on.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func getArchiveProgress(metadata *corepb.Metadata, epochs []*corepb.Epoch, peers *channels.Table) state.ArchiveProgress {
	archive := metadata.Archive
	progress := state.ArchiveProgress{
		HasOutputCommit: version.OutputCommit.AppliesAt(metadata.Version), ArchivedIndex: archive.ArchivedIndex, RequiredIndex: archive.RequiredIndex,
	}
	if progress.HasOutputCommit && len(epochs) > 0 && len(peers.ListUnconfirmedPeers()) == 0 {
		progress.FirstPublishableIndex = max(archive.OutputCommitIndex, epochs[len(epochs)-1].FirstIndex)
	}
	return progress
}

// GetRootPrefix returns enough of an audit root to detect a fault, or 0 for no root.
func GetRootPrefix(auditRoot []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], auditRoot)
	return binary.BigEndian.Uint64(prefix[:])
}
