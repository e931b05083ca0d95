package matching

// An operator who discards a send may have paid by other means. A lost discard is not applied again, because it would
// also drop the sends whose retries had committed before it. It keeps the hold until an operator acknowledges it.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const lostDiscardDetail = operatorDetailPrefix + "lost history may have discarded these sends, which can now run; " +
	"repeat 'quorate sends discard' for those that must not, and then acknowledge this"

// findLostDiscards removes the discards from p.resolutions, and sets p.lostDiscardTargets.
func (p *pass) findLostDiscards(done func(error)) {
	discards := slices.DeleteFunc(slices.Clone(p.resolutions), func(record ledger.Resolution) bool { return record.DiscardID == "" })
	if p.lostDiscardTargets = nil; len(discards) == 0 {
		done(nil)
		return
	}
	storedTimes := map[discardTarget]int64{}
	var steps []step
	for partition := range p.holds {
		if slices.ContainsFunc(discards, func(record ledger.Resolution) bool { return int(record.Partition) == partition }) {
			steps = append(steps, func(done func(error)) { p.readDiscardTimes(partition, storedTimes, done) })
		}
	}
	// A record precedes its commit, so the second reading has the record of every discard in storedTimes.
	runSteps(done, append(steps, p.readResolutions, func(done func(error)) {
		for _, discard := range discards {
			if mayBeLost(discard, p.resolutions, storedTimes[discardTarget{int(discard.Partition), discard.Key}]) {
				p.lostDiscardTargets = append(p.lostDiscardTargets, discard.Key)
			}
		}
		p.resolutions = slices.DeleteFunc(p.resolutions, func(record ledger.Resolution) bool { return record.DiscardID != "" })
		done(nil)
	})...)
}

type discardTarget struct {
	partition int
	target    string
}

func (p *pass) readDiscardTimes(partition int, storedTimes map[discardTarget]int64, done func(error)) {
	p.scanPartition(partition, wire.MatchingScanKind_MATCHING_SCAN_KIND_DISCARDS, func(page *wire.MatchingPage) {
		for _, discard := range page.Discards {
			storedTimes[discardTarget{partition, discard.Target}] = discard.UnixNanos
		}
	}, done)
}

// mayBeLost reports whether the history may lack discard. storedUnixNanos is the time of its target's last discard.
// That may be a repeat from after the loss, which the sends can have preceded. The
// first such repeat has a record from another epoch with the same previous time.
func mayBeLost(discard ledger.Resolution, records []ledger.Resolution, storedUnixNanos int64) bool {
	isRepeated := false
	for _, other := range records {
		if other.DiscardID == "" || other.Partition != discard.Partition || other.Key != discard.Key {
			continue
		}
		// The retry of a committed discard leaves a second record, whose previous time is that discard's own.
		if other.DiscardID == discard.DiscardID && other.PreviousDiscardUnixNanos < discard.PreviousDiscardUnixNanos {
			return false // The first record decides.
		}
		isRepeated = isRepeated || other.DiscardEpoch != discard.DiscardEpoch && other.PreviousDiscardUnixNanos == discard.PreviousDiscardUnixNanos
	}
	return isRepeated || storedUnixNanos <= discard.PreviousDiscardUnixNanos
}
