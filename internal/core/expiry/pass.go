package expiry

// A pass reads a module's expiring entity types in key order, one step in an entry. An index by time would spare the
// reading, but would cost every command a further row, and would lack the rows that precede the declaration.

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
)

// A step ends at any of these bounds, or once its handlers have used runner.ShortRunFuel, or the entry's budget is spent.
const (
	MaxVisitedRowCount = 1024
	maxVisitedBytes    = 1 << 20
	MaxOfferedRowCount = 64
)

const (
	// A pass follows the last after restNanosPerVisit for each row that it has read, or after minRestNanos. That is at most a
	// passesPerRetention-th of the retention, so a large state has that share of rows too many, and each row is read that often.
	restNanosPerVisit  = 10 * state.NanosPerMillisecond
	minRestNanos       = 60 * state.NanosPerSecond
	passesPerRetention = 8
	// KeyGraceNanos keeps an effect key beyond the floor, so that even the shortest retention spares the period of a payment hold.
	KeyGraceNanos = 5 * 60 * state.NanosPerSecond
)

// Config has the components that a Sweeper uses.
type Config struct {
	Floors   *Floors
	Lineage  *lineage.Lineage
	Holds    *holds.Table
	Outboxes *outbox.Table
	Payments *outbox.Payments
	Channels *channels.Table
	Ledger   *auditlog.Ledger
	Runner   *runner.Runner
}

// Sweeper deletes what has expired. It writes the progress in Metadata.expiries, and has no other state.
type Sweeper struct {
	Config
	base state.Base
}

// NewSweeper returns the Sweeper of base.Store.
func NewSweeper(base state.Base, config Config) Sweeper { return Sweeper{config, base} }

func resetPass(expiry *corepb.ExpiryState) {
	expiry.Cursor, expiry.VisitedCount, expiry.KeptRowCount, expiry.FailedRowCount = nil, 0, 0, 0
}

// stepRules has what differs between an atomicStep, the deletion of protocol 5 and an uncheckedDeletion.
type stepRules interface {
	// newKeyFilter returns a function that reports whether the stored row of an effect key is due.
	newKeyFilter() func(stored []byte) bool
	tryDeleteStoredDependent(record *corepb.Row) bool
	tryDeleteOwner(key, stored []byte) bool
	// finishStep sends the messages of the earlier protocols, or returns the attempts.
	finishStep() []*corepb.Attempt
}

// ApplyStep continues the pass of module, and returns the attempts that the caller must begin.
// A step that no longer applies only counts, so that its leader proposes the next.
func (s *Sweeper) ApplyStep(module string) (attempts []*corepb.Attempt) {
	expiry := state.FindExpiry(s.base.Metadata, module)
	if expiry == nil {
		return nil
	}
	expiry.Status.StepCount++
	d := s.beginDeletion(expiry)
	if expiry.Status.RetentionNanos == 0 || d.version == nil {
		return nil
	}
	var rules stepRules = d
	if !d.isChecked {
		rules = d.beginUnchecked()
	} else if s.Floors.addExpiringNames(expiry, d.version.ListExpiringNames()); !s.Outboxes.CountEarlierIntents() {
		return nil
	}
	if d.isAtomic {
		rules = &atomicStep{deletion: d}
	}
	due, nextKey := d.findDueRows(rules.newKeyFilter())
	for _, row := range due {
		if d.consumedFuel >= runner.ShortRunFuel || d.isBudgetSpent() {
			nextKey = row.Key
			break
		}
		if !d.tryExpireRow(rules, row) {
			expiry.KeptRowCount++
		}
	}
	d.commitDeletions()
	attempts = rules.finishStep()
	if expiry.Cursor, expiry.Status.NextPassUnixNanos = nextKey, 0; nextKey == nil {
		s.finishPass(expiry)
	}
	return attempts
}

func (s *Sweeper) finishPass(expiry *corepb.ExpiryState) {
	status := expiry.Status
	restNanos := min(max(int64(expiry.VisitedCount)*restNanosPerVisit, minRestNanos), status.RetentionNanos/passesPerRetention)
	status.NextPassUnixNanos = s.base.Metadata.LogUnixNanos + restNanos
	status.PassCount, status.KeptRowCount, status.FailedRowCount = status.PassCount+1, expiry.KeptRowCount, expiry.FailedRowCount
	resetPass(expiry)
	if s.mayHaveUnmarkedDependents(expiry) {
		s.finishAdoption(expiry)
	}
}

// listPrefixes returns those of the keys that a pass reads, in order.
func (d *deletion) listPrefixes() [][]byte {
	prefixes := [][]byte{makeDependentKey(d.expiry, unmarkedKind, nil), makeDependentKey(d.expiry, markKind, nil)}
	addEntityType := func(name string) { prefixes = append(prefixes, append([]byte{state.RowPrefix}, name+":"...)) }
	for _, entityType := range d.version.Manifest.ExpiringKeyTypes {
		addEntityType(entityType)
	}
	for _, declared := range d.version.ListExpiries() {
		if declared.TimeField != "" {
			addEntityType(declared.EntityType)
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal)
}

// newKeyFilter accepts only a key with a date below the floor, because the runtime refuses to emit such a key.
func (d *deletion) newKeyFilter() func(stored []byte) bool {
	floorUnixNanos := d.expiry.Status.FloorUnixNanos
	return func(stored []byte) bool {
		finishedUnixNanos, _ := state.ParseKeyRow(stored)
		endUnixSeconds, hasDate := state.ParseKeyDate(stored)
		return d.version.Manifest.HasDatedKeys && hasDate && endUnixSeconds < floorUnixNanos/state.NanosPerSecond &&
			finishedUnixNanos != 0 && finishedUnixNanos < floorUnixNanos-KeyGraceNanos
	}
}

// findDueRows returns copies of the step's rows that are below the floor, and the key of the next step, or nil at the end.
func (d *deletion) findDueRows(isKeyDue func(stored []byte) bool) (due []*corepb.Row, nextKey []byte) {
	offeredCount := 0
	scanner := tablescan.Scanner{
		Scan: d.base.Store.Scan, MaxVisitCount: MaxVisitedRowCount, MaxVisitBytes: maxVisitedBytes,
		EndsBefore: func(_, _ []byte) bool { return offeredCount == MaxOfferedRowCount },
	}
	for _, prefix := range d.listPrefixes() {
		entityType := string(prefix[1 : len(prefix)-1])
		hasExpiringKeys := slices.Contains(d.version.Manifest.ExpiringKeyTypes, entityType)
		scanner.ScanPrefix(prefix, d.expiry.Cursor, func(key, value []byte) {
			isDue := key[0] == state.DependentPrefix
			if table := state.GetRowTable(key); !isDue && len(table) == 0 {
				if hasExpiringKeys && isKeyDue(value) {
					due = append(due, &corepb.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
				}
			} else if !isDue {
				isDue = d.isBelowFloor(d.version.FindExpiry(entityType, unsafe.String(&table[0], len(table))), value)
			}
			if isDue {
				due, offeredCount = append(due, &corepb.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)}), offeredCount+1
			}
		})
	}
	d.expiry.VisitedCount += uint64(scanner.VisitCount)
	return due, scanner.NextKey
}

// tryExpireRow takes a result of findDueRows, and is false if it keeps a row of the module.
func (d *deletion) tryExpireRow(rules stepRules, row *corepb.Row) bool {
	switch status := d.expiry.Status; {
	case row.Key[0] == state.DependentPrefix:
		return rules.tryDeleteStoredDependent(row)
	case string(state.GetRowTable(row.Key)) != state.EffectKeyTable:
		return rules.tryDeleteOwner(row.Key, row.Value)
	case !d.Holds.IsLocked(state.GetRowEntity(row.Key)) && !d.Payments.IsKeyTracked(row.Key[len(row.Key)-runner.EffectKeyHashBytes:]):
		finishedUnixNanos, isDated := state.ParseKeyRow(row.Value)
		if !isDated {
			finishedUnixNanos = status.UndatedUnixNanos
		}
		status.ExpiredKeyUnixNanos, status.ExpiredKeyCount = max(status.ExpiredKeyUnixNanos, finishedUnixNanos), status.ExpiredKeyCount+1
		d.deleteKey(row.Key)
	}
	return true
}
