// Package expiry raises the expiry floors of modules, and deletes the rows and effect keys below them.
//
// A floor only rises, and a row is deleted only below its partition's floor. Every message that shows the absence of a
// row, or causes it, first raises the receiver's floor to the sender's. So a run that misses an expired row has a floor
// above that row's time, and can refuse to repeat its command. journal/row-expiry.md has the whole argument.
//
// A floor comes with the names of the tables that expire under it, and a version that ignores one of those does not run.
//
// A pass offers each row below the floor to its handler, which can name dependents on any partition. Such an owner is deleted
// with all of them in one transaction (transaction.go). marks.go, round.go and protocol4.go replay the earlier protocols,
// and finish what those have left.
package expiry

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Floors writes Metadata.expiries, apart from the progress of a pass.
type Floors struct {
	metadata *corepb.Metadata
	modules  *modules.Table
}

// NewFloors returns the Floors of base.Metadata.
func NewFloors(base state.Base, versions *modules.Table) Floors {
	return Floors{metadata: base.Metadata, modules: versions}
}

// AdvanceFloors lets each floor follow log time, but by no more than elapsedNanos, so that a clock that jumps ahead deletes nothing early.
func (f *Floors) AdvanceFloors(elapsedNanos int64) {
	for _, expiry := range f.metadata.Expiries {
		status := expiry.Status
		// This follows the first setting, or the upgrade.
		if len(expiry.ExpiringNames) == 0 && (status.RetentionNanos > 0 || status.ExpiredRowCount > 0) && version.CheckedExpiry.AppliesAt(f.metadata.Version) {
			if active := f.modules.GetActiveVersion(status.Module); active != nil {
				expiry.ExpiringNames = active.ListExpiringNames()
			}
		}
		if status.RetentionNanos > 0 {
			status.FloorUnixNanos = max(status.FloorUnixNanos, min(f.metadata.LogUnixNanos-status.RetentionNanos, status.FloorUnixNanos+elapsedNanos))
		}
	}
}

// raiseFloor creates the state of module if it has none.
func (f *Floors) raiseFloor(module string, unixNanos int64) *corepb.ExpiryState {
	expiry := state.FindExpiry(f.metadata, module)
	if expiry == nil {
		// A floor of 0 seconds would tell a handler that nothing has expired.
		status := &wire.ExpiryStatus{Module: strings.Clone(module), FloorUnixNanos: state.NanosPerSecond, UndatedUnixNanos: f.metadata.LogUnixNanos}
		expiry = &corepb.ExpiryState{Status: status, HasAdoptedDependents: version.AtomicExpiry.AppliesAt(f.metadata.Version)}
		f.metadata.Expiries = append(f.metadata.Expiries, expiry)
	}
	expiry.Status.FloorUnixNanos = max(expiry.Status.FloorUnixNanos, unixNanos)
	return expiry
}

// ApplySetting returns the refusal of an operator's setting, or the zero Result. It begins a new pass.
func (f *Floors) ApplySetting(setting *wire.ExpirySetting) state.Result {
	module, retentionNanos := setting.GetModule(), setting.GetRetentionNanos()
	switch active, expiry := f.modules.GetActiveVersion(module), state.FindExpiry(f.metadata, module); {
	case !version.RowExpiry.AppliesAt(f.metadata.Version):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "rows can expire only after 'quorate cluster finalize-upgrade'")
	case active == nil:
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "module %.64q is not deployed", module)
	case retentionNanos < 0:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "retention is negative")
	case retentionNanos == 0 && expiry != nil:
		expiry.Status.RetentionNanos = 0
	case retentionNanos == 0:
	case !active.HasExpiry():
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the active version of module %s has no expiry handler", module)
	default:
		expiry = f.raiseFloor(module, min(setting.MaxFloorUnixNanos, f.metadata.LogUnixNanos-retentionNanos))
		expiry.Status.RetentionNanos, expiry.Status.NextPassUnixNanos = retentionNanos, 0
		resetPass(expiry)
	}
	return state.Result{}
}

// AdoptFloors takes those of another partition.
func (f *Floors) AdoptFloors(floors ...*corepb.ExpiryFloor) {
	for _, floor := range floors {
		f.addExpiringNames(f.raiseFloor(floor.GetModule(), floor.GetUnixNanos()), floor.GetExpiringNames())
	}
}

// addExpiringNames ends the runs of the versions that ignore one of names. Those may have written rows without a time until now.
func (f *Floors) addExpiringNames(expiry *corepb.ExpiryState, names []string) {
	for _, name := range names {
		if index, isFound := slices.BinarySearch(expiry.ExpiringNames, name); !isFound {
			expiry.ExpiringNames = slices.Insert(slices.Clip(expiry.ExpiringNames), index, strings.Clone(name))
			if !schema.IsEffectKeyName(name) {
				expiry.Status.UndatedUnixNanos = f.metadata.LogUnixNanos
			}
		}
	}
}

// findJudgingVersion returns the active version of the module of expiry, or nil if that may not run under the floor.
func (f *Floors) findJudgingVersion(expiry *corepb.ExpiryState) *modules.Version {
	active := f.modules.GetActiveVersion(expiry.Status.Module)
	if active == nil || !active.HasExpiry() || active.FindIgnoredExpiry(expiry.ExpiringNames, active.Module) != "" {
		return nil
	}
	return active
}

func describeFloor(expiry *corepb.ExpiryState) *corepb.ExpiryFloor {
	return &corepb.ExpiryFloor{Module: expiry.Status.Module, UnixNanos: expiry.Status.FloorUnixNanos, ExpiringNames: expiry.ExpiringNames}
}

// ListFloors returns nil if no module has one.
func (f *Floors) ListFloors() (floors []*corepb.ExpiryFloor) {
	for _, expiry := range f.metadata.Expiries {
		floors = append(floors, describeFloor(expiry))
	}
	return floors
}

// RecordActivation takes the replaced version, which may be nil. If that had other time fields, it has written rows without a time until now.
func (f *Floors) RecordActivation(replaced, activated *modules.Version) {
	expiry := state.FindExpiry(f.metadata, activated.Manifest.Module)
	if expiry == nil {
		return
	}
	if replaced == nil || !activated.HasSameTimeFields(replaced.Module) {
		expiry.Status.UndatedUnixNanos = f.metadata.LogUnixNanos
	}
	if version.AtomicExpiry.AppliesAt(f.metadata.Version) && (replaced == nil || !listsSameRowKeys(replaced, activated)) {
		recordUnlistedAccess(expiry)
	}
}

// RecordVersion precedes the change of Metadata.version to that of an entry.
func (f *Floors) RecordVersion(entryVersion uint32) {
	if version.AtomicExpiry.BeginsBetween(f.metadata.Version, entryVersion) {
		for _, expiry := range f.metadata.Expiries {
			recordUnlistedAccess(expiry)
		}
	}
}

// recordUnlistedAccess lets each stored intent keep all the dependents of its entity. None awaits a time above the floor.
func recordUnlistedAccess(expiry *corepb.ExpiryState) {
	expiry.UnlistedAccessUnixSeconds = expiry.Status.FloorUnixNanos / state.NanosPerSecond
}

// listsSameRowKeys reports whether the intents of both versions list the rows of the same tables in Intent.awaited_row_keys.
func listsSameRowKeys(a, b *modules.Version) bool {
	return a == b || a.HasSameTimeFields(b.Module) && slices.Equal(a.ListExpiringNames(), b.ListExpiringNames())
}

// FindDueStep returns the step of the module whose pass has read the fewest rows, among those that are running or are due at unixNanos, or nil.
//
// findDeployed, which may be nil or return nil, gives the last version that every partition has activated. No step ends the runs
// of that version, so a deployment that lets a further table expire fails no command.
func (f *Floors) FindDueStep(unixNanos int64, findDeployed func(module string) *schema.Module) *corepb.Item {
	var due *wire.ExpiryStatus
	var leastVisitedCount uint64
	for _, expiry := range f.metadata.Expiries {
		status, active := expiry.Status, f.findJudgingVersion(expiry)
		if status.RetentionNanos == 0 || status.NextPassUnixNanos > unixNanos || active == nil || due != nil && expiry.VisitedCount >= leastVisitedCount {
			continue
		}
		if findDeployed != nil {
			if deployed := findDeployed(status.Module); deployed != nil && deployed.FindIgnoredExpiry(active.ListExpiringNames(), active.Module) != "" {
				continue
			}
		}
		due, leastVisitedCount = status, expiry.VisitedCount
	}
	if due == nil {
		return nil
	}
	return &corepb.Item{Operation: &corepb.Item_ExpiryStep{ExpiryStep: &corepb.ExpiryStep{Module: due.Module}}}
}

// CountSteps rises with each step of any module.
func (f *Floors) CountSteps() (stepCount uint64) {
	for _, expiry := range f.metadata.Expiries {
		stepCount += expiry.Status.StepCount
	}
	return stepCount
}

// IsPassRunning reports whether the pass of any module has taken a step, and not its last.
func (f *Floors) IsPassRunning() bool {
	return slices.ContainsFunc(f.metadata.Expiries, func(expiry *corepb.ExpiryState) bool { return len(expiry.Cursor) > 0 })
}

// LimitAwaitedTime takes a new intent with its code hash. It may have been emitted on a partition with a higher floor than that of its rows,
// or under a protocol or version that does not list the dependents that it needs.
func (f *Floors) LimitAwaitedTime(intent *wire.Intent) {
	if intent.AwaitedUnixSeconds == 0 {
		return
	}
	module := f.modules.GetModuleName(intent.CodeHash)
	expiry := state.FindExpiry(f.metadata, module)
	intent.AwaitedUnixSeconds = min(intent.AwaitedUnixSeconds, expiry.GetStatus().GetFloorUnixNanos()/state.NanosPerSecond)
	if !version.AtomicExpiry.AppliesAt(f.metadata.Version) {
		return
	}
	emitting, active := f.modules.GetVersion(intent.CodeHash), f.modules.GetActiveVersion(module)
	if !intent.HasAwaitedRowKeys || emitting == nil || active == nil || !listsSameRowKeys(emitting, active) {
		intent.AwaitedUnixSeconds = min(intent.AwaitedUnixSeconds, expiry.GetUnlistedAccessUnixSeconds())
	}
}

// HasFloors reports whether any module has a floor.
func (f *Floors) HasFloors() bool { return len(f.metadata.Expiries) > 0 }
