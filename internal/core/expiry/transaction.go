package expiry

// From protocol 6, an owner is deleted with all its dependents, or nothing is. If they share a partition, its step does that.
// Otherwise the step begins an attempt of the ordinary commit protocol, whose route starts and ends on the owner's partition:
//
//  1. Each partition on the way judges the dependents that it has. It locks their entities, or vetoes their owner.
//  2. The attempt returns. Each owner without a veto is judged again, and is deleted if it still names the same dependents.
//  3. The outcome deletes those dependents, and ends the locks.
//
// The owner's partition decides, so an owner is never locked. A lock keeps every write, callback and new intent from its entity,
// so what step 1 has found still holds in step 3. The owners of one step that need the same partitions share an attempt, and
// succeed separately. An attempt names rows only by their entities, and the decider counts the dependents that were prepared,
// so a row that is not on the route keeps its owner.
//
// Protocol 5 marked the dependents instead of locking them. It could not order a write of a dependent against the deletion
// of its owner, and so kept that row for good. journal/expiry-transactions.md compares the two.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	noVeto     = corepb.DeletionVeto_DELETION_VETO_UNSPECIFIED
	vetoBusy   = corepb.DeletionVeto_DELETION_VETO_BUSY
	vetoKept   = corepb.DeletionVeto_DELETION_VETO_KEPT
	vetoFailed = corepb.DeletionVeto_DELETION_VETO_HANDLER_FAILED

	// maxRestartCount suffices even if the fuel of each attempt covers only one owner.
	maxRestartCount = MaxOfferedRowCount
)

// atomicStep is a step from version.AtomicExpiry on.
type atomicStep struct {
	*deletion
	// attempts has one for each route.
	attempts []*corepb.Attempt
}

func (s *atomicStep) tryDeleteStoredDependent(record *corepb.Row) bool {
	if isUnmarkedRecord(s.expiry, record.Key) {
		return s.tryDropUnmarked(record.Key)
	}
	return s.deletion.tryDeleteStoredDependent(record)
}

// tryDeleteOwner reports whether a row that the step has found below the floor is gone, or has joined an attempt.
func (s *atomicStep) tryDeleteOwner(key, stored []byte) bool {
	if s.isDeletedAsDependent(key) {
		return true
	}
	planned, veto := s.planDeletion(key, stored)
	switch {
	case veto == vetoFailed:
		s.expiry.FailedRowCount++
	case veto != noVeto:
	case s.countRemoteDependents(planned) == 0:
		s.deleteWithDependents(planned)
	default:
		s.attempts = s.addToAttempts(s.attempts, planned)
	}
	return veto == noVeto
}

func (s *atomicStep) finishStep() []*corepb.Attempt { return s.attempts }

// planDeletion judges the row under key, which is below the floor, and its local dependents. It returns nil with a veto.
func (d *deletion) planDeletion(key, stored []byte) (*corepb.OwnerDeletion, corepb.DeletionVeto) {
	entity, unixSeconds := state.GetRowEntity(key), d.getRowTime(d.findExpiry(key), stored)
	if veto := d.checkLock(entity); veto != noVeto {
		return nil, veto
	}
	if d.Outboxes.IsRowAwaited(entity, unixSeconds) {
		return nil, vetoKept
	}
	decision := d.runHandler(key, stored)
	if decision == nil {
		return nil, vetoFailed
	}
	if decision.Keep {
		return nil, vetoKept
	}
	planned := &corepb.OwnerDeletion{RowKey: key, UnixSeconds: unixSeconds, Dependents: decision.Dependents}
	if veto := d.judgeLocalDependents(planned); veto != noVeto {
		return nil, veto
	}
	return planned, noVeto
}

// checkLock lets no attempt restart for a lock whose partition may be down.
func (d *deletion) checkLock(entity string) corepb.DeletionVeto {
	switch {
	case !d.Holds.IsLocked(entity):
		return noVeto
	case d.Holds.IsLockStalled(entity, d.base.Metadata.LogUnixNanos):
		return vetoKept
	}
	return vetoBusy
}

// judgeLocalDependents ignores the fuel that is left. Otherwise an owner with many checked dependents might never have enough.
func (d *deletion) judgeLocalDependents(planned *corepb.OwnerDeletion) corepb.DeletionVeto {
	for _, row := range planned.Dependents {
		if d.base.Locator.IsLocal(row.Entity) {
			if veto := d.judgeDependent(row, planned.UnixSeconds); veto != noVeto {
				return veto
			}
		}
	}
	return noVeto
}

func (d *deletion) judgeDependent(row *wire.DependentRow, ownerUnixSeconds int64) corepb.DeletionVeto {
	// This includes a row that does not exist, since the holder may be about to create it.
	if veto := d.checkLock(row.Entity); veto != noVeto {
		return veto
	}
	key := makeRowKey(row)
	stored := d.base.Store.Get(key)
	if stored == nil {
		return noVeto
	}
	if !d.hasTable(row) {
		return vetoKept
	}
	// Only the declaration of a handler bars the versions that rely on the table's rows, so it is needed even if nothing calls it.
	declared := d.findExpiry(key)
	switch {
	case declared == nil:
		return vetoFailed
	case !slices.Contains(d.expiry.ExpiringNames, schema.FormatTableName(declared.EntityType, declared.Table)):
		return vetoKept
	}
	unixSeconds := max(ownerUnixSeconds, d.expiry.UnlistedAccessUnixSeconds)
	if declared.TimeField != "" {
		unixSeconds = max(unixSeconds, declared.ReadUnixSeconds(stored[1:]))
	}
	if d.Outboxes.IsRowAwaited(row.Entity, unixSeconds) || d.Outboxes.IsRowKeyAwaited(key) {
		return vetoKept
	}
	if !row.NeedsCheck {
		return noVeto
	}
	switch decision := d.runHandler(key, stored); {
	case decision.GetKeep():
		return vetoKept
	case decision == nil || len(decision.Dependents) > 0: // A chain could be of any length.
		return vetoFailed
	}
	return noVeto
}

func (d *deletion) countRemoteDependents(planned *corepb.OwnerDeletion) (remoteCount uint32) {
	for _, row := range planned.Dependents {
		if !d.base.Locator.IsLocal(row.Entity) {
			remoteCount++
		}
	}
	return remoteCount
}

// deleteWithDependents leaves the remote dependents to the outcome of the attempt.
func (d *deletion) deleteWithDependents(planned *corepb.OwnerDeletion) {
	d.deleteRow(planned.RowKey)
	for _, row := range planned.Dependents {
		if key := makeRowKey(row); !d.base.Locator.IsLocal(row.Entity) {
			d.remoteWrites = append(d.remoteWrites, &corepb.Row{Key: key})
		} else if d.base.Store.Get(key) != nil {
			d.deleteDependent(key)
		}
	}
}

// addToAttempts takes a deletion with a remote dependent. A new attempt has no number and no priority yet.
func (d *deletion) addToAttempts(attempts []*corepb.Attempt, planned *corepb.OwnerDeletion) []*corepb.Attempt {
	home := []uint32{uint32(d.base.Partition)}
	route := slices.Concat(home, d.listRemotePartitions(planned.Dependents), home)
	index := slices.IndexFunc(attempts, func(attempt *corepb.Attempt) bool { return slices.Equal(attempt.Route, route) })
	if index < 0 {
		index, attempts = len(attempts), append(attempts, &corepb.Attempt{
			Route: route, Command: &wire.Command{Module: d.expiry.Status.Module, Handler: "expiry"}, CodeHash: d.version.CodeHash[:],
			Expiry: &corepb.ExpiryTransaction{Epoch: d.Lineage.GetEpoch(), PeerFenceUnixNanos: d.base.Metadata.PeerFenceUnixNanos},
		})
	}
	attempts[index].Expiry.Deletions = append(attempts[index].Expiry.Deletions, planned)
	return attempts
}

// listRemotePartitions returns those of rows, in order.
func (d *deletion) listRemotePartitions(rows []*wire.DependentRow) (partitions []uint32) {
	for _, row := range rows {
		if partition := d.base.Locator.GetPartition(row.Entity); partition != d.base.Partition {
			partitions = append(partitions, uint32(partition))
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// ListLocalEntities returns, in order, those that the deletions without a veto need on this partition.
func (s *Sweeper) ListLocalEntities(transaction *corepb.ExpiryTransaction) (entities []string) {
	for _, planned := range transaction.Deletions {
		if planned.Veto == noVeto {
			entities = append(entities, state.GetRowEntity(planned.RowKey))
			for _, row := range planned.Dependents {
				entities = append(entities, row.Entity)
			}
		}
	}
	entities = slices.DeleteFunc(entities, func(entity string) bool { return !s.base.Locator.IsLocal(entity) })
	slices.Sort(entities)
	return slices.Compact(entities)
}

// beginAttemptWork requires that the partition has adopted the floors of attempt.
func (s *Sweeper) beginAttemptWork(attempt *corepb.Attempt) *deletion {
	return s.beginDeletion(state.FindExpiry(s.base.Metadata, attempt.Command.Module))
}

// PrepareDeletions is step 1. The caller then locks the result of ListLocalEntities.
func (s *Sweeper) PrepareDeletions(attempt *corepb.Attempt) {
	d := s.beginAttemptWork(attempt)
	// Partitions adopt an upgrade one by one. Each attempt continues the count.
	isReady := d.isAtomic && s.Outboxes.CountEarlierIntents()
	for _, planned := range attempt.Expiry.Deletions {
		switch {
		case planned.Veto != noVeto:
		case !isReady || !d.hasFuel():
			planned.Veto = vetoBusy
		default:
			planned.Veto = d.judgeLocalDependents(planned)
			planned.PreparedCount += uint32(len(planned.Dependents)) - d.countRemoteDependents(planned)
		}
	}
}

// DecideDeletions is step 2. It commits the local deletions, and returns the outcome with the others.
// restarts are the next attempts of the owners that were busy.
func (s *Sweeper) DecideDeletions(attempt *corepb.Attempt) (outcome *corepb.Outcome, restarts []*corepb.Attempt) {
	d, transaction := s.beginAttemptWork(attempt), attempt.Expiry
	mayDelete := d.mayFinishDeletions(transaction.Epoch, transaction.PeerFenceUnixNanos)
	for _, prepared := range transaction.Deletions {
		veto := vetoKept
		if mayDelete {
			veto = d.decideDeletion(prepared)
		}
		if veto == vetoBusy && attempt.RestartCount < maxRestartCount {
			repeated := prepared.CloneVT()
			repeated.Veto, repeated.PreparedCount = noVeto, 0
			restarts = d.addToAttempts(restarts, repeated)
		} else {
			countVeto(d.expiry, veto)
		}
	}
	for _, restart := range restarts {
		restart.RestartCount, restart.Priority = attempt.RestartCount+1, bytes.Clone(attempt.Priority)
	}
	outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, UnixNanos: state.GetRunTime(s.base.Metadata)}
	if leafIndex, leafHash := d.commitDeletions(); len(d.remoteWrites) > 0 {
		outcome.Writes, outcome.Decider = d.remoteWrites, uint32(s.base.Partition)
		outcome.DeciderLeafIndex, outcome.DeciderLeafHash = leafIndex, leafHash[:]
	}
	return outcome, restarts
}

// mayFinishDeletions takes the epoch and the peer fence at the time of their step.
// A cold start of any partition begins a payment hold, during which no row is deleted.
func (d *deletion) mayFinishDeletions(epoch uint64, peerFenceUnixNanos int64) bool {
	return d.version != nil && d.expiry.Status.RetentionNanos > 0 &&
		epoch == d.Lineage.GetEpoch() && peerFenceUnixNanos == d.base.Metadata.PeerFenceUnixNanos
}

func (d *deletion) decideDeletion(prepared *corepb.OwnerDeletion) corepb.DeletionVeto {
	key := bytes.Clone(prepared.RowKey)
	stored := bytes.Clone(d.base.Store.Get(key))
	switch {
	case stored == nil || !d.isBelowFloor(d.findExpiry(key), stored):
		return noVeto // A command or another deletion has left nothing to expire.
	case prepared.Veto != noVeto:
		return prepared.Veto
	case !d.hasFuel():
		return vetoBusy
	}
	planned, veto := d.planDeletion(key, stored)
	if veto != noVeto {
		return veto
	}
	if planned.UnixSeconds != prepared.UnixSeconds || prepared.PreparedCount != d.countRemoteDependents(planned) ||
		!slices.EqualFunc(planned.Dependents, prepared.Dependents, isSameDependentRow) {
		return vetoKept
	}
	d.deleteWithDependents(planned)
	return noVeto
}

func isSameDependentRow(a, b *wire.DependentRow) bool {
	return a.Entity == b.Entity && a.Table == b.Table && bytes.Equal(a.Key, b.Key) && a.NeedsCheck == b.NeedsCheck
}

// countVeto counts an owner for the running pass or, between passes, for the last one.
func countVeto(expiry *corepb.ExpiryState, veto corepb.DeletionVeto) {
	keptCount, failedCount := &expiry.KeptRowCount, &expiry.FailedRowCount
	if status := expiry.Status; status.NextPassUnixNanos != 0 {
		keptCount, failedCount = &status.KeptRowCount, &status.FailedRowCount
	}
	if veto != noVeto {
		*keptCount++
	}
	if veto == vetoFailed {
		*failedCount++
	}
}

// KeepOwners runs on the home of an attempt that could not begin, or has ended before its decision.
func (s *Sweeper) KeepOwners(attempt *corepb.Attempt) {
	for range attempt.Expiry.Deletions {
		countVeto(state.FindExpiry(s.base.Metadata, attempt.Command.Module), vetoKept)
	}
}

// CommitDependents is step 3, on a partition that has prepared attempt. share has only its writes.
func (s *Sweeper) CommitDependents(attempt *corepb.Attempt, share *corepb.Outcome) {
	d := s.beginAttemptWork(attempt)
	for _, write := range share.Writes {
		// A dependent need not exist, and several owners can name it.
		if d.base.Store.Get(write.Key) != nil {
			d.deleteRow(bytes.Clone(write.Key))
		}
	}
	if len(d.outcome.Writes) == 0 {
		return
	}
	d.outcome.Decider, d.outcome.DeciderLeafIndex, d.outcome.DeciderLeafHash = share.Decider, share.DeciderLeafIndex, share.DeciderLeafHash
	d.base.Store.History.RecordDecision(&d.outcome)
	d.appendLeaf(attempt.CodeHash, share.UnixNanos)
}
