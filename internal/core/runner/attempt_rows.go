package runner

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/inplace"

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
	// entities are those of reads, in order of their first use.
	entities []string
	// fetched is the memory of Attempt.fetched.
	fetched []*corepb.Read
}

func (l *localReads) addEntity(entity string) {
	if !slices.Contains(l.entities, entity) {
		l.entities = append(l.entities, entity)
	}
}

// addRead returns a read of key without rows.
func (l *localReads) addRead(key []byte) *corepb.Read {
	read := inplace.ExtendList(&l.reads)
	rows := read.Rows[:0]
	*read = corepb.Read{}
	read.Key, read.Rows = key, rows
	return read
}

// listLocalReads returns at least one read, still without rows, for each entity of attempt on this partition.
func (r *Runner) listLocalReads(attempt *corepb.Attempt, c *Call) *localReads {
	local := &r.workspace.localReads
	local.reads, local.entities = local.reads[:0], local.entities[:0]
	for _, access := range c.Declared {
		if !r.locator.IsLocal(access.Entity) {
			continue
		}
		if local.addEntity(access.Entity); len(access.RowKeys) == 0 {
			local.addRead(state.MakeLockKey(access.Entity))
		}
		for _, key := range access.RowKeys {
			local.addRead(key)
		}
	}
	local.hintCount = len(local.reads)
	for _, read := range attempt.Discovered {
		if entity := state.GetRowEntity(read.Key); r.locator.IsLocal(entity) {
			// A query passes the owner of the reference tables only to learn its version, and locks nothing there.
			if entity != state.ReferenceOwnerEntity {
				local.addEntity(entity)
			}
			added := local.addRead(read.Key)
			added.End, added.Limit, added.IsLookahead = read.End, read.Limit, read.IsLookahead
		}
	}
	return local
}

// FetchLocalRows adds this partition's reads to attempt, and returns their entities. The next call overwrites both.
// If it cannot, it returns a copy of the first entity that is locked.
func (r *Runner) FetchLocalRows(attempt *corepb.Attempt, c *Call) (entities []string, lockedEntity string) {
	local := r.listLocalReads(attempt, c)
	for _, entity := range local.entities {
		if r.holds.IsLocked(entity) {
			return nil, strings.Clone(entity)
		}
	}
	byteCount := 0
	for _, read := range attempt.Fetched {
		byteCount += read.SizeVT()
	}
	attempt.Fetched = append(local.fetched[:0], attempt.Fetched...)
	var omittedIndexes []int
	for index, read := range local.reads {
		if r.FillRead(read); read.IsLookahead {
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
	local.fetched = attempt.Fetched
	return local.entities, ""
}

// FillRead adds the local rows that read selects.
func (r *Runner) FillRead(read *corepb.Read) {
	if read.Limit > 0 {
		read.Rows = r.store.ReadRange(read)
	} else if value := r.store.Get(read.Key); value != nil {
		*inplace.ExtendList(&read.Rows) = corepb.Row{Value: value}
	}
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

// DropLargeHints makes room for the discovered reads, whose size the earlier partitions of the route did not know.
func DropLargeHints(attempt *corepb.Attempt) {
	attempt.Fetched = slices.DeleteFunc(attempt.Fetched, func(read *corepb.Read) bool {
		return read.Limit == 0 && read.SizeVT() > maxSmallRowBytes &&
			!slices.ContainsFunc(attempt.Discovered, func(discovered *corepb.Read) bool { return isSameRead(discovered, read) })
	})
}
