package core

// This file holds the replicated state of output commit: how far the archive must hold
// the ledger before other partitions may rely on it, and which entry of each peer this partition relies on.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/state"

	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

func hasOutputCommit(protocolVersion uint32) bool {
	return version.OutputCommit.AppliesAt(protocolVersion)
}

func (m *Machine) getArchiveProgress() state.ArchiveProgress {
	archive, epochs := m.metadata.Archive, m.lineage.ListEpochs()
	progress := state.ArchiveProgress{
		HasOutputCommit: hasOutputCommit(m.metadata.Version), ArchivedIndex: archive.ArchivedIndex, RequiredIndex: archive.RequiredIndex,
	}
	if progress.HasOutputCommit && len(epochs) > 0 && len(m.channels.ListUnconfirmedPeers()) == 0 {
		progress.FirstPublishableIndex = max(archive.OutputCommitIndex, epochs[len(epochs)-1].FirstIndex)
	}
	return progress
}

// requireOutputArchiving ends each entry. An entry without items can still send a message, such as a due timer's, on
// which its receiver then depends. The first entry with output commit stands in for all earlier ones of that kind.
func (l *Ledger) requireOutputArchiving() {
	if !hasOutputCommit(l.metadata.Version) {
		return
	}
	state, applied := l.metadata.Archive, &l.entry.Applied
	if state.OutputCommitIndex == 0 {
		state.OutputCommitIndex = l.entry.Index
	}
	if state.OutputCommitIndex == l.entry.Index || len(applied.ChangedChannels) > 0 || applied.OutboxesChanged {
		l.requireArchiving()
	}
}

// GetRootPrefix returns enough of an audit root to detect a fault, or 0 for no root.
func GetRootPrefix(auditRoot []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], auditRoot)
	return binary.BigEndian.Uint64(prefix[:])
}

// ReadRootAfter returns the audit root after the applied entry at index, which must not precede the archived index.
func (l *Ledger) ReadRootAfter(index uint64) ([]byte, error) {
	treeSize := l.metadata.Archive.ArchivedTreeSize
	l.tree.ScanRuns(treeSize, func(run []byte, sizeAfterRun uint64) bool {
		if audit.GetRunLogIndex(run) > index {
			return false
		}
		treeSize = sizeAfterRun
		return true
	})
	return l.tree.ReadRoot(treeSize)
}
