package state

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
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
	// MayVisitRows is that of the Entry.
	MayVisitRows bool
	// Callers are those of the Entry.
	Callers [][]byte

	Buffers *BufferSlot
}

// ValidateCallerNumbers returns an error unless GetCaller accepts each item of entry.
func ValidateCallerNumbers(entry *corepb.Entry) error {
	for index, item := range entry.Items {
		if int(item.CallerNumber) > len(entry.Callers) {
			return fmt.Errorf("item %d has caller_number %d, expected at most %d", index, item.CallerNumber, len(entry.Callers))
		}
	}
	return nil
}

// GetCaller returns the caller of an item of the entry, which may be empty.
func (e *Entry) GetCaller(item *corepb.Item) wire.Caller {
	if item.CallerNumber == 0 {
		return nil
	}
	return e.Callers[item.CallerNumber-1]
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
