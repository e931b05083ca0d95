package expiry

// A row is deleted only in an entry in which all of these hold: the active version has judged it, no attempt locks its
// entity, and no unfinished payment awaits it. Whatever fails one of them stays for the next pass.

import (
	"bytes"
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
	// isAtomic is true from version.AtomicExpiry on.
	isAtomic bool
	// outcome has the local deletions, and remoteWrites those that an attempt's outcome takes to other partitions.
	outcome      corepb.Outcome
	remoteWrites []*corepb.Row
	// rounds are those that a step of protocol 5 begins, one for each route.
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
		isAtomic: version.AtomicExpiry.AppliesAt(s.base.Metadata.Version),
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

// runHandler offers the row under key, whose table must have a handler and whose value is stored. It returns nil if the handler fails.
func (d *deletion) runHandler(key, stored []byte) *wire.ExpiryDecision {
	entity, declared, decision := state.GetRowEntity(key), d.findExpiry(key), &wire.ExpiryDecision{}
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
		return nil
	}
	return decision
}

// hasTable reports whether the version has the table of row.
func (d *deletion) hasTable(row *wire.DependentRow) bool {
	entityType, _ := placement.ParseEntity(row.Entity)
	return d.version != nil && d.version.GetTables(entityType)[row.Table] != nil
}

// isInvalidDependent confines a handler to the tables of its module.
func (d *deletion) isInvalidDependent(row *wire.DependentRow) bool {
	entityType, entityID := placement.ParseEntity(row.Entity)
	table := d.version.GetTables(entityType)[row.Table]
	return table == nil || table.Kind == wire.TableKind_TABLE_KIND_REFERENCE || placement.ValidateEntityID(entityID) != nil || len(row.Key) > limits.MaxKeyBytes
}

func (d *deletion) isDeletedAsDependent(key []byte) bool {
	return d.hasDeletedDatedDependent && d.base.Store.Get(key) == nil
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

// commitDeletions returns the leaf of the deletions, if there are any.
func (d *deletion) commitDeletions() (leafIndex uint64, leafHash audit.Hash) {
	if len(d.outcome.Writes) == 0 {
		return 0, audit.Hash{}
	}
	return d.appendLeaf(d.version.CodeHash[:], state.GetRunTime(d.base.Metadata))
}

// appendLeaf binds all the deletions that this partition has decided. Its record in the change feed lists the local ones.
func (d *deletion) appendLeaf(codeHash []byte, unixNanos int64) (leafIndex uint64, leafHash audit.Hash) {
	status, localWrites := d.expiry.Status, d.outcome.Writes
	d.outcome.Writes = append(d.outcome.Writes, d.remoteWrites...)
	d.Ledger.RequireArchiving()
	leafIndex, leafHash = d.Ledger.AppendLeaf(&auditlog.LeafInput{
		Kind: audit.KindExpiry, CodeHash: bytes.Clone(codeHash), UnixNanos: unixNanos, Outcome: &d.outcome,
		RequestHash: d.base.Buffers.Digester.AddString(status.Module).AddUint64(uint64(status.FloorUnixNanos)).Sum(), Seed: d.base.Entry.DeriveSeed(),
	})
	if d.outcome.Writes = localWrites; d.Ledger.GetChangeLog().IsRecording {
		d.Ledger.GetChangeLog().RecordChanges(&d.outcome)
	}
	return leafIndex, leafHash
}
