package pointread

// A loaded table has three optional parts: its folded filter, the rest of its filter, and its index blocks. Once memory
// does not hold them all, one rule selects among them: keep the parts that save the most reads for each byte. That favors the
// upper levels, which get as many tests as the last one with a tenth of its keys. It folds every filter in use before it
// drops one, and keeps the indexes of the tables whose rows are read. No answer depends on the selection.

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	planInterval = time.Second
	// usageDecay halves the weight of a plan's counts in about 90 plans.
	usageDecay = 1 - 1.0/128
	// One hash in usageSampleCount is counted, which keeps the processors from sharing a table's counters.
	usageSampleCount = 8
	// A plan leaves 1/spareDivisor of the limit to the tables that are loaded before the next.
	spareDivisor = 32
	// A resident part counts as used residentPriorCount more times, and then residentFactor times
	// as often. So chance causes no exchange of parts, each of which reads a table's filter and index again.
	residentPriorCount, residentFactor = 4, 2
	// These are the shares of the tests of absent keys that a folded filter answers, and that only a whole one does.
	foldedFilterGain, wholeFilterGain = 0.88, 0.11
)

type filterResidency uint8

const (
	filterOnDisk filterResidency = iota
	filterFolded
	filterWhole
)

func (r filterResidency) getLineBytes() int { return int(r) * filterLineBytes / 2 }

// residency names the optional parts of a table that are in memory.
type residency struct {
	filter         filterResidency
	hasIndexBlocks bool
}

var allParts = residency{filterWhole, true}

func (r residency) addParts(added residency) residency {
	return residency{max(r.filter, added.filter), r.hasIndexBlocks || added.hasIndexBlocks}
}

// tableUsage counts the tests of a table's filter, and the searches of its index.
type tableUsage struct {
	newTestCount, newSearchCount atomic.Uint32
	// These sums decay, and belong to planResidency.
	testCount, searchCount, planCount float64
}

func isSampled(hash uint32) bool { return hash>>24%usageSampleCount == 0 }

func (u *tableUsage) countTest(hash uint32) {
	if isSampled(hash) {
		u.newTestCount.Add(1)
	}
}

func (u *tableUsage) countSearch(hash uint32) {
	if isSampled(hash) {
		u.newSearchCount.Add(1)
	}
}

func (u *tableUsage) takeNewCounts() {
	u.testCount = u.testCount*usageDecay + float64(u.newTestCount.Swap(0))
	u.searchCount = u.searchCount*usageDecay + float64(u.newSearchCount.Swap(0))
	u.planCount = u.planCount*usageDecay + 1
}

// rankedPart is an optional part of the table at tableIndex of a plan.
type rankedPart struct {
	tableIndex        int
	part              residency
	savedReadsPerByte float64
}

// appendParts ranks a folded filter above the rest of it, since its gain is greater and it is resident if the rest is.
func (t *table) appendParts(parts []rankedPart, tableIndex int) []rankedPart {
	index, usage := t.index.Load(), &t.usage
	addPart := func(part residency, byteCount int64, useCount, gain float64) {
		if index.residency.addParts(part) == index.residency {
			useCount = (useCount + residentPriorCount) * residentFactor
		}
		parts = append(parts, rankedPart{tableIndex, part, gain * useCount / usage.planCount / float64(max(byteCount, 1))})
	}
	halfBytes := index.countBytes(residency{filter: filterFolded}) - index.baseBytes
	addPart(residency{filter: filterFolded}, halfBytes, usage.testCount, foldedFilterGain)
	addPart(residency{filter: filterWhole}, halfBytes, usage.testCount, wholeFilterGain)
	addPart(residency{hasIndexBlocks: true}, index.countBytes(residency{hasIndexBlocks: true})-index.baseBytes, usage.searchCount, 1)
	return parts
}

// plannedRaise is a table that lacks a part of its residency.
type plannedRaise struct {
	table     *table
	residency residency
}

func (r *Reader) listLoadedTables() []*table {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(r.tablesByNumber)), func(t *table) bool { return t.index.Load() == nil })
}

// planResidency drops the parts that do not deserve their memory. It returns the tables that lack one that does, the most useful first.
func (r *Reader) planResidency() (raises []plannedRaise) {
	tables, limitBytes := r.listLoadedTables(), r.limitBytes.Load()
	for _, t := range tables {
		t.usage.takeNewCounts()
	}
	availableBytes := limitBytes - limitBytes/spareDivisor
	if demandBytes := r.demandBytes.Load(); demandBytes <= availableBytes && demandBytes == r.residentBytes.Load() {
		return nil
	}
	var parts []rankedPart
	for index, t := range tables {
		parts, availableBytes = t.appendParts(parts, index), availableBytes-t.index.Load().baseBytes
	}
	slices.SortFunc(parts, func(a, b rankedPart) int { return cmp.Compare(b.savedReadsPerByte, a.savedReadsPerByte) })
	planned, raisedIndexes := make([]residency, len(tables)), []int(nil)
	for _, ranked := range parts {
		index, before := tables[ranked.tableIndex].index.Load(), planned[ranked.tableIndex]
		after := before.addParts(ranked.part)
		addedBytes := index.countBytes(after) - index.countBytes(before)
		if addedBytes > max(availableBytes, 0) || ranked.savedReadsPerByte == 0 {
			continue
		}
		planned[ranked.tableIndex], availableBytes = after, availableBytes-addedBytes
		if resident := index.residency; resident.addParts(before) == resident && resident.addParts(after) != resident {
			raisedIndexes = append(raisedIndexes, ranked.tableIndex)
		}
	}
	for position, t := range tables {
		if index := t.index.Load(); planned[position].addParts(index.residency) != planned[position] {
			r.storeIndex(t, index.reduceResidency(planned[position]))
		}
	}
	for _, position := range raisedIndexes {
		raises = append(raises, plannedRaise{tables[position], planned[position]})
	}
	return raises
}

// applyPlan also loads the tables below level 0 that no read has needed yet, so that a node is fast by the time that it
// leads. What takes longer than planInterval is left to the next plan, whose limit may be lower.
func (r *Reader) applyPlan(startTime time.Time) {
	isOverdue := func() bool {
		select {
		case <-r.closed:
			return true
		default:
			return time.Since(startTime) > planInterval || len(r.planRequests) > 0
		}
	}
	for _, raise := range r.planResidency() {
		if r.raiseResidency(raise); isOverdue() {
			return
		}
	}
	for _, level := range r.view.Load().lowerLevels {
		for _, unloaded := range level {
			if unloaded.index.Load() != nil || unloaded.isLoadRequested.Swap(true) {
				continue
			}
			if r.loadTable(unloaded); isOverdue() {
				return
			}
		}
	}
}

// raiseResidency leaves a table as it is if its file cannot be read again.
func (r *Reader) raiseResidency(raise plannedRaise) {
	if index, err := loadTableIndex(&raise.table.file, r.options); err == nil {
		r.storeIndex(raise.table, index.reduceResidency(raise.residency))
	}
}

// loadTable keeps as many parts of a new table as fit the limit. Its base may exceed that until the next plan makes room.
func (r *Reader) loadTable(requested *table) {
	defer requested.isLoadRequested.Store(false)
	limitBytes := r.limitBytes.Load()
	availableBytes := limitBytes - r.residentBytes.Load()
	if requested.index.Load() != nil || availableBytes <= -limitBytes/spareDivisor {
		return
	}
	index, err := loadTableIndex(&requested.file, r.options)
	if err != nil {
		index = &tableIndex{residency: allParts} // Pebble reads this table, and reports any damage.
	}
	for _, kept := range []residency{{filter: filterWhole}, {filter: filterFolded}, {}} {
		if index.countBytes(index.residency) > availableBytes {
			index = index.reduceResidency(kept)
		}
	}
	r.storeIndex(requested, index)
}
