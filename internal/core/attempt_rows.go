package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Declared rows are hints, which a handler may never read. Once an attempt has
// maxHintBytes of rows, those above maxSmallRowBytes are left to discovery. From protocol 3,
// the discovery of one brings the declared rows nearest to it, until the attempt has maxExtendedHintBytes.
const (
	maxHintBytes     = 1 << 20
	maxSmallRowBytes = 2 << 10
	// A handler may read onward from the missed row in either direction.
	maxExtendedHintBytes = 2 * maxReadBytes
)

// localReads are the reads of one attempt on one partition. The next attempt reuses their memory.
type localReads struct {
	// reads are the declared ones, hintCount in number, and then the discovered ones.
	reads     []*corepb.Read
	hintCount int
	keys      []byte
	// entities are those of reads, in order of their first use. A hold may keep the slice.
	entities []string
}

func (l *localReads) addEntity(entity string) {
	if !slices.Contains(l.entities, entity) {
		l.entities = append(l.entities, entity)
	}
}

func (l *localReads) addHint(entity, table, key string) {
	start := len(l.keys)
	l.keys = state.AppendRowKey(l.keys, entity, table, key)
	*extendList(&l.reads) = corepb.Read{Key: l.keys[start:]}
	l.hintCount++
}

// listLocalReads returns at least one read, still without rows, for each entity of attempt on this partition.
func (r *handlerRunner) listLocalReads(attempt *corepb.Attempt, c *call) *localReads {
	local := &r.scratch.localReads
	*local = localReads{reads: local.reads[:0], keys: state.ResetBuffer(local.keys)}
	for _, access := range c.declared {
		if !r.locator.IsLocal(access.Entity) {
			continue
		}
		if local.addEntity(access.Entity); len(access.Rows) == 0 {
			local.addHint(access.Entity, state.EffectKeyTable, "") // The key of MakeLockKey.
		}
		for _, row := range access.Rows {
			local.addHint(access.Entity, row.Table, row.Key)
		}
	}
	for _, read := range attempt.Discovered {
		if entity := state.GetRowEntity(read.Key); r.locator.IsLocal(entity) {
			// A query passes the owner of the reference tables only to learn its version, and locks nothing there.
			if entity != referenceOwnerEntity {
				local.addEntity(entity)
			}
			*extendList(&local.reads) = corepb.Read{Key: read.Key, End: read.End, Limit: read.Limit, IsLookahead: read.IsLookahead}
		}
	}
	return local
}

// fetchLocalRows adds this partition's reads to attempt, which must drop them before the next
// call. It returns their entities, or else the first of them that is locked.
func (r *handlerRunner) fetchLocalRows(attempt *corepb.Attempt, c *call) (entities []string, lockedEntity string) {
	local := r.listLocalReads(attempt, c)
	if index := slices.IndexFunc(local.entities, r.holds.IsLocked); index >= 0 {
		return nil, local.entities[index]
	}
	byteCount := 0
	for _, read := range attempt.Fetched {
		byteCount += read.SizeVT()
	}
	attempt.Fetched = slices.Grow(attempt.Fetched, len(local.reads))
	var omittedIndexes []int
	for index, read := range local.reads {
		if read.Rows = r.store.PerformRead(read); read.IsLookahead {
			trimLookahead(read, maxHintBytes-byteCount)
		}
		isHint := index < local.hintCount || read.IsLookahead
		if size := read.SizeVT(); !isHint || size <= maxSmallRowBytes || byteCount < maxHintBytes {
			attempt.Fetched, byteCount = append(attempt.Fetched, read), byteCount+size
		} else if index < local.hintCount && version.LargeRowHints.AppliesAt(r.metadata.Version) {
			omittedIndexes = append(omittedIndexes, index)
		}
	}
	for _, index := range local.rankOmittedHints(omittedIndexes) {
		if read := local.reads[index]; byteCount < maxExtendedHintBytes {
			attempt.Fetched, byteCount = append(attempt.Fetched, read), byteCount+read.SizeVT()
		}
	}
	return local.entities, ""
}

// rankOmittedHints returns those of omittedIndexes that no run has missed, in order of their
// distance from one that a run has missed. It returns none if no run has missed any.
func (l *localReads) rankOmittedHints(omittedIndexes []int) []int {
	var missedIndexes []int
	ranked := slices.DeleteFunc(omittedIndexes, func(index int) bool {
		isMissed := slices.ContainsFunc(l.reads[l.hintCount:], func(read *corepb.Read) bool { return isSameRead(read, l.reads[index]) })
		if isMissed {
			missedIndexes = append(missedIndexes, index)
		}
		return isMissed
	})
	if len(missedIndexes) == 0 {
		return nil
	}
	distances := make([]int, l.hintCount)
	for _, index := range ranked {
		distances[index] = l.hintCount
		for _, missedIndex := range missedIndexes {
			distances[index] = min(distances[index], max(index-missedIndex, missedIndex-index))
		}
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return distances[a] - distances[b] })
	return ranked
}

// dropLargeHints makes room for the discovered reads, whose size the earlier partitions of the route did not know.
func dropLargeHints(attempt *corepb.Attempt) {
	attempt.Fetched = slices.DeleteFunc(attempt.Fetched, func(read *corepb.Read) bool {
		return read.Limit == 0 && read.SizeVT() > maxSmallRowBytes &&
			!slices.ContainsFunc(attempt.Discovered, func(discovered *corepb.Read) bool { return isSameRead(discovered, read) })
	})
}
