package matching

// An operator who discards a send may have paid by other means. A lost discard is not applied again, because it would
// also drop the sends whose retries had committed before it. It keeps the hold until an operator acknowledges it.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/ledger"
	"github.com/nivara-health/quorate/internal/wire"
)

const lostDiscardDetail = operatorDetailPrefix + "lost history may have discarded these sends, which can now run; " +
	"repeat 'quorate sends discard' for those that must not, and then acknowledge this"

// findLostDiscards removes the discards from p.resolutions, and sets p.lostDiscardTargets.
func (p *pass) findLostDiscards(done func(error)) {
	discardsByPartition := map[int][]ledger.Resolution{}
	for _, record := range p.resolutions {
		if partition := int(record.Partition); record.DiscardID != "" {
			discardsByPartition[partition] = append(discardsByPartition[partition], record)
		}
	}
	p.resolutions = slices.DeleteFunc(p.resolutions, func(record ledger.Resolution) bool { return record.DiscardID != "" })
	p.lostDiscardTargets = nil
	var steps []step
	for partition := range p.holds {
		if discards := discardsByPartition[partition]; len(discards) > 0 {
			steps = append(steps, func(done func(error)) { p.compareDiscards(partition, discards, done) })
		}
	}
	runSteps(done, steps...)
}

func (p *pass) compareDiscards(partition int, discards []ledger.Resolution, done func(error)) {
	timeByTarget := map[string]int64{}
	p.scanPartition(partition, wire.MatchingScanKind_MATCHING_SCAN_KIND_DISCARDS, func(page *wire.MatchingPage) {
		for _, discard := range page.Discards {
			timeByTarget[discard.Target] = discard.UnixNanos
		}
	}, func(err error) {
		// The retry of a committed discard leaves a second record, whose previous time is that discard's own.
		isKept := map[string]bool{}
		for _, discard := range discards {
			isKept[discard.DiscardID] = isKept[discard.DiscardID] || timeByTarget[discard.Key] > discard.PreviousDiscardUnixNanos
		}
		for _, discard := range discards {
			if !isKept[discard.DiscardID] {
				p.lostDiscardTargets = append(p.lostDiscardTargets, discard.Key)
			}
		}
		done(err)
	})
}
