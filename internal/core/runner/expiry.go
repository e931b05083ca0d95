package runner

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/effectdate"
)

// setExpiryFloor gives invocation the floor of the running module, and refuses a version that would ignore it. The control
// group deploys no such version, but it can lose its catalog, and an attempt, a send or a callback can keep an old version.
func (w *Workspace) setExpiryFloor(invocation *execution.Invocation) error {
	expiry := state.FindExpiry(w.runner.metadata, w.version.Manifest.Module)
	if invocation.ExpiryFloorUnixSeconds = w.call.getCutFloorUnixSeconds(w.version.Manifest.Module); expiry == nil {
		return nil
	}
	if !w.version.HasExpiry() {
		return NewRuleError("module %s has an expiry floor, and version %.6x has no expiry handler; deploy a version that has one",
			w.version.Manifest.Module, w.version.CodeHash)
	}
	invocation.ExpiryFloorUnixSeconds = max(invocation.ExpiryFloorUnixSeconds, expiry.Status.FloorUnixNanos/state.NanosPerSecond)
	return w.checkExpiringNames(expiry)
}

// checkExpiringNames refuses a version that ignores the expiry of one of its tables.
func (w *Workspace) checkExpiringNames(expiry *corepb.ExpiryState) error {
	active := cmp.Or(w.runner.modules.GetActiveVersion(expiry.Status.Module), w.version)
	name := w.version.FindIgnoredExpiry(expiry.ExpiringNames, active.Module)
	switch w.tracksRowTimes = version.CheckedExpiry.AppliesAt(w.runner.metadata.Version); {
	case name == "":
		return nil
	case w.version != active && w.call.Send == nil && w.call.Handler.Kind != wire.HandlerKind_HANDLER_KIND_CALLBACK:
		return errLocked // A deployment has overtaken a client's attempt. Its next one has the active version.
	}
	return NewRuleError("rows of table %s may have expired, and version %.6x of module %s ignores that; deploy a version that can run this and has their expiry handler",
		name, w.version.CodeHash, expiry.Status.Module)
}

// maxAwaitedRowKeyCount bounds Intent.awaited_row_keys. An intent that would list more awaits every row of its entity.
const maxAwaitedRowKeyCount = 64

// recordRowAccess takes a row that the handler has read or written, with its store key.
func (w *Workspace) recordRowAccess(entity *touchedEntity, table, rowKey, row []byte) {
	if !w.tracksRowTimes {
		return
	}
	entityType, _ := placement.ParseEntity(entity.name)
	switch declared := w.version.FindExpiry(entityType, string(table)); {
	case declared == nil:
	case declared.TimeField != "":
		unixSeconds := max(declared.ReadUnixSeconds(row), 0)
		if !w.hasRowTime || unixSeconds < w.earliestRowUnixSeconds {
			w.hasRowTime, w.earliestRowUnixSeconds = true, unixSeconds
		}
		for _, intent := range w.intents {
			intent.AwaitedUnixSeconds = min(intent.AwaitedUnixSeconds, unixSeconds)
		}
	case version.AtomicExpiry.AppliesAt(w.runner.metadata.Version):
		rowKey = w.copyBytes(rowKey)
		w.dependentKeys = append(w.dependentKeys, rowKey)
		for _, intent := range w.intents {
			if intent.Entity == entity.name {
				addAwaitedRowKey(intent, rowKey)
			}
		}
	}
}

// setAwaitedRows gives a new intent of entity the rows that its callback may need. An awaited time of 0 stands for all.
func (w *Workspace) setAwaitedRows(intent *wire.Intent, entity string) {
	if !w.tracksRowTimes {
		return
	}
	intent.AwaitedUnixSeconds = state.FindExpiry(w.runner.metadata, w.version.Manifest.Module).GetStatus().GetFloorUnixNanos() / state.NanosPerSecond
	if w.hasRowTime {
		intent.AwaitedUnixSeconds = min(intent.AwaitedUnixSeconds, w.earliestRowUnixSeconds)
	}
	intent.HasAwaitedRowKeys = version.AtomicExpiry.AppliesAt(w.runner.metadata.Version)
	for _, rowKey := range w.dependentKeys {
		if state.GetRowEntity(rowKey) == entity {
			addAwaitedRowKey(intent, rowKey)
		}
	}
}

func addAwaitedRowKey(intent *wire.Intent, rowKey []byte) {
	switch {
	case intent.AwaitedUnixSeconds == 0 || slices.ContainsFunc(intent.AwaitedRowKeys, func(listed []byte) bool { return bytes.Equal(listed, rowKey) }):
	case len(intent.AwaitedRowKeys) == maxAwaitedRowKeyCount:
		intent.AwaitedUnixSeconds, intent.AwaitedRowKeys = 0, nil
	default:
		intent.AwaitedRowKeys = append(intent.AwaitedRowKeys, rowKey)
	}
}

// makeKeyRow returns the row of an effect key that has none. Only a key that ends with a date can expire, and only once that
// date is below the floor. Refusing such a date thus refuses every expired key, whichever version emits it.
func (w *Workspace) makeKeyRow(entity string, effect *wire.Effect, businessKey []byte) ([]byte, error) {
	expiry := state.FindExpiry(w.runner.metadata, w.version.Manifest.Module)
	if expiry == nil {
		return nil, nil
	}
	entityType, _ := placement.ParseEntity(entity)
	endUnixSeconds, isDated := effectdate.ParseEnd(string(businessKey))
	isChecked := version.CheckedExpiry.AppliesAt(w.runner.metadata.Version)
	canExpire := isChecked && isDated && w.version.HasExpiringKeys(entityType)
	switch {
	case isDated && endUnixSeconds < expiry.Status.FloorUnixNanos/state.NanosPerSecond &&
		(canExpire || slices.Contains(expiry.ExpiringNames, schema.FormatEffectKeyName(entityType))):
		return nil, NewRuleError("the business key of effect %s ends with a date below the expiry floor, so it may have been emitted and have expired", effect.Name)
	case canExpire:
		return state.AppendKeyDate(slices.Clip(state.UnfinishedKeyRow), endUnixSeconds), nil
	case isChecked:
		return nil, nil
	}
	return state.UnfinishedKeyRow, nil
}

// RunShortHandler is RunHandler for background work, which never gets more than ShortRunFuel.
func (r *Runner) RunShortHandler(c *Call, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	c.fuelLimit = ShortRunFuel
	return r.RunHandler(c, nil, unixNanos, seed)
}
