package core

import "github.com/nivara-health/quorate/internal/library/audit"

// entryState describes the entry that is being applied, and after Apply the last one.
type entryState struct {
	// lastLeafCause is that of the newest leaf.
	lastLeafCause leafCause

	index   uint64
	applied Applied
	seed    []byte
	// seedNumber is the number of the next seed.
	seedNumber uint64
	budget     entryBudget
	// overduePeers and awaitedEntities are those of the Entry.
	overduePeers    []uint32
	awaitedEntities []string

	scratch *scratchSlot
}

// getFirstSeedNumber gives each item its own range, so that its seeds do not depend on earlier items.
func getFirstSeedNumber(itemIndex int) uint64 { return uint64(itemIndex) << 32 }

// computeSeed returns a seed of the entry. One seed reveals nothing about another.
func (e *entryState) computeSeed(number uint64) audit.Hash {
	return e.scratch.digester.AddBytes(e.seed).AddUint64(number + 1).Sum()
}

// deriveSeed returns the entry's next seed.
func (e *entryState) deriveSeed() audit.Hash {
	e.seedNumber++
	return e.computeSeed(e.seedNumber - 1)
}
