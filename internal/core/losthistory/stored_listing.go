package losthistory

// Package matching stores the pages of a gateway's listing as it reads them, so that another node can continue.
// A checkpoint reads every deleted row, so the segments of a listing that has ended or been replaced are deleted in steps.

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// One entry deletes a gateway's obsolete segments until it has reached either bound.
const maxDeletedSegmentCount, maxDeletedSegmentBytes = 256, 128 << 10

func makeListingPrefix(gateway string) []byte {
	return MakePaymentKey(state.ListingPrefix, gateway, "")
}

func makeSegmentKey(gateway string, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeListingPrefix(gateway), index)
}

func (t *Table) countListingSegments(gateway string) uint32 {
	return t.outboxes.FindOutbox(gateway).GetMatching().GetListingSegmentCount()
}

// readSegment returns nil if the listing has none with that index.
func (g Gateway) readSegment(index uint32) *wire.ListingSegment {
	segment := &wire.ListingSegment{}
	if index >= g.table.countListingSegments(g.Gateway) || !g.table.store.ReadRecord(makeSegmentKey(g.Gateway, index), segment) {
		return nil
	}
	return segment
}

// SaveListingSegment applies a step that begins or extends the stored listing.
func (g Gateway) SaveListingSegment(segment *wire.ListingSegment) state.Result {
	t := g.table
	if !version.StoredListings.AppliesAt(t.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if _, isHeld := t.FindPossibleLoss(g.Gateway); !isHeld {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the hold has ended")
	}
	switch stored := g.readSegment(segment.GetIndex()); {
	case stored != nil && bytes.Equal(wire.Marshal(stored), wire.Marshal(segment)):
		return state.Result{}
	case segment.GetIndex() > 0 && (stored != nil || !g.followsStoredSegment(segment)):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "another node has continued or replaced the stored listing")
	}
	t.store.WriteRecord(makeSegmentKey(g.Gateway, segment.GetIndex()), segment)
	matching := g.changeState()
	matching.ListingSegmentCount = segment.GetIndex() + 1
	matching.StoredSegmentCount = max(matching.StoredSegmentCount, matching.ListingSegmentCount)
	return state.Result{}
}

func (g Gateway) followsStoredSegment(segment *wire.ListingSegment) bool {
	previous := g.readSegment(segment.Index - 1)
	return previous != nil && previous.ListingId == segment.ListingId
}

// DeleteObsoleteSegments runs at the end of each entry. Check Err afterwards.
func (t *Table) DeleteObsoleteSegments() {
	for _, outbox := range t.outboxes.States {
		if outbox.Matching.GetStoredSegmentCount() == outbox.Matching.GetListingSegmentCount() {
			continue
		}
		matching := t.SelectGateway(outbox.Gateway).changeState()
		end := matching.StoredSegmentCount
		for byteCount := 0; matching.StoredSegmentCount > matching.ListingSegmentCount &&
			end-matching.StoredSegmentCount < maxDeletedSegmentCount && byteCount < maxDeletedSegmentBytes; {
			matching.StoredSegmentCount--
			byteCount += len(t.store.Get(makeSegmentKey(outbox.Gateway, matching.StoredSegmentCount)))
		}
		t.store.DeleteRange(makeSegmentKey(outbox.Gateway, matching.StoredSegmentCount), makeSegmentKey(outbox.Gateway, end))
	}
}
