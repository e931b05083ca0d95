package audit

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// probeLeafCount leaves give the time of a position: one alone may be that of a delayed transaction.
	probeLeafCount = 16
	// scanLeafCount bounds the work of one step.
	scanLeafCount = 1024
	// MaxSearchedLeaves bounds the leaves that a ReceiptSearch scans.
	MaxSearchedLeaves = 1 << 18
)

// ReceiptSearch rebuilds a receipt from the tree, after its dedup record has been
// collected. It bisects the leaves by time, and scans from there, one step at a time.
type ReceiptSearch struct {
	commandID         []byte
	earliestUnixNanos int64
	// The scan begins in [low, high]. Once the two have met, next is the next leaf to scan.
	low, high, next uint64
	// receipt is set once the leaf is found. It is complete at the end of that leaf's log entry.
	receipt *wire.Receipt
}

// NewReceiptSearch begins a search for a command that cannot have run before earliestUnixNanos.
func (t *Tree) NewReceiptSearch(commandID []byte, earliestUnixNanos int64) *ReceiptSearch {
	return &ReceiptSearch{commandID: commandID, earliestUnixNanos: earliestUnixNanos, high: t.GetSize()}
}

// AdvanceSearch takes one step, unless the tree lacks archived leaves for it (see ReadWithArchived).
// When isDone, receipt is nil if the command was not found.
func (t *Tree) AdvanceSearch(s *ReceiptSearch) (receipt *wire.Receipt, isDone bool, err error) {
	if s.high-s.low > scanLeafCount {
		return nil, false, t.bisectLeaves(s)
	}
	begin := max(s.next, s.low)
	leaves, err := t.readParsedLeaves(begin, min(begin+scanLeafCount, t.GetSize()))
	if err != nil || t.hasUsedPlaceholder {
		return nil, false, err
	}
	found, end := s.receipt, begin
	for _, leaf := range leaves {
		if found != nil && leaf.LogIndex != found.LogIndex {
			break
		}
		if found == nil && leaf.Kind == KindCommand && bytes.Equal(leaf.CommandID[:], s.commandID) {
			found = &wire.Receipt{
				CommandId: s.commandID, Partition: uint32(leaf.Partition), Epoch: leaf.Epoch, LogIndex: leaf.LogIndex, LeafIndex: end, CodeHash: leaf.CodeHash[:],
			}
		}
		end++
	}
	isLastStep := end < begin+scanLeafCount
	if found != nil && isLastStep {
		found.TreeSize = end
		found.AuditRoot, err = t.ReadRoot(end)
		return found, true, err
	}
	s.receipt, s.next = found, end
	return nil, found == nil && (isLastStep || end-s.low >= MaxSearchedLeaves), nil
}

func (t *Tree) bisectLeaves(s *ReceiptSearch) error {
	middle := s.low + (s.high-s.low)/2
	leaves, err := t.readParsedLeaves(middle-probeLeafCount, middle)
	if err != nil || t.hasUsedPlaceholder {
		return err
	}
	for _, leaf := range leaves {
		if leaf.UnixNanos >= s.earliestUnixNanos {
			s.high = middle
			return nil
		}
	}
	s.low = middle
	return nil
}

func (t *Tree) readParsedLeaves(begin, end uint64) ([]*Leaf, error) {
	encodedLeaves, err := t.readLeaves(begin, end)
	leaves := make([]*Leaf, len(encodedLeaves))
	for index := 0; index < len(leaves) && err == nil; index++ {
		leaves[index], err = ParseLeaf(encodedLeaves[index])
	}
	return leaves, err
}
