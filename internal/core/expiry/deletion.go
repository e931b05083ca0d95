package expiry

// A row is deleted only in an entry in which all of these hold: the active version has judged it, no attempt locks its
// entity, and no unfinished payment awaits it. Whatever fails one of them stays for the next pass.

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// deletion is the work of one step or message. Its deletions share a leaf.
type deletion struct {
	*Sweeper
	expiry *corepb.ExpiryState
	// version is the active one, or nil if that may not run under the floor.
	version *modules.Version
	// isChecked is false below version.CheckedExpiry.
	isChecked bool
	outcome   corepb.Outcome
	// rounds are those that the step begins, one for each route.
	rounds       []*corepb.ExpiryRound
	consumedFuel uint64
	// hasDeletedDatedDependent is true if a row that the step has found may be gone. Otherwise none is read again.
	hasDeletedDatedDependent bool
	// These are the memory of one run.
	call     runner.Call
	command  wire.Command
	declared [1]schema.Access
}

func (s *Sweeper) beginDeletion(expiry *corepb.ExpiryState) *deletion {
	return &deletion{
		Sweeper: s, expiry: expiry, version: s.Floors.findJudgingVersion(expiry), isChecked: version.CheckedExpiry.AppliesAt(s.base.Metadata.Version),
	}
}

// beginMessage adopts the floor of the message's sender.
func (s *Sweeper) beginMessage(floor *corepb.ExpiryFloor) *deletion {
	s.Floors.AdoptFloors(floor)
	d := s.beginDeletion(state.FindExpiry(s.base.Metadata, floor.GetModule()))
	if d.isChecked {
		s.Outboxes.CountEarlierIntents()
	}
	return d
}

func makeRowKey(row *wire.DependentRow) []byte {
	return append(kv.AppendRowKey(make([]byte, 0, 3+len(row.Entity)+len(row.Table)+len(row.Key)), row.Entity, row.Table, ""), row.Key...)
}

func (d *deletion) getRowTime(declared *schema.TableExpiry, stored []byte) (unixSeconds int64) {
	if unixSeconds = declared.ReadUnixSeconds(stored[1:]); unixSeconds == 0 {
		return d.expiry.Status.UndatedUnixNanos/state.NanosPerSecond + 1
	}
	return unixSeconds
}

// isBelowFloor accepts a nil declared.
func (d *deletion) isBelowFloor(declared *schema.TableExpiry, stored []byte) bool {
	return declared != nil && declared.TimeField != "" && d.getRowTime(declared, stored) < d.expiry.Status.FloorUnixNanos/state.NanosPerSecond
}

// findExpiry returns nil unless the table of the row under key has an expiry handler.
func (d *deletion) findExpiry(key []byte) *schema.TableExpiry {
	entityType, _ := placement.ParseEntity(state.GetRowEntity(key))
	return d.version.FindExpiry(entityType, string(state.GetRowTable(key)))
}

// isBudgetSpent ends the deletions of an entry, which can have any number of messages. It covers their handlers and index entries.
func (d *deletion) isBudgetSpent() bool {
	return d.isChecked && d.base.Entry.Budget.IsSpent(d.base.Entry.Budget.Class)
}

// hasFuel reports whether another handler may run.
func (d *deletion) hasFuel() bool {
	return d.consumedFuel < 2*runner.ShortRunFuel && !d.isBudgetSpent()
}

// offerRow returns nil unless the handler of its table lets the row under key, whose value is stored, expire.
func (d *deletion) offerRow(key, stored []byte) *wire.ExpiryDecision {
	entity, declared, decision := state.GetRowEntity(key), d.findExpiry(key), &wire.ExpiryDecision{}
	if declared == nil {
		return nil
	}
	_, entityID := placement.ParseEntity(entity)
	request := wire.ExpiryRequest{Row: stored[1:], EntityId: entityID, Key: key[3+len(entity)+len(declared.Table):], UnixSeconds: d.getRowTime(declared, stored)}
	d.command, d.declared[0] = wire.Command{Payload: wire.Marshal(&request), Home: entity}, schema.Access{Entity: entity}
	d.call = runner.Call{Command: &d.command, Version: d.version, Handler: declared.Handler, Declared: d.declared[:], IsAllLocal: true}
	outcome := d.Runner.RunShortHandler(&d.call, state.GetRunTime(d.base.Metadata), audit.Hash{})
	if d.consumedFuel += d.Runner.GetConsumedFuel(); d.isChecked {
		d.base.Entry.Budget.ChargeRun(d.base.Entry.Budget.Class, outcome, d.Runner.GetConsumedFuel())
	}
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || outcome.Rejection != nil ||
		len(outcome.Writes)+len(outcome.Intents)+len(outcome.Sends) > 0 || decision.UnmarshalVT(outcome.Result) != nil ||
		len(decision.Dependents) > limits.MaxDependentRowCount || slices.ContainsFunc(decision.Dependents, d.isInvalidDependent) {
		d.expiry.FailedRowCount++
		return nil
	}
	if decision.Keep {
		return nil
	}
	return decision
}

// isInvalidDependent confines a handler to the tables of its module.
func (d *deletion) isInvalidDependent(row *wire.DependentRow) bool {
	entityType, entityID := placement.ParseEntity(row.Entity)
	table := d.version.GetTables(entityType)[row.Table]
	return table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE || placement.ValidateEntityID(entityID) != nil || len(row.Key) > limits.MaxKeyBytes
}

// isUnreachable keeps the channel to a partition that is down from growing by a message for each step.
func (d *deletion) isUnreachable(row *wire.DependentRow) bool {
	return slices.Contains(d.base.Entry.OverduePeers, uint32(d.base.Locator.GetPartition(row.Entity)))
}

// isInUse reports whether a row of entity with the time unixSeconds must stay, whatever its handler says.
func (d *deletion) isInUse(entity string, unixSeconds int64) bool {
	return d.Holds.IsLocked(entity) || d.Outboxes.IsRowAwaited(entity, unixSeconds)
}

func (d *deletion) isDeletedAsDependent(key []byte) bool {
	return d.hasDeletedDatedDependent && d.base.Store.Get(key) == nil
}

// judgeOwner returns nil unless the row under key, which is below the floor, may be deleted now.
func (d *deletion) judgeOwner(key, stored []byte) *corepb.ExpiringOwner {
	unixSeconds := d.getRowTime(d.findExpiry(key), stored)
	if d.isInUse(state.GetRowEntity(key), unixSeconds) {
		return nil
	}
	decision := d.offerRow(key, stored)
	if decision == nil {
		return nil
	}
	owner := &corepb.ExpiringOwner{RowKey: key}
	for _, row := range decision.Dependents {
		owner.Dependents = append(owner.Dependents, &corepb.DependentMark{Row: row, UnixSeconds: unixSeconds})
	}
	return owner
}

// tryDeleteOwner reports whether a row that the step has found below the floor is gone, or has joined a round.
func (d *deletion) tryDeleteOwner(key, stored []byte) bool {
	if d.isDeletedAsDependent(key) {
		return true
	}
	owner := d.judgeOwner(key, stored)
	if owner == nil || slices.ContainsFunc(owner.Dependents, func(mark *corepb.DependentMark) bool { return d.isUnreachable(mark.Row) }) {
		return false
	}
	if route := d.listRemotePartitions(owner); len(route) > 0 {
		owner.RowChecksum = crc32.ChecksumIEEE(stored)
		d.addToRound(owner, route)
	} else {
		d.deleteOwner(owner)
	}
	return true
}

// deleteOwner also takes its local dependents.
func (d *deletion) deleteOwner(owner *corepb.ExpiringOwner) {
	d.deleteRow(owner.RowKey)
	for _, mark := range owner.Dependents {
		if d.base.Locator.IsLocal(mark.Row.Entity) {
			d.deleteOrMark(mark.Row)
		}
	}
}

// tryDeleteDependent reports whether the row of mark, whose owner has been deleted, is gone. Otherwise it may change mark.
func (d *deletion) tryDeleteDependent(mark *corepb.DependentMark) bool {
	row, key := mark.Row, makeRowKey(mark.Row)
	stored := d.base.Store.Get(key)
	if stored == nil {
		return true
	}
	if !d.canExpireTable(row) || d.isBudgetSpent() || d.isInUse(row.Entity, mark.UnixSeconds) || row.NeedsCheck && !d.hasFuel() {
		return false
	}
	if row.NeedsCheck && !d.checkDependent(key, stored) {
		d.renewMark(mark)
		return false
	}
	d.deleteDependent(key)
	return true
}

// canExpireTable requires an expiry handler of the table of row, also if nothing calls it. Only that declaration bars the versions
// that rely on the table's rows.
func (d *deletion) canExpireTable(row *wire.DependentRow) bool {
	entityType, _ := placement.ParseEntity(row.Entity)
	if d.version == nil || d.version.GetTables(entityType)[row.Table] == nil {
		return false
	}
	if d.version.FindExpiry(entityType, row.Table) == nil {
		d.expiry.FailedRowCount++
		return false
	}
	return slices.Contains(d.expiry.ExpiringNames, schema.FormatTableName(entityType, row.Table))
}

// checkDependent reports whether the handler of its own table lets the dependent under key expire.
func (d *deletion) checkDependent(key, stored []byte) bool {
	decision := d.offerRow(key, stored)
	if len(decision.GetDependents()) > 0 { // A chain could be of any length.
		d.expiry.FailedRowCount++
		return false
	}
	return decision != nil
}

func (d *deletion) deleteDependent(key []byte) {
	if declared := d.findExpiry(key); declared != nil && declared.TimeField != "" {
		d.hasDeletedDatedDependent = true
	}
	d.deleteRow(key)
}

func (d *deletion) deleteRow(key []byte) {
	d.expiry.Status.ExpiredRowCount++
	d.deleteKey(key)
}

// deleteKey keeps key.
func (d *deletion) deleteKey(key []byte) {
	write := &corepb.Row{Key: key}
	d.base.Store.ApplyWrite(write)
	d.outcome.Writes = append(d.outcome.Writes, write)
}

// commitDeletions appends the leaf, whose record in the change feed lists the deleted rows.
func (d *deletion) commitDeletions() {
	if len(d.outcome.Writes) == 0 {
		return
	}
	status := d.expiry.Status
	d.Ledger.RequireArchiving()
	d.Ledger.AppendLeaf(&auditlog.LeafInput{
		Kind: audit.KindExpiry, CodeHash: bytes.Clone(d.version.CodeHash[:]), UnixNanos: state.GetRunTime(d.base.Metadata), Outcome: &d.outcome,
		RequestHash: d.base.Buffers.Digester.AddString(status.Module).AddUint64(uint64(status.FloorUnixNanos)).Sum(), Seed: d.base.Entry.DeriveSeed(),
	})
	if changes := d.Ledger.GetChangeLog(); changes.IsRecording {
		changes.RecordChanges(&d.outcome)
	}
}
