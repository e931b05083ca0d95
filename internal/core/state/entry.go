package state

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// Entry describes the entry that is being applied, and after Apply the last one.
type Entry struct {
	// LastLeafCause is that of the newest leaf.
	LastLeafCause LeafCause
	// UnusedKeyMask is the key mask of the newest leaf until an intent has taken it, and otherwise 0.
	UnusedKeyMask uint64

	Index   uint64
	Applied Applied
	Seed    []byte
	// SeedNumber is the number of the next seed.
	SeedNumber uint64
	Budget     EntryBudget
	// OverduePeers and AwaitedEntities are those of the Entry.
	OverduePeers    []uint32
	AwaitedEntities []string

	Buffers *BufferSlot
}

// GetFirstSeedNumber gives each item its own range, so that its seeds do not depend on earlier items.
func GetFirstSeedNumber(itemIndex int) uint64 { return uint64(itemIndex) << 32 }

// ComputeSeed returns a seed of the entry. One seed reveals nothing about another.
func (e *Entry) ComputeSeed(number uint64) audit.Hash {
	return e.Buffers.Digester.AddBytes(e.Seed).AddUint64(number + 1).Sum()
}

// SkipSeed returns the number of the entry's next seed, which no later call returns.
func (e *Entry) SkipSeed() uint64 {
	e.SeedNumber++
	return e.SeedNumber - 1
}

// DeriveSeed returns the entry's next seed.
func (e *Entry) DeriveSeed() audit.Hash { return e.ComputeSeed(e.SkipSeed()) }

// GetRunTime reads the run clock, which is the log time below protocol 3.
func GetRunTime(metadata *corepb.Metadata) int64 {
	if metadata.RunUnixNanos == 0 {
		return metadata.LogUnixNanos
	}
	return metadata.RunUnixNanos
}

// GetFenceBase returns the time until which lost history may have run commands, or a negative time before the first cold start.
func GetFenceBase(metadata *corepb.Metadata) int64 {
	return metadata.FenceUnixNanos - FenceMarginNanos
}
