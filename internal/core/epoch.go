package core

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// MaxClockSkewNanos is the permitted difference between two nodes' clocks.
	MaxClockSkewNanos = 250 * nanosPerMillisecond
	// fenceMarginNanos exceeds the lead of any accepted ID over any correct clock.
	fenceMarginNanos = idToleranceNanos + 2*MaxClockSkewNanos + nanosPerMillisecond
)

// beginEpoch assumes that any suffix of the log may have been lost, unless the epoch is the genesis.
func (m *Machine) beginEpoch(epoch *group.Epoch) {
	record := EncodeEpoch(epoch)
	record.Forced = record.Forced && version.ForcedEpochs.AppliesAt(m.metadata.Version)
	m.outboxes.recordMatchedTime()
	encoded := wire.Marshal(record)
	m.ledger.recordEntry(ledgerEpochSuffix, encoded)
	archive := m.ledger.GetArchiveState()
	record.ArchivedIndex, record.ArchivedTreeSize = archive.ArchivedIndex, archive.ArchivedTreeSize
	m.lineage.endTerm()
	m.lineage.addEpoch(record)
	if !epoch.Genesis {
		m.raiseFence(max(epoch.UnixNanos, m.metadata.LogUnixNanos))
		m.outboxes.beginReconciliation()
		m.channels.summarizeComparisons()
	}
	m.entry.seed, m.entry.seedNumber = encoded, 0
	requestHash := m.scratch.digester.AddUint64(epoch.ID).AddUint64(uint64(m.metadata.FenceUnixNanos)).Sum()
	m.ledger.appendLeaf(&leafInput{
		kind: audit.KindEpoch, requestHash: requestHash, seed: m.entry.deriveSeed(), unixNanos: epoch.UnixNanos,
	})
}

// boundFirstReconciliation precedes the advance of the log time. A cold start before the first entry has
// no log time from which to reconcile, but no command that it may have lost is older than the cluster.
func (m *Machine) boundFirstReconciliation(entry *corepb.Entry) {
	if m.metadata.LogUnixNanos == 0 && m.metadata.ReconcileSinceUnixNanos != 0 && entry.CreatedUnixNanos > 0 {
		m.metadata.ReconcileSinceUnixNanos = min(entry.CreatedUnixNanos, entry.UnixNanos)
	}
}

// Lineage holds the epochs of the partition, and their terms. It writes Metadata.term and Metadata.term_last_index.
type Lineage struct {
	// epochs is in ascending order.
	epochs []*corepb.Epoch
	// lastIndexByTerm holds each EndedTerm: at most one for each election.
	lastIndexByTerm map[termID]uint64
	// encodedEpochEnds caches encodeEpochEnds. peerEpochEnds has the last that each peer has sent.
	encodedEpochEnds []byte
	peerEpochEnds    map[group.ID]session.Vector

	partition group.ID
	metadata  *corepb.Metadata
	store     *recordStore
	entry     *entryState
}

func (l *Lineage) loadEpochs() {
	l.epochs = readAll[corepb.Epoch](l.store, epochPrefix)
	l.loadPeerEpochEnds()
}

func (l *Lineage) addEpoch(epoch *corepb.Epoch) {
	l.epochs, l.encodedEpochEnds = append(l.epochs, epoch), nil
	l.store.writeRecord(binary.BigEndian.AppendUint64([]byte{epochPrefix}, epoch.Id), epoch)
}

// GetEpoch returns the ID of the current epoch, or 0 before the first.
func (l *Lineage) GetEpoch() uint64 {
	if len(l.epochs) == 0 {
		return 0
	}
	return l.epochs[len(l.epochs)-1].Id
}

// ListEpochs returns the lineage, oldest first. The caller must not modify it.
func (l *Lineage) ListEpochs() []*corepb.Epoch { return slices.Clip(l.epochs) }

// SessionState relates a session's positions to this replica's history.
type SessionState int

const (
	// SessionReached means that the replica has applied every position.
	SessionReached SessionState = iota
	// SessionAhead means that it has not applied one yet.
	SessionAhead
	// SessionLost means that one is in history that a cold start discarded.
	SessionLost
)

// CheckSession compares the positions that vector has for this partition, and those in epochs whose end a peer has reported.
func (l *Lineage) CheckSession(vector session.Vector) SessionState {
	if len(l.peerEpochEnds) > 0 && slices.ContainsFunc(vector, l.isLostOnPeer) {
		return SessionLost
	}
	for _, position := range vector.GetPositions(l.partition) {
		term, positionIndex := session.UnpackIndex(position.Index)
		if position.Epoch >= l.GetEpoch() {
			if position.Epoch > l.GetEpoch() || positionIndex > l.entry.index {
				return SessionAhead
			}
			continue
		}
		index := slices.IndexFunc(l.epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == position.Epoch })
		if index < 0 || positionIndex >= l.epochs[index+1].FirstIndex ||
			term != 0 && positionIndex > l.lastIndexByTerm[termID{position.Epoch, term}] {
			return SessionLost
		}
	}
	return SessionReached
}

// hasSession judges the token of an attempt. Its positions were committed before the
// attempt began, so one that the current entry has not reached is in another history.
func (l *Lineage) hasSession(token []byte) bool {
	vector, _ := session.Decode(token) // The home has decoded it.
	return l.CheckSession(vector) == SessionReached
}
