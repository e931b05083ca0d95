package indexquery

// Asking each partition for a whole page would read as many pages as there are partitions. Each is asked for its expected
// share with a margin instead, and for a whole page only if its share ends before the merged page does.

import (
	"bytes"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepReadWholePage = probe.NewStep("node.read_whole_index_page")

// pageMerge collects the page of one scan.
type pageMerge struct {
	scan *wire.IndexScan
	// pages has nil for a partition that has not been asked, or whose answer is awaited.
	pages    []*wire.IndexPage
	hasBegun bool
}

func newPageMerge(scan *wire.IndexScan, partitionCount int) *pageMerge {
	return &pageMerge{scan: scan, pages: make([]*wire.IndexPage, partitionCount)}
}

// planShare returns the first request to each partition. With evenly spread keys, a
// share exceeds its mean by four standard deviations and two entries in less than 1 of 20,000 cases.
func (m *pageMerge) planShare() *wire.IndexScan {
	share := m.scan.CloneVT()
	mean := float64(m.scan.Limit) / float64(len(m.pages))
	share.Limit = min(m.scan.Limit, uint32(math.Ceil(mean+4*math.Sqrt(mean)))+2)
	share.MaxBytes = uint32(uint64(m.scan.MaxBytes) * uint64(share.Limit) / uint64(max(m.scan.Limit, 1)))
	return share
}

// mergePages requires that no answer is awaited. It returns the page, or else a scan and the partitions that must answer it.
func (m *pageMerge) mergePages() (merged *wire.IndexPage, scan *wire.IndexScan, partitions []uint32) {
	if !m.hasBegun {
		for partition := range m.pages {
			partitions = append(partitions, uint32(partition))
		}
		m.hasBegun = true
		return nil, m.planShare(), partitions
	}
	merged, isFull := m.selectFirstEntries()
	for partition, page := range m.pages {
		// The entries of a whole page fill the merged one, so no partition is asked a third time.
		if page.HasMore && (!isFull || bytes.Compare(getLastPosition(page), getLastPosition(merged)) < 0) {
			stepReadWholePage.Record()
			m.pages[partition], partitions = nil, append(partitions, uint32(partition))
		}
	}
	if len(partitions) > 0 {
		return nil, m.scan, partitions
	}
	return merged, nil, nil
}

func getLastPosition(page *wire.IndexPage) []byte { return page.Entries[len(page.Entries)-1].Position }

// selectFirstEntries returns the page that the answers so far give, and whether it has reached a limit of the scan.
func (m *pageMerge) selectFirstEntries() (merged *wire.IndexPage, isFull bool) {
	merged = &wire.IndexPage{}
	for _, page := range m.pages {
		merged.Entries, merged.HasMore = append(merged.Entries, page.Entries...), merged.HasMore || page.HasMore
	}
	slices.SortFunc(merged.Entries, func(a, b *wire.IndexEntry) int { return bytes.Compare(a.Position, b.Position) })
	byteCount := 0
	for number, entry := range merged.Entries {
		if byteCount += entry.CountBytes(); m.scan.IsPageFull(number+1, byteCount) {
			merged.Entries, merged.HasMore = merged.Entries[:number+1], merged.HasMore || number+1 < len(merged.Entries)
			return merged, true
		}
	}
	return merged, false
}
