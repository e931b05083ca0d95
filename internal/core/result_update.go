package core

// A module's declared update replaces the run of its callback wherever it applies, and the callback keeps every case
// that the update declines. That saves a run in the sandbox on each replica for nearly every result.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

// updateRun is the memory of one declared update. Its outcome is valid until the next.
type updateRun struct {
	values rowupdate.Values
	rows   [rowupdate.MaxRowCount][]byte
	writes [rowupdate.MaxRowCount]corepb.Row
	// buffer holds the keys and values of writes.
	buffer    []byte
	outcome   corepb.Outcome
	indexKeys rowindex.Keys
}

// replacesCallback is false from protocol 5 if the callback has its own code for the results that update accepts: only
// its run shows what that code does. Today's SDK compiles the update into the callback, so that the two cannot differ.
func replacesCallback(update *schema.AppliedUpdate, protocolVersion uint32) bool {
	return !version.CallbacksAlwaysRun.AppliesAt(protocolVersion) || update.IsInCallback && version.DefiningUpdates.AppliesAt(protocolVersion)
}

func appendUpdatedRowKey(buffer []byte, update *schema.AppliedUpdate, rowIndex int, intent *wire.Intent) []byte {
	return update.AppendKey(kv.AppendRowKey(buffer, intent.Entity, update.GetTable(rowIndex), ""), rowIndex, intent.Payload)
}

// runUpdate changes nothing. It returns nil unless update applies to intent, and otherwise the writes and their size.
// It also returns nil if one of indexes could not hold a written row. The callback then fails, as any handler would.
func (r *updateRun) runUpdate(store *state.Store, update *schema.AppliedUpdate, indexes []*rowindex.Index, intent *wire.Intent) (_ *corepb.Outcome, writtenBytes int) {
	entityID, hasType := strings.CutPrefix(intent.Entity, update.EntityType)
	if intent.Outcome != wire.EffectOutcome_EFFECT_OUTCOME_APPLIED || !hasType || !strings.HasPrefix(entityID, ":") {
		return nil, 0
	}
	r.buffer, r.outcome.Writes = state.ResetBuffer(r.buffer), r.outcome.Writes[:0]
	rows := r.rows[:update.GetRowCount()]
	for index := range rows {
		start := len(r.buffer)
		r.buffer = appendUpdatedRowKey(r.buffer, update, index, intent)
		r.writes[index].Key = r.buffer[start:]
		stored := store.Get(r.writes[index].Key)
		if len(stored) == 0 {
			return nil, 0
		}
		rows[index] = stored[1:]
	}
	if !update.Evaluate(&r.values, intent.Payload, rows) {
		return nil, 0
	}
	for index, row := range rows {
		if update.IsWritten(index) {
			start := len(r.buffer)
			r.buffer = update.AppendRow(append(r.buffer, state.RowFormat), index, row, &r.values)
			r.writes[index].Value = r.buffer[start:]
			if !r.hasValidIndexKeys(indexes, update.EntityType, update.GetTable(index), r.buffer[start+1:]) {
				return nil, 0
			}
			r.outcome.Writes = append(r.outcome.Writes, &r.writes[index])
		}
	}
	r.outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED
	return &r.outcome, len(r.buffer)
}

func (r *updateRun) hasValidIndexKeys(indexes []*rowindex.Index, entityType, table string, row []byte) bool {
	for _, index := range indexes {
		if index.Table != table || index.EntityType != entityType {
			continue
		}
		if _, err := index.ListKeys(&r.indexKeys, row); err != nil {
			return false
		}
	}
	return true
}
