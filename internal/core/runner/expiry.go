package runner

import (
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

// recordRowTime takes a row that the handler has read or written.
func (w *Workspace) recordRowTime(entity *touchedEntity, table, row []byte) {
	if !w.tracksRowTimes {
		return
	}
	entityType, _ := placement.ParseEntity(entity.name)
	if declared := w.version.FindExpiry(entityType, string(table)); declared != nil && declared.TimeField != "" {
		unixSeconds := max(declared.ReadUnixSeconds(row), 0)
		if !w.hasRowTime || unixSeconds < w.earliestRowUnixSeconds {
			w.hasRowTime, w.earliestRowUnixSeconds = true, unixSeconds
		}
		for _, intent := range w.intents {
			intent.AwaitedUnixSeconds = min(intent.AwaitedUnixSeconds, unixSeconds)
		}
	}
}

// getAwaitedTime returns the earliest time of a row that the callback of a new intent may need, or 0 for any.
func (w *Workspace) getAwaitedTime() (unixSeconds int64) {
	if !w.tracksRowTimes {
		return 0
	}
	unixSeconds = state.FindExpiry(w.runner.metadata, w.version.Manifest.Module).GetStatus().GetFloorUnixNanos() / state.NanosPerSecond
	if w.hasRowTime {
		return min(unixSeconds, w.earliestRowUnixSeconds)
	}
	return unixSeconds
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
