package invariants

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// checkMarks requires that each mark of a dependent is counted, has its row, and still waits for something.
func (c *checker) checkMarks() {
	for _, expiry := range c.metadata.Expiries {
		prefix := slices.Concat([]byte{state.DependentPrefix}, []byte(expiry.Status.Module), []byte{1})
		var markCount uint64
		c.scanPrefix(prefix, func(key, value []byte) {
			mark := &corepb.DependentMark{}
			c.store.DecodeRecord(key, value, mark)
			c.require(mark.IsDue || mark.RoundCount > 0, "mark %d is neither due nor in a round", mark.Serial)
			c.require(c.MayHaveCorruptRows || c.store.Get(key[len(prefix):]) != nil, "mark %d has no row", mark.Serial)
			markCount++
		})
		c.requireEqual("mark_count", expiry.MarkCount, markCount)
	}
}

// checkAwaitedTimes requires that each intent and tracked payment before the cursor is counted once, at its time or an earlier one.
// A row that an intent lists counts as a further entity.
func (c *checker) checkAwaitedTimes() {
	if len(c.metadata.AwaitedCursor) == 0 {
		return
	}
	timesByEntity := map[string][]int64{}
	for _, prefix := range []byte{state.PaymentPrefix, state.PendingPrefix, state.ParkedPrefix} {
		c.scanPrefix([]byte{prefix}, func(key, value []byte) {
			payment := &wire.TrackedPayment{Intent: &wire.Intent{}}
			if prefix == state.PaymentPrefix {
				c.store.DecodeRecord(key, value, payment)
			} else {
				c.store.DecodeRecord(key, value, payment.Intent)
			}
			if intent := payment.Intent; bytes.Compare(key, c.metadata.AwaitedCursor) < 0 {
				timesByEntity[intent.Entity] = append(timesByEntity[intent.Entity], intent.AwaitedUnixSeconds)
				for _, rowKey := range intent.AwaitedRowKeys {
					timesByEntity[string(rowKey[1:])] = append(timesByEntity[string(rowKey[1:])], 0)
				}
			}
		})
	}
	c.scanPrefix([]byte{state.DependentPrefix, 0}, func(key, value []byte) {
		stored, entity := &corepb.AwaitedTimes{}, string(key[2:])
		c.store.DecodeRecord(key, value, stored)
		var counted []int64
		for index, count := range stored.Counts {
			counted = append(counted, slices.Repeat(stored.UnixSeconds[index:index+1], int(count))...)
		}
		actual := slices.Sorted(slices.Values(timesByEntity[entity]))
		c.require(slices.EqualFunc(counted, actual, func(a, b int64) bool { return a <= b }), "%s has the awaited times %v, and its intents have %v", entity, counted, actual)
		delete(timesByEntity, entity)
	})
	c.requireEqual("the count of entities with an uncounted intent", uint64(len(timesByEntity)), 0)
}
