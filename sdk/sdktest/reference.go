package sdktest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

func (h *Harness) isReferenceEntity(entity string) bool {
	return slices.ContainsFunc(h.program.EntityTypes, func(entityType guest.EntityType) bool {
		return len(entityType.Tables) > 0 && entityType.Tables[0].Kind == guest.KindReference &&
			entity == entityType.Name+":"+guest.ReferenceEntityID
	})
}

// isReferenceWriter reports whether a handler of kind with declared is a command whose home is a reference table.
func (h *Harness) isReferenceWriter(kind guest.HandlerKind, declared declarations) bool {
	return kind == guest.KindCommand && len(declared.entities) > 0 && h.isReferenceEntity(declared.entities[0])
}

// readsReferenceCopy reports whether entity is a reference table that the handler can only read. Such
// a read counts neither as an entity nor as undeclared. Harness.Run, which declares nothing, can write.
func (t *transaction) readsReferenceCopy(entity string) bool {
	return !t.isReferenceWriter && len(t.declared.entities) > 0 && t.harness.isReferenceEntity(entity)
}

// checkWrittenAddress is checkAddress for a write.
func (t *transaction) checkWrittenAddress(entity, table, key string) rowAddress {
	t.enforceRule(!t.readsReferenceCopy(entity), "only a command whose home is a reference table may write one")
	return t.checkAddress(entity, table, key)
}

// checkReferenceSizes returns an error if the writes take a reference table above its limit.
func (t *transaction) checkReferenceSizes() error {
	if !t.isReferenceWriter {
		return nil
	}
	byteCounts := map[string]int{}
	addRow := func(address rowAddress) {
		if value, found := t.readRow(address); found && address.table == guest.ReferenceTableName {
			byteCounts[address.entity] += len(address.key) + len(value) + limits.ReferenceRowOverheadBytes
		}
	}
	for address := range t.harness.rows {
		addRow(address)
	}
	for address := range t.writes {
		if _, isStored := t.harness.rows[address]; !isStored {
			addRow(address)
		}
	}
	for entity, byteCount := range byteCounts {
		if name, _, _ := strings.Cut(entity, ":"); byteCount > limits.MaxReferenceTableBytes {
			return fmt.Errorf("reference table %s would have %d bytes, limit is %d",
				name, byteCount, limits.MaxReferenceTableBytes)
		}
	}
	return nil
}
