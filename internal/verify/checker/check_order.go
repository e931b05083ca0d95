package checker

import (
	"cmp"
	"slices"
	"time"
)

// acknowledgedSize is the greatest tree size that a partition's receipts had shown at a time.
type acknowledgedSize struct {
	time     time.Duration
	treeSize uint64
}

// listAcknowledgedSizes returns each partition's sizes, increasing in both fields.
func (x *index) listAcknowledgedSizes() map[int][]acknowledgedSize {
	var acknowledgements []*Attempt
	for _, current := range x.commands {
		acknowledgements = appendPresent(acknowledgements, current.acknowledgement)
	}
	slices.SortFunc(acknowledgements, func(a, b *Attempt) int { return cmp.Compare(a.End, b.End) })
	sizes := map[int][]acknowledgedSize{}
	for _, attempt := range acknowledgements {
		if known := sizes[attempt.Receipt.Partition]; len(known) == 0 || known[len(known)-1].treeSize < attempt.Receipt.TreeSize {
			sizes[attempt.Receipt.Partition] = append(known, acknowledgedSize{attempt.End, attempt.Receipt.TreeSize})
		}
	}
	return sizes
}

// checkLeafOrder finds a refused attempt that ran and whose receipt a retry then got. A command's leaf
// must lie outside every tree that was acknowledged before its first attempt without a refusal began.
func (x *index) checkLeafOrder(result *CheckResult) {
	sizes := x.listAcknowledgedSizes()
	for _, current := range x.commands {
		if current.acknowledgement == nil {
			continue
		}
		receipt, start := current.acknowledgement.Receipt, current.acknowledgement.Start
		for _, attempt := range current.attempts {
			if attempt.mayHaveExecuted() {
				start = min(start, attempt.Start)
			}
		}
		if current.attempts[0].End <= start {
			result.SubjectCount++
		}
		known := sizes[receipt.Partition]
		earlierCount, _ := slices.BinarySearchFunc(known, start, func(size acknowledgedSize, start time.Duration) int { return cmp.Compare(size.time, start) })
		if earlierCount > 0 && receipt.LeafIndex < known[earlierCount-1].treeSize {
			result.addViolation("command %s has leaf %d of partition %d, but tree size %d was acknowledged before its first attempt without a refusal began at %s",
				current.getID(), receipt.LeafIndex, receipt.Partition, known[earlierCount-1].treeSize, start)
		}
	}
}
