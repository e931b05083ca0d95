package core

// This file holds the replicated state of output commit: how far the archive must hold
// the ledger before other partitions may rely on it, and which entry of each peer this partition relies on.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

func hasOutputCommit(protocolVersion uint32) bool {
	return version.OutputCommit.AppliesAt(protocolVersion)
}

// ArchiveProgress relates an entry to the archive.
type ArchiveProgress struct {
	// HasOutputCommit is true if intents wait for the archive.
	HasOutputCommit bool
	// See wire.ArchiveState for these.
	ArchivedIndex, RequiredIndex uint64
	// FirstPublishableIndex is the entry that the archive must hold before a position is published: the first of the
	// epoch, and the first with output commit. It is 0 without output commit, and while a channel is unconfirmed.
	FirstPublishableIndex uint64
}

func (m *Machine) getArchiveProgress() ArchiveProgress {
	state, epochs := m.metadata.Archive, m.lineage.ListEpochs()
	progress := ArchiveProgress{hasOutputCommit(m.metadata.Version), state.ArchivedIndex, state.RequiredIndex, 0}
	if progress.HasOutputCommit && len(epochs) > 0 && len(m.channels.ListUnconfirmedPeers()) == 0 {
		progress.FirstPublishableIndex = max(state.OutputCommitIndex, epochs[len(epochs)-1].FirstIndex)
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

// recordPeerEntry keeps the evidence with which a replica of the sender can archive without a leader.
// It precedes the update of channel.PeerEpoch.
func (t *ChannelTable) recordPeerEntry(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	if hasOutputCommit(t.metadata.Version) && (batch.SenderEpoch > channel.PeerEpoch || batch.SenderIndex > channel.PeerIndex) {
		channel.PeerIndex, channel.PeerRootPrefix = batch.SenderIndex, batch.SenderRootPrefix
	}
}

// GetPeerPosition returns the last entry of peer from which a logged batch was built. Its Index is 0 if that is unknown.
func (t *ChannelTable) GetPeerPosition(peer group.ID) session.Position {
	channel := t.GetChannel(peer)
	return session.Position{Partition: peer, Epoch: channel.GetPeerEpoch(), Index: channel.GetPeerIndex()}
}
