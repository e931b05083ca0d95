package core

// Under protocol 4, a module's declared update replaces the run of its callback wherever it applies, and the callback keeps
// every case that the update declines. Only that run could show that both do the same, so later protocols always make it.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/rowupdate"
)

// updateRun is the memory of one declared update. Its outcome is valid until the next.
type updateRun struct {
	values rowupdate.Values
	rows   [rowupdate.MaxRowCount][]byte
	writes [rowupdate.MaxRowCount]corepb.Row
	// buffer holds the keys and values of writes.
	buffer  []byte
	outcome corepb.Outcome
}

func appendUpdatedRowKey(buffer []byte, update *schema.AppliedUpdate, rowIndex int, intent *wire.Intent) []byte {
	return update.AppendKey(kv.AppendRowKey(buffer, intent.Entity, update.GetTable(rowIndex), ""), rowIndex, intent.Payload)
}

// runUpdate changes nothing. It returns nil unless update applies to intent, and otherwise the writes and their size.
func (r *updateRun) runUpdate(store *state.Store, update *schema.AppliedUpdate, intent *wire.Intent) (_ *corepb.Outcome, writtenBytes int) {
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
			r.outcome.Writes = append(r.outcome.Writes, &r.writes[index])
		}
	}
	r.outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED
	return &r.outcome, len(r.buffer)
}
