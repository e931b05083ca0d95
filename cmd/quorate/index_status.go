package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/client"
)

// describeIndexes returns a line for each index that an active version declares.
func describeIndexes(partitions []client.PartitionStatus) (lines []string) {
	type summary struct {
		readyCount                         int
		visitedRowCount, oversizedRowCount uint64
	}
	// A rollout can give one name two definitions, so a key has the name and the ID.
	summaries := map[[2]string]summary{}
	for _, partition := range partitions {
		for _, index := range partition.Indexes {
			if !index.RetiredAt.IsZero() {
				continue
			}
			key := [2]string{index.Module + "/" + index.Name, index.ID}
			sum := summaries[key]
			if index.Phase == client.IndexReady {
				sum.readyCount++
			}
			summaries[key] = summary{sum.readyCount, sum.visitedRowCount + index.VisitedRowCount, sum.oversizedRowCount + index.OversizedRowCount}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(summaries), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		sum, line := summaries[key], "Index "+key[0]+": "
		switch {
		case sum.oversizedRowCount > 0:
			line += fmt.Sprintf("%d rows have keys that exceed a limit. Scans of their ranges fail until they are changed or deleted.", sum.oversizedRowCount)
		case sum.readyCount < len(partitions):
			line += fmt.Sprintf("built on %d of %d partitions, %d rows read. Scans fail until all have it.", sum.readyCount, len(partitions), sum.visitedRowCount)
		default:
			line += "ready."
		}
		lines = append(lines, line)
	}
	return lines
}
