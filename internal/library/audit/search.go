package audit

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// probeLeafCount leaves give the time of a position: one alone may have kept that of an earlier attempt.
	// Leaves with a decision do not count. They have their decider's time, and arrive in long runs after its outage.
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
	// matchesParticipants lets a participant's leaf match too. isExact ends the search at the leaf at low.
	matchesParticipants, isExact bool
	// The scan begins in [low, high]. Once the two have met, next is the next leaf to scan.
	low, high, next uint64
	// probedCount leaves from the middle on have been read, and earlyCount of them date it before the command.
	probedCount, earlyCount uint64
	// hasReachedTime is true once the scan has read a leaf that is not before earliestUnixNanos.
	hasReachedTime bool
	// receipt is set once the leaf is found. It is complete at the end of that leaf's log entry.
	receipt *wire.Receipt
	match   SearchMatch
}

// SearchMatch is a leaf with the searched ID.
type SearchMatch struct {
	Leaf      *Leaf
	LeafIndex uint64
	// FirstLogIndex is at most that of the entry that logged its command.
	FirstLogIndex uint64
}

// GetMatch returns the leaf of the receipt that AdvanceSearch has returned last.
func (s *ReceiptSearch) GetMatch() SearchMatch { return s.match }

// SkipMatch continues the search after a match that is of another command with the same ID.
func (s *ReceiptSearch) SkipMatch() { s.receipt, s.next = nil, s.match.LeafIndex+1 }

// IncludeParticipants also finds a command whose receipt is on its decider. The receipt for such a match
// has no tree size. Its partition and leaf index are the arguments of a NewExactReceiptSearch.
func (s *ReceiptSearch) IncludeParticipants() { s.matchesParticipants = true }

// NewExactReceiptSearch begins a search that matches only the leaf at leafIndex, which must be in the tree.
func NewExactReceiptSearch(commandID []byte, leafIndex uint64) *ReceiptSearch {
	return &ReceiptSearch{commandID: commandID, low: leafIndex, high: leafIndex, isExact: true}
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
		if s.hasReachedTime = s.hasReachedTime || leaf.UnixNanos >= s.earliestUnixNanos; !s.hasReachedTime &&
			leaf.Decision == (LeafReference{}) {
			s.match.FirstLogIndex = leaf.LogIndex
		}
		switch hasID := bytes.Equal(leaf.CommandID[:], s.commandID); {
		case found != nil:
		case hasID && leaf.Kind == KindCommand:
			s.match.Leaf, s.match.LeafIndex = leaf, end
			found = &wire.Receipt{
				CommandId: s.commandID, Partition: uint32(leaf.Partition), Epoch: leaf.Epoch, LogIndex: leaf.LogIndex, LeafIndex: end, CodeHash: leaf.CodeHash[:],
			}
		case hasID && leaf.Kind == KindParticipant && s.matchesParticipants:
			s.match.Leaf, s.match.LeafIndex = leaf, end
			return &wire.Receipt{CommandId: s.commandID, Partition: uint32(leaf.Decision.Partition), LeafIndex: leaf.Decision.LeafIndex}, true, nil
		case s.isExact:
			return nil, true, nil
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

// bisectLeaves reads on from the middle until it can move a bound. The leaf at low precedes the command's time.
func (t *Tree) bisectLeaves(s *ReceiptSearch) error {
	middle := s.low + (s.high-s.low)/2
	begin := middle + s.probedCount
	end := min(begin+min(max(s.probedCount, probeLeafCount), scanLeafCount), s.high)
	leaves, err := t.readParsedLeaves(begin, end)
	if err != nil || t.hasUsedPlaceholder {
		return err
	}
	mayBeLate := end == s.high
	for offset, leaf := range leaves {
		if leaf.UnixNanos >= s.earliestUnixNanos {
			mayBeLate = true
			break
		}
		if leaf.Decision == (LeafReference{}) {
			s.earlyCount++
		}
		if s.earlyCount == probeLeafCount {
			s.low, s.probedCount, s.earlyCount = begin+uint64(offset), 0, 0
			return nil
		}
	}
	if s.probedCount = end - middle; mayBeLate {
		s.high, s.probedCount, s.earlyCount = middle, 0, 0
	}
	return nil
}

// ReadParsedLeaf returns the leaf at leafIndex, which must be in the tree.
func (t *Tree) ReadParsedLeaf(leafIndex uint64) (*Leaf, error) {
	leaves, err := t.readParsedLeaves(leafIndex, leafIndex+1)
	if err != nil || t.hasUsedPlaceholder {
		return nil, err
	}
	return leaves[0], nil
}

func (t *Tree) readParsedLeaves(begin, end uint64) ([]*Leaf, error) {
	encodedLeaves, err := t.readLeaves(begin, end)
	leaves := make([]*Leaf, len(encodedLeaves))
	for index := 0; index < len(leaves) && err == nil; index++ {
		leaves[index], err = ParseLeaf(encodedLeaves[index])
	}
	return leaves, err
}
