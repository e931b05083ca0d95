package auditlog

import (
	"cmp"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// FindResultKey returns the idempotency key with keyPrefix among the effect results in an encoded entry.
// It returns "" for the later run of a deferred callback, whose entry does not name the intent.
func FindResultKey(entryData []byte, keyPrefix string) (string, error) {
	entry := &corepb.Entry{}
	if err := entry.UnmarshalVTUnsafe(entryData); err != nil {
		return "", err
	}
	var decoded [wire.MaxBatchResultCount]wire.EffectResult
	for _, item := range entry.Items {
		if key := cmp.Or(item.GetEffectResult().GetKey(), item.GetEffectOperation().GetKey(), item.GetPaymentReport().GetKey()); strings.HasPrefix(key, keyPrefix) {
			return strings.Clone(key), nil
		}
		if item.GetEffectResults() == nil {
			continue
		}
		results, err := wire.DecodeResultBatch(item.GetEffectResults(), &decoded)
		if err != nil {
			return "", err
		}
		for index := range results {
			if key := results[index].Key; strings.HasPrefix(key, keyPrefix) {
				return strings.Clone(key), nil
			}
		}
	}
	return "", nil
}

// FindResultKey requires that the entry at logIndex is not archived. Check Err afterwards.
func (l *Ledger) FindResultKey(logIndex uint64, keyPrefix string) (string, error) {
	return FindResultKey(l.store.Get(state.MakeLedgerKey(logIndex, state.LedgerItemsSuffix)), keyPrefix)
}
