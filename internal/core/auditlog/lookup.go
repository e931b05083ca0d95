package auditlog

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
)

// HasUnarchivedEntry reports whether entry is in the ledger's backlog. Every entry has
// random bits, so two histories that share one also share all before it. Check Err afterwards.
func (l *Ledger) HasUnarchivedEntry(entry *group.Entry) bool {
	if entry.Epoch != nil {
		return bytes.Equal(l.store.Get(state.MakeLedgerKey(entry.Index, state.LedgerEpochSuffix)), wire.Marshal(lineage.EncodeEpoch(entry.Epoch)))
	}
	return bytes.Equal(l.store.Get(state.MakeLedgerKey(entry.Index, state.LedgerItemsSuffix)), entry.Data)
}

// CountEpochLeaves counts the leaves after that of the current epoch's entry.
func (l *Ledger) CountEpochLeaves() uint64 {
	return l.metadata.TreeSize - l.metadata.ParentTreeSize - 1
}
