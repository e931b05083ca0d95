// Package holds has a partition's part in undecided attempts: their locks, the routes of its own, and the messages that wait for a lock.
//
// Each is a stored record, from which Load builds the indexes again. A hold ends only with its attempt's outcome.
package holds

import (
	"fmt"
	"iter"
	"maps"

	"github.com/nivara-health/quorate/internal/core/inplace"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/sdk/limits"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
)

// Bounds on the undecided attempts of one home, and so on its locks.
const (
	maxAttemptsPerHome  = 4096
	MaxAttemptsPerRoute = 256
	// A route whose oldest attempt is older than StalledRouteNanos and its round trips admits no
	// more, so that a dead partition strands only what was in flight.
	StalledRouteNanos = 250 * state.NanosPerMillisecond
	maxListedLocks    = 100
	// maxEndedIDCount keeps the false positives of homeIDs near 3%.
	maxEndedIDCount = 64
)

// MaxAttemptBytes bounds an attempt with its rows. Only rows that grow
// between restarts can reach it, and the next try then starts afresh.
const MaxAttemptBytes = 4 * limits.MaxReadBytes

var stepRouteRefused = probe.NewStep("core.refuse_stalled_route")

// AttemptID names an attempt in the cluster.
type AttemptID struct {
	Home   group.ID
	Number uint64
}

// getAttemptID returns the ID of attempt.
func getAttemptID(attempt *corepb.Attempt) AttemptID {
	return AttemptID{group.ID(attempt.Route[0]), attempt.Number}
}

// Hold is this partition's part in an undecided attempt. It ends only with
// the attempt's outcome, never with a timeout.
type Hold struct {
	*corepb.Hold
	Identity state.RequestIdentity
	// route is set on the home.
	route *homeRoute
	// addedIndex is the log index of the entry that has added the hold, or 0 after Load. It is not replicated.
	addedIndex uint64
}

// decodedHold is a hold with the memory of its parts. They alias its stored record, which is encoded once.
type decodedHold struct {
	hold    Hold
	decoder inplace.HoldDecoder
}

// Table indexes the stored holds.
type Table struct {
	lockedEntities map[string]*Hold
	// homeIDs has at least the IDs in byDedupKey, and addedIDCount in all.
	homeIDs      state.IDFilter
	addedIDCount int
	byAttempt    map[AttemptID]*Hold
	// byDedupKey, routes and homeCount cover the attempts whose home is this partition.
	byDedupKey map[state.DedupKey]*Hold
	routes     routeTable
	homeCount  int
	// retained holds the locks that ended attempts have left to their successors, in order of attempt ID.
	retained []*Hold

	partition group.ID
	metadata  *corepb.Metadata
	buffers   *state.BufferSlot
	store     *state.Store
	entry     *state.Entry
}

// NewTable returns a table that has not read the store.
func NewTable(base state.Base) Table {
	return Table{partition: base.Partition, metadata: base.Metadata, buffers: base.Buffers, store: base.Store, entry: base.Entry}
}

// Load indexes the stored holds and retained locks.
func (t *Table) Load() {
	t.byAttempt, t.lockedEntities = map[AttemptID]*Hold{}, map[string]*Hold{}
	t.byDedupKey, t.routes.byPartitions = map[state.DedupKey]*Hold{}, map[string]*homeRoute{}
	for _, stored := range state.ReadAll[corepb.Hold](t.store, state.HoldPrefix) {
		if len(stored.GetAttempt().GetRoute()) == 0 {
			t.store.RecordFault(fmt.Errorf("a stored hold of partition %d has no route", t.partition))
			return
		}
		if stored.ExpiryUnixNanos != 0 {
			t.indexRetainedLocks(&Hold{Hold: stored})
		} else {
			t.indexHold(&Hold{Hold: stored, Identity: t.buffers.IdentifyCommand(stored.Attempt.Command)})
		}
	}
}

// IsLocked reports whether an undecided attempt holds entity.
func (t *Table) IsLocked(entity string) bool {
	return len(t.lockedEntities) > 0 && t.lockedEntities[entity] != nil
}

// GetLockAgeNanos returns the age at unixNanos of the lock on entity, or 0 if it has none.
func (t *Table) GetLockAgeNanos(entity string, unixNanos int64) int64 {
	if holder := t.lockedEntities[entity]; holder != nil {
		return unixNanos - holder.Attempt.UnixNanos
	}
	return 0
}

// IsLockStalled reports whether the lock on entity is, at unixNanos, as old as one that stalls its route.
func (t *Table) IsLockStalled(entity string, unixNanos int64) bool {
	return t.GetLockAgeNanos(entity, unixNanos) >= StalledRouteNanos+state.GetAttemptDelayNanos(t.metadata)
}

// IsLockedBySend reports whether an undecided attempt of a sent command holds entity.
func (t *Table) IsLockedBySend(entity string) bool {
	holder := t.lockedEntities[entity]
	return holder != nil && holder.Attempt.Send != nil
}

// FindHold returns nil unless this partition waits for the outcome of the attempt with id.
func (t *Table) FindHold(id AttemptID) *Hold { return t.byAttempt[id] }

// FindHomeHold returns the hold of the undecided command with key whose home is this partition, or nil.
func (t *Table) FindHomeHold(key *state.DedupKey) *Hold {
	if !t.homeIDs.MayContain(&key.ID) {
		return nil
	}
	return t.byDedupKey[*key]
}

// ListHomeCommands returns the holds of the commands whose home is this partition, in no order.
func (t *Table) ListHomeCommands() iter.Seq[*Hold] { return maps.Values(t.byDedupKey) }

// AddHold stores a hold for an encoded Attempt, without its fetched rows, and locks entities. It keeps no argument.
func (t *Table) AddHold(encodedAttempt []byte, entities []string, requestHash *audit.Hash) {
	memory := &decodedHold{}
	added, record := &memory.hold, inplace.EncodeHold(encodedAttempt, entities)
	var err error
	if added.Hold, err = memory.decoder.DecodeHold(record); err != nil {
		t.store.RecordFault(fmt.Errorf("decode a new hold of partition %d: %w", t.partition, err))
		return
	}
	id, command := getAttemptID(added.Attempt), added.Attempt.Command
	added.Identity = state.RequestIdentity{ID: command.Id, DedupKey: state.MakeDedupKey(command.Id, command.Home), RequestHash: *requestHash}
	added.addedIndex = t.entry.Index
	t.store.Set(t.buffers.BuildSequenceKey(state.HoldPrefix, id.Home, id.Number), record)
	t.indexHold(added)
}

func (t *Table) storeHold(held *Hold) {
	id := getAttemptID(held.Attempt)
	t.store.WriteRecord(t.buffers.BuildSequenceKey(state.HoldPrefix, id.Home, id.Number), held.Hold)
}

func (t *Table) indexHold(added *Hold) {
	id := getAttemptID(added.Attempt)
	t.byAttempt[id] = added
	for _, entity := range added.LockedEntities {
		t.lockedEntities[entity] = added
	}
	if id.Home != t.partition {
		return
	}
	t.routes.appendHold(added)
	t.homeCount++
	if len(added.Attempt.Command.Id) > 0 {
		t.byDedupKey[added.Identity.DedupKey] = added
		t.addHomeID(&added.Identity.DedupKey)
	}
}

// addHomeID builds homeIDs again once most of its IDs have ended.
func (t *Table) addHomeID(added *state.DedupKey) {
	t.homeIDs.AddID(&added.ID)
	if t.addedIDCount++; t.addedIDCount > 2*len(t.byDedupKey)+maxEndedIDCount {
		t.homeIDs, t.addedIDCount = state.IDFilter{}, len(t.byDedupKey)
		for key := range t.byDedupKey {
			t.homeIDs.AddID(&key.ID)
		}
	}
}

// RemoveHold deletes a hold, and unlocks its entities.
func (t *Table) RemoveHold(removed *Hold) {
	id := getAttemptID(removed.Attempt)
	t.store.Delete(t.buffers.BuildSequenceKey(state.HoldPrefix, id.Home, id.Number))
	delete(t.byAttempt, id)
	for _, entity := range removed.LockedEntities {
		delete(t.lockedEntities, entity)
	}
	if id.Home != t.partition {
		return
	}
	t.routes.deleteHold(removed)
	t.homeCount--
	if len(removed.Attempt.Command.Id) > 0 {
		delete(t.byDedupKey, removed.Identity.DedupKey)
	}
}
