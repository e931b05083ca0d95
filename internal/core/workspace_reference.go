package core

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

var stepConsultReferenceOwner = probe.NewStep("core.consult_reference_owner")

// referenceUse is the relation of one run, with its callees, to the reference tables.
type referenceUse struct {
	// isWriter is set if the run accesses the master rows, as entities. Any other run reads this partition's copy.
	isWriter bool
	// needsOwner is set for a query while this partition has a staged version, which may be active elsewhere.
	// Before it reads a copy, its attempt must have passed the owner, whose message then activated that version.
	needsOwner bool
	// isQuery selects the store instead of the index, whose rows have no checksum: no majority confirms a query.
	isQuery bool
	// version is 0 until the run accesses a reference table.
	version uint64
}

// prepareReferences follows the assignment of w.call and w.invocation.
func (w *workspace) prepareReferences() {
	metadata := w.runner.metadata
	state := metadata.References
	w.references = referenceUse{
		isWriter:   w.call.isReferenceWriter(metadata),
		isQuery:    w.call.isQuery(),
		needsOwner: state.GetIsStaged() && w.call.isQuery() && !w.runner.locator.IsLocal(referenceOwnerEntity),
	}
	switch {
	case state != nil || w.references.isWriter:
		// The owner can publish before this partition's leader has heard of the upgrade.
		w.invocation.ReferenceAccess = execution.ReferenceAccessFull
	case version.ReferenceTables.AppliesAt(metadata.Version):
		w.invocation.ReferenceAccess = execution.ReferenceAccessEmpty
	}
}

// usesReferenceCopy reports whether table of entity is read from this partition's copy of a reference table.
// It records every access to a reference table for the leaf.
func (w *workspace) usesReferenceCopy(entity, table []byte) bool {
	if string(table) != schema.ReferenceTableName || w.invocation.ReferenceAccess == execution.ReferenceAccessNone ||
		!schema.IsReferenceEntity(w.call.version.Module, entity) {
		return false
	}
	w.references.version = w.runner.metadata.References.GetVersion()
	return !w.references.isWriter
}

// readLocalRow returns the stored value of w.key, or nil.
func (w *workspace) readLocalRow(entity touchedEntity) []byte {
	if entity.isReferenceCopy && !w.references.isQuery {
		if stored, isIndexed := w.runner.referenceIndexes.getValue(w.key); isIndexed {
			return stored
		}
	}
	return w.runner.store.Get(w.key)
}

// openReferenceRow is openRow for a copy.
func (w *workspace) openReferenceRow(entity, key []byte) (touchedEntity, error) {
	if w.references.needsOwner {
		if _, err := w.findFetchedRows(&corepb.Read{Key: state.MakeLockKey(referenceOwnerEntity)}); err != nil {
			stepConsultReferenceOwner.Record()
			return touchedEntity{}, err
		}
		w.references.needsOwner = false
	}
	w.key = appendReferenceKey(w.key[:0], entity[:len(entity)-len(":"+schema.ReferenceEntityID)], key)
	return touchedEntity{local: true, isReferenceCopy: true}, nil
}
