package audit

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// DecidedLeafSearch scans one page of a tree for the leaf that applied a partition's share of another leaf's decision.
type DecidedLeafSearch struct {
	request *wire.DecidedLeafRequest
	result  *wire.DecidedLeaf
	// start bisects the leaves for the page's beginning.
	start ReceiptSearch
}

// NewDecidedLeafSearch begins a search for a command that cannot have run before earliestUnixNanos. It fills result.
func (t *Tree) NewDecidedLeafSearch(
	request *wire.DecidedLeafRequest, earliestUnixNanos int64, result *wire.DecidedLeaf,
) *DecidedLeafSearch {
	result.TreeSize = t.GetSize()
	start := ReceiptSearch{earliestUnixNanos: earliestUnixNanos, high: result.TreeSize}
	if request.FirstLeafIndex > 0 {
		start.low = min(request.FirstLeafIndex, result.TreeSize)
		start.high = start.low
	}
	return &DecidedLeafSearch{request: request, result: result, start: start}
}

// AdvanceDecidedLeafSearch takes one step, unless the tree lacks archived leaves for it (see ReadWithArchived).
func (t *Tree) AdvanceDecidedLeafSearch(s *DecidedLeafSearch) (isDone bool, err error) {
	if s.start.high-s.start.low > scanLeafCount {
		return false, t.bisectLeaves(&s.start)
	}
	begin, last := max(s.start.low, s.result.NextLeafIndex), min(s.start.low+maxTracedLeaves, s.result.TreeSize)
	end := min(begin+scanLeafCount, last)
	leaves, err := t.readParsedLeaves(begin, end)
	if err != nil || t.hasUsedPlaceholder {
		return false, err
	}
	s.result.NextLeafIndex = end
	for offset, leaf := range leaves {
		if decision := leaf.Decision; decision != (LeafReference{}) && bytes.Equal(leaf.CommandID[:], s.request.CommandId) &&
			uint32(decision.Partition) == s.request.Decider && decision.LeafIndex == s.request.DeciderLeafIndex {
			s.result.LeafIndex = new(begin + uint64(offset))
			return true, nil
		}
	}
	return end == last, nil
}
