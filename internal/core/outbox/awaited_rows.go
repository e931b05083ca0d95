package outbox

// Expiry must keep the rows that the callback of an unfinished payment may need. Such a row is on the intent's entity, and was
// either above the floor of the emitting run or accessed by it. Intent.awaited_unix_seconds bounds both. So one small record
// for each entity counts its intents and tracked payments by that time, and expiry keeps the rows from the earliest on.
//
// A dependent has the time of its owner, which the emitting run need not access. So from protocol 6 an intent also lists the
// accessed rows of its entity that have no time field, and each of those has a record of its own.
//
// Keeping all the rows of an entity with an unfinished payment would never expire those of a busy payee.
// A partition counts nothing until it has a floor, and then counts its earlier intents in steps.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
)

const (
	// maxAwaitedTimeCount bounds a record. Beyond it, the two nearest times count as the earlier.
	maxAwaitedTimeCount = 16
	// A call of CountEarlierIntents ends at either of these bounds.
	maxCountedRecordCount = 1024
	maxCountedBytes       = 1 << 20
	// finishedAwaitedCursor follows every store key.
	finishedAwaitedCursor = "\xff"
)

func makeAwaitedKey(entity string) []byte { return append([]byte{state.DependentPrefix, 0}, entity...) }

// makeAwaitedRowKey follows that of the row's entity, since the row's key begins with the entity and a zero byte.
func makeAwaitedRowKey(rowKey []byte) []byte { return append(makeAwaitedKey(""), rowKey[1:]...) }

// IsRowKeyAwaited reports whether an unfinished payment lists the row under rowKey. It requires that CountEarlierIntents has finished.
func (o *Table) IsRowKeyAwaited(rowKey []byte) bool {
	return o.Store.Get(makeAwaitedRowKey(rowKey)) != nil
}

// IsRowAwaited reports whether an unfinished payment may need a row of entity whose time is unixSeconds.
func (o *Table) IsRowAwaited(entity string, unixSeconds int64) bool {
	times := &corepb.AwaitedTimes{}
	return string(o.metadata.AwaitedCursor) != finishedAwaitedCursor ||
		o.Store.ReadRecord(makeAwaitedKey(entity), times) && len(times.UnixSeconds) > 0 && max(unixSeconds, 0) >= times.UnixSeconds[0]
}

// countAwaitedRows accompanies the insertion or removal of the intent or tracked payment under storeKey.
func (o *Table) countAwaitedRows(storeKey []byte, intent *wire.Intent, change func(*corepb.AwaitedTimes, int64)) {
	if bytes.Compare(storeKey, o.metadata.AwaitedCursor) >= 0 {
		return
	}
	o.changeAwaitedTimes(makeAwaitedKey(intent.Entity), intent.AwaitedUnixSeconds, change)
	for _, rowKey := range intent.AwaitedRowKeys {
		o.changeAwaitedTimes(makeAwaitedRowKey(rowKey), 0, change)
	}
}

func (o *Table) changeAwaitedTimes(key []byte, unixSeconds int64, change func(*corepb.AwaitedTimes, int64)) {
	times := &corepb.AwaitedTimes{}
	o.Store.ReadRecord(key, times)
	if change(times, unixSeconds); len(times.Counts) == 0 {
		o.Store.Delete(key)
	} else {
		o.Store.WriteRecord(key, times)
	}
}

func addAwaitedTime(times *corepb.AwaitedTimes, unixSeconds int64) {
	index, isFound := slices.BinarySearch(times.UnixSeconds, unixSeconds)
	if !isFound {
		times.UnixSeconds, times.Counts = slices.Insert(times.UnixSeconds, index, unixSeconds), slices.Insert(times.Counts, index, 0)
	}
	if times.Counts[index]++; len(times.Counts) <= maxAwaitedTimeCount {
		return
	}
	seconds, nearest := times.UnixSeconds, 1
	for later := 2; later < len(seconds); later++ {
		if seconds[later]-seconds[later-1] < seconds[nearest]-seconds[nearest-1] {
			nearest = later
		}
	}
	times.Counts[nearest-1] += times.Counts[nearest]
	deleteAwaitedTime(times, nearest)
}

// removeAwaitedTime takes the latest time that is not after unixSeconds. Each remaining intent then still has a count at or before its own.
func removeAwaitedTime(times *corepb.AwaitedTimes, unixSeconds int64) {
	index, isFound := slices.BinarySearch(times.UnixSeconds, unixSeconds)
	if !isFound {
		index--
	}
	if index < 0 {
		return
	}
	if times.Counts[index]--; times.Counts[index] == 0 {
		deleteAwaitedTime(times, index)
	}
}

func deleteAwaitedTime(times *corepb.AwaitedTimes, index int) {
	times.UnixSeconds, times.Counts = slices.Delete(times.UnixSeconds, index, index+1), slices.Delete(times.Counts, index, index+1)
}

// CountEarlierIntents counts the next intents and tracked payments that were stored before the first call, and reports whether it has counted all.
func (o *Table) CountEarlierIntents() bool {
	if string(o.metadata.AwaitedCursor) == finishedAwaitedCursor {
		return true
	}
	var intents []*wire.Intent
	scanner := tablescan.Scanner{Scan: o.Store.Scan, MaxVisitCount: maxCountedRecordCount, MaxVisitBytes: maxCountedBytes}
	for _, prefix := range slices.Sorted(slices.Values([]byte{state.PaymentPrefix, state.PendingPrefix, state.ParkedPrefix})) {
		scanner.ScanPrefix([]byte{prefix}, o.metadata.AwaitedCursor, func(key, value []byte) {
			payment := &wire.TrackedPayment{Intent: &wire.Intent{}}
			if prefix == state.PaymentPrefix {
				o.Store.DecodeRecord(key, value, payment)
			} else {
				o.Store.DecodeRecord(key, value, payment.Intent)
			}
			intents = append(intents, payment.Intent)
		})
	}
	if o.metadata.AwaitedCursor = scanner.NextKey; scanner.NextKey == nil {
		o.metadata.AwaitedCursor = []byte(finishedAwaitedCursor)
	}
	for _, intent := range intents {
		o.countAwaitedRows(nil, intent, addAwaitedTime)
	}
	return scanner.NextKey == nil
}
