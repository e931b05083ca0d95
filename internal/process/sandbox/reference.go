package sandbox

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// referenceRowFuel replaces rowFuel for a point read of a reference table, whose rows are usually cached.
// With rowFuel, a run with 800 look-ups would be rationed as a long one.
const referenceRowFuel = 2_000

// markReferenceTables runs once initialization has defined every struct.
func (m *compiledModule) markReferenceTables(manifest *wire.Manifest) {
	m.hasReferenceTables = slices.ContainsFunc(manifest.EntityTypes, schema.IsReferenceTable)
	for index := range m.definitions {
		bound := &m.definitions[index]
		bound.isReference = m.hasReferenceTables && string(bound.name) == schema.ReferenceTableName
	}
}

// getReferenceAccess returns execution.ReferenceAccessNone for a module that has no space for the value in its input.
func (in *instance) getReferenceAccess() execution.ReferenceAccess {
	if !in.module.hasReferenceTables {
		return execution.ReferenceAccessNone
	}
	return in.invocation.ReferenceAccess
}

// accessHostForGet is accessHost for a point read of the table that bound describes.
func (in *instance) accessHostForGet(bound *definition) execution.Host {
	if !bound.isReference || in.invocation.ReferenceAccess == execution.ReferenceAccessNone {
		return in.accessHost()
	}
	in.chargeFuel(referenceRowFuel)
	return in.host
}
