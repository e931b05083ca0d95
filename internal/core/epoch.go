package core

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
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
	record.Forced = record.Forced && m.metadata.Version >= version.Second
	m.recordMatchedTime()
	encoded := wire.Marshal(record)
	m.recordEntry(ledgerEpochSuffix, encoded)
	record.ArchivedIndex, record.ArchivedTreeSize = m.metadata.Archive.ArchivedIndex, m.metadata.Archive.ArchivedTreeSize
	m.epochs = append(m.epochs, record)
	m.writeRecord(binary.BigEndian.AppendUint64([]byte{epochPrefix}, epoch.ID), record)
	if !epoch.Genesis {
		metadata := m.metadata
		metadata.FenceUnixNanos = max(metadata.FenceUnixNanos, max(epoch.UnixNanos, metadata.LogUnixNanos)+fenceMarginNanos)
		// The outcome of a lost attempt may still arrive, so its number must not be used again.
		metadata.LastAttemptNumber = max(metadata.LastAttemptNumber, uint64(metadata.FenceUnixNanos))
		m.beginReconciliation()
		m.summarizeComparisons()
	}
	m.entry.seed, m.entry.seedNumber = encoded, 0
	requestHash := m.digester.AddUint64(epoch.ID).AddUint64(uint64(m.metadata.FenceUnixNanos)).Sum()
	m.appendLeaf(&leafInput{kind: audit.KindEpoch, requestHash: requestHash, seed: m.deriveSeed(), unixNanos: epoch.UnixNanos})
}

// GetEpoch returns the ID of the current epoch, or 0 before the first.
func (m *Machine) GetEpoch() uint64 {
	if len(m.epochs) == 0 {
		return 0
	}
	return m.epochs[len(m.epochs)-1].Id
}

// GetFenceUnixNanos returns the time before which new command IDs are too old.
func (m *Machine) GetFenceUnixNanos() int64 { return m.metadata.FenceUnixNanos }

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

// CheckSession compares the positions that vector has for this partition.
func (m *Machine) CheckSession(vector session.Vector) SessionState {
	for _, position := range vector.GetPositions(m.config.Partition) {
		if position.Epoch >= m.GetEpoch() {
			if position.Epoch > m.GetEpoch() || position.Index > m.appliedIndex {
				return SessionAhead
			}
			continue
		}
		index := slices.IndexFunc(m.epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == position.Epoch })
		if index < 0 || position.Index >= m.epochs[index+1].FirstIndex {
			return SessionLost
		}
	}
	return SessionReached
}
