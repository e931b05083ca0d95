package core

// A query on the last executed entry could be answered only after that entry's commit. It therefore
// runs on the rows of an earlier entry. Its other inputs are in memory, where only the newest version
// exists, so it does that only if they have not changed since. A second Machine would execute every entry twice.

import (
	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/wire"
)

// queryInputs identifies what decides a query's answer, apart from rows, locks and the time.
type queryInputs struct {
	epoch, activationIndex, referenceVersion uint64
	protocolVersion                          uint32
	isReferenceStaged, isReadable            bool
}

func (m *Machine) getQueryInputs() queryInputs {
	return queryInputs{
		epoch:             m.lineage.GetEpoch(),
		activationIndex:   m.modules.activationIndex,
		referenceVersion:  m.metadata.References.GetVersion(),
		protocolVersion:   m.metadata.Version,
		isReferenceStaged: m.metadata.References.GetIsStaged(),
		isReadable:        !m.channels.IsHalted() && len(m.channels.ListUnconfirmedPeers()) == 0,
	}
}

// EarlierState is the state of Machine after the entry that Summary describes.
type EarlierState struct {
	Machine *Machine
	Summary *Summary
	// Store has the writes up to that entry, and no later one.
	Store kv.Store
	// IsUnlockedSince reports whether entity is in Applied.UnlockedEntities of a later entry. The rows
	// of such an entity in Store may lack their half of a transaction that another partition has shown.
	IsUnlockedSince func(entity string) bool
}

// CanServe reports whether RunQuery may be called for a session with vector.
func (s EarlierState) CanServe(vector session.Vector) bool {
	return s.Summary.queryInputs == s.Machine.getQueryInputs() &&
		s.Machine.lineage.checkSessionAt(vector, s.Summary.Position.Index) == SessionReached
}

// RunQuery is Machine.RunQuery on this state. An entity that has been locked at any time since causes a Conflict.
func (s EarlierState) RunQuery(query *wire.Query, unixNanos int64, seed audit.Hash) (Result, bool) {
	m := s.Machine
	currentStore := m.store.checksums.Store
	m.store.checksums.Store, m.holds.isUnlockedSince = s.Store, s.IsUnlockedSince
	defer func() { m.store.checksums.Store, m.holds.isUnlockedSince = currentStore, nil }()
	return m.RunQuery(query, unixNanos, seed)
}

// DeclaresRemoteEntity reports whether query is valid and declares an entity of another partition.
func (t *ModuleTable) DeclaresRemoteEntity(query *wire.Query) bool {
	resolved, refusal := t.resolveQuery(query)
	return refusal.Code == wire.Code_CODE_OK && !resolved.isAllLocal
}
