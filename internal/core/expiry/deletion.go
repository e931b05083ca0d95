package expiry

// A dependent row is deleted after its owner, in the same entry if it is local and unlocked. Otherwise a channel message
// or a stored record names it until it is gone. A transaction would do the same at the cost of a second command for each row.

import (
	"bytes"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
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
	"github.com/nivara-health/quorate/sdk/limits"
)

// deletion is the work of one step or message. Its deletions share a leaf.
type deletion struct {
	*Sweeper
	expiry *corepb.ExpiryState
	// version is the active one, or nil if that has no expiry handler.
	version      *modules.Version
	outcome      corepb.Outcome
	remoteRows   map[group.ID][]*wire.DependentRow
	consumedFuel uint64
	// hasDeletedDatedDependent is true if a row that the step has found may be gone. Otherwise none is read again.
	hasDeletedDatedDependent bool
	// These are the memory of one run.
	call     runner.Call
	command  wire.Command
	declared [1]schema.Access
}

func (s *Sweeper) beginDeletion(expiry *corepb.ExpiryState) *deletion {
	d := &deletion{Sweeper: s, expiry: expiry, remoteRows: map[group.ID][]*wire.DependentRow{}}
	if active := s.Modules.GetActiveVersion(expiry.Status.Module); active != nil && active.HasExpiry() {
		d.version = active
	}
	return d
}

func (d *deletion) makeDependentKey(rowKey []byte) []byte {
	return slices.Concat([]byte{state.DependentPrefix}, []byte(d.expiry.Status.Module), []byte{0}, rowKey)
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

// offerRow returns nil unless the row under key, whose value is stored, may be deleted. A row that is gone, or has no handler, has no dependents.
func (d *deletion) offerRow(key, stored []byte) *wire.ExpiryDecision {
	entity, table, decision := state.GetRowEntity(key), state.GetRowTable(key), &wire.ExpiryDecision{}
	entityType, entityID := placement.ParseEntity(entity)
	declared := d.version.FindExpiry(entityType, string(table))
	if declared == nil || stored == nil {
		return decision
	}
	request := wire.ExpiryRequest{Row: stored[1:], EntityId: entityID, Key: key[3+len(entity)+len(table):], UnixSeconds: d.getRowTime(declared, stored)}
	d.command, d.declared[0] = wire.Command{Payload: wire.Marshal(&request), Home: entity}, schema.Access{Entity: entity}
	d.call = runner.Call{Command: &d.command, Version: d.version, Handler: declared.Handler, Declared: d.declared[:], IsAllLocal: true}
	outcome := d.Runner.RunShortHandler(&d.call, state.GetRunTime(d.base.Metadata), audit.Hash{})
	d.consumedFuel += d.Runner.GetConsumedFuel()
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

// tryDeleteOwner reports whether a row that the step has found below the floor is gone.
func (d *deletion) tryDeleteOwner(key, stored []byte) bool {
	if d.hasDeletedDatedDependent && d.base.Store.Get(key) == nil {
		return true
	}
	if d.Holds.IsLocked(state.GetRowEntity(key)) {
		return false
	}
	decision := d.offerRow(key, stored)
	if decision == nil || slices.ContainsFunc(decision.Dependents, d.isUnreachable) {
		return false
	}
	d.deleteRow(key)
	for _, dependent := range decision.Dependents {
		if partition := d.base.Locator.GetPartition(dependent.Entity); partition == d.base.Partition {
			d.deleteOrDefer(dependent)
		} else {
			d.remoteRows[partition] = append(d.remoteRows[partition], dependent)
		}
	}
	return true
}

func (d *deletion) deleteOrDefer(row *wire.DependentRow) {
	if !d.tryDeleteDependent(row) {
		d.base.Store.WriteRecord(d.makeDependentKey(makeRowKey(row)), row)
	}
}

// tryDeleteDependent reads the row only for a check, since it is seldom in memory.
func (d *deletion) tryDeleteDependent(row *wire.DependentRow) bool {
	key := makeRowKey(row)
	if d.version == nil || d.Holds.IsLocked(row.Entity) {
		return false
	}
	if row.NeedsCheck {
		if d.consumedFuel >= 2*runner.ShortRunFuel {
			return false
		}
		decision := d.offerRow(key, d.base.Store.Get(key))
		if decision == nil {
			return false
		}
		if len(decision.Dependents) > 0 { // A chain could be of any length.
			d.expiry.FailedRowCount++
			return false
		}
	}
	entityType, _ := placement.ParseEntity(row.Entity)
	if declared := d.version.FindExpiry(entityType, row.Table); declared != nil && declared.TimeField != "" {
		d.hasDeletedDatedDependent = true
	}
	d.deleteRow(key)
	return true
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

// commitDeletions appends the leaf, whose record in the change feed lists the deleted rows, and sends the remote dependents.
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
	for _, partition := range slices.Sorted(maps.Keys(d.remoteRows)) {
		d.Channels.SendMessage(partition, &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ExpiredDependents{ExpiredDependents: &corepb.ExpiredDependents{
			Floor: &corepb.ExpiryFloor{Module: status.Module, UnixNanos: status.FloorUnixNanos}, Rows: d.remoteRows[partition],
		}}})
	}
}
