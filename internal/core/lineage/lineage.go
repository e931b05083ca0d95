// Package lineage records which epochs and terms make up the history of a partition, and judges the positions of sessions by them.
package lineage

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Lineage holds the epochs of the partition, and their terms. It writes Metadata.term and Metadata.term_last_index.
type Lineage struct {
	// epochs is in ascending order.
	epochs []*corepb.Epoch
	// lastIndexByTerm holds each EndedTerm: at most one for each election.
	lastIndexByTerm map[termID]uint64
	// encodedEpochEnds caches EncodeEpochEnds. peerEpochEnds has the last that each peer has sent, by its ID.
	// They are interned, since each of a node's replicas has those of all partitions.
	encodedEpochEnds []byte
	peerEpochEnds    []unique.Handle[string]

	partition group.ID
	metadata  *corepb.Metadata
	store     *state.Store
	entry     *state.Entry
}

// New returns a Lineage that has not read the store.
func New(base state.Base) Lineage {
	return Lineage{partition: base.Partition, metadata: base.Metadata, store: base.Store, entry: base.Entry}
}

// Load reads the epochs, their terms and the epoch ends of the peers.
func (l *Lineage) Load() {
	l.epochs = state.ReadAll[corepb.Epoch](l.store, state.EpochPrefix)
	l.loadPeerEpochEnds()
	l.loadTerms()
}

// AddEpoch stores epoch as the current one.
func (l *Lineage) AddEpoch(epoch *corepb.Epoch) {
	l.epochs, l.encodedEpochEnds = append(l.epochs, epoch), nil
	l.store.WriteRecord(binary.BigEndian.AppendUint64([]byte{state.EpochPrefix}, epoch.Id), epoch)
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
			if position.Epoch > l.GetEpoch() || positionIndex > l.entry.Index {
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

// HasSession judges the token of an attempt. Its positions were committed before the
// attempt began, so one that the current entry has not reached is in another history.
func (l *Lineage) HasSession(token []byte) bool {
	vector, _ := session.Decode(token) // The home has decoded it.
	return l.CheckSession(vector) == SessionReached
}

// EncodeEpoch returns the ledger's form of epoch, or nil for nil.
func EncodeEpoch(epoch *group.Epoch) *corepb.Epoch {
	if epoch == nil {
		return nil
	}
	return &corepb.Epoch{
		Id: epoch.ID, FirstIndex: epoch.FirstIndex, UnixNanos: epoch.UnixNanos,
		Genesis: epoch.Genesis, Forced: epoch.Forced,
	}
}

// DecodeEpoch reverses EncodeEpoch.
func DecodeEpoch(epoch *corepb.Epoch) *group.Epoch {
	if epoch == nil {
		return nil
	}
	return &group.Epoch{
		ID: epoch.Id, FirstIndex: epoch.FirstIndex, UnixNanos: epoch.UnixNanos,
		Genesis: epoch.Genesis, Forced: epoch.Forced,
	}
}
