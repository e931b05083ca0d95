package runner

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
	// IsQuery selects the store instead of the index, whose rows have no checksum: no majority confirms a query.
	isQuery bool
	// version is 0 until the run accesses a reference table.
	version uint64
}

// prepareReferences follows the assignment of w.call and w.invocation.
func (w *Workspace) prepareReferences() {
	metadata := w.runner.metadata
	references := metadata.References
	w.references = referenceUse{
		isWriter:   w.call.IsReferenceWriter(metadata),
		isQuery:    w.isQuery(),
		needsOwner: references.GetIsStaged() && w.isQuery() && !w.runner.locator.IsLocal(state.ReferenceOwnerEntity),
	}
	if cut := w.call.Cut; cut != nil { // Its version is fixed. The owner's lock at the cut ends once every partition has that.
		w.references.needsOwner = references.GetVersion() < cut.ReferenceVersion
	}
	switch {
	case references != nil || w.references.isWriter:
		// The owner can publish before this partition's leader has heard of the upgrade.
		w.invocation.ReferenceAccess = execution.ReferenceAccessFull
	case version.ReferenceTables.AppliesAt(metadata.Version):
		w.invocation.ReferenceAccess = execution.ReferenceAccessEmpty
	}
}

// usesReferenceCopy reports whether the table schema.ReferenceTableName of entity is read from this partition's copy of a reference table.
// It records every access to a reference table for the leaf.
func (w *Workspace) usesReferenceCopy(entity []byte) bool {
	if w.invocation.ReferenceAccess == execution.ReferenceAccessNone ||
		!schema.IsReferenceEntity(w.version.Module, entity) {
		return false
	}
	w.references.version = w.runner.metadata.References.GetVersion()
	return !w.references.isWriter
}

// readReferenceRow returns the stored value of w.key in a copy, or nil.
func (w *Workspace) readReferenceRow() []byte {
	if !w.references.isQuery {
		if stored, isIndexed := w.runner.referenceIndexes.getValue(w.key); isIndexed {
			return stored
		}
	}
	return w.runner.store.Get(w.key)
}

// openReferenceRow is openRow for a copy.
func (w *Workspace) openReferenceRow(entity, key []byte) (*touchedEntity, error) {
	if w.references.needsOwner {
		if _, err := w.findFetchedRows(&corepb.Read{Key: state.MakeLockKey(state.ReferenceOwnerEntity)}); err != nil {
			stepConsultReferenceOwner.Record()
			return nil, err
		}
		w.references.needsOwner = false
	}
	w.key = state.AppendReferenceKey(w.key[:0], entity[:len(entity)-len(":"+schema.ReferenceEntityID)], key)
	return referenceCopy, nil
}
