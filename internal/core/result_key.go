package core

import (
	"cmp"
	"strings"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// FindResultKey returns the idempotency key of the effect result that leaf records, from the encoded entry that
// added leaf. It returns "" for the later run of a deferred callback, whose entry does not name the intent.
func FindResultKey(entryData []byte, leaf *audit.Leaf) (string, error) {
	entry := &corepb.Entry{}
	if err := entry.UnmarshalVTUnsafe(entryData); err != nil {
		return "", err
	}
	prefix := leaf.GetEffectKeyPrefix()
	for _, item := range entry.Items {
		if key := cmp.Or(item.GetEffectResult().GetKey(), item.GetEffectOperation().GetKey()); strings.HasPrefix(key, prefix) {
			return strings.Clone(key), nil
		}
	}
	return "", nil
}

// FindResultKey requires that the entry of leaf is not archived. Check Err afterwards.
func (l *Ledger) FindResultKey(leaf *audit.Leaf) (string, error) {
	return FindResultKey(l.store.Get(state.MakeLedgerKey(leaf.LogIndex, state.LedgerItemsSuffix)), leaf)
}
