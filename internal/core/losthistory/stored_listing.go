package losthistory

// Package matching stores the pages of a gateway's listing as it reads them, so that another node can continue.

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func makeListingPrefix(gateway string) []byte {
	return MakePaymentKey(state.ListingPrefix, gateway, "")
}

func makeSegmentKey(gateway string, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeListingPrefix(gateway), index)
}

// readSegment returns nil if none has that index.
func (g Gateway) readSegment(index uint32) *wire.ListingSegment {
	segment := &wire.ListingSegment{}
	if !g.table.store.ReadRecord(makeSegmentKey(g.Gateway, index), segment) {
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
	case segment.GetIndex() == 0:
		g.deleteListing()
	case stored != nil || !g.followsStoredSegment(segment):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "another node has continued or replaced the stored listing")
	}
	t.store.WriteRecord(makeSegmentKey(g.Gateway, segment.GetIndex()), segment)
	return state.Result{}
}

func (g Gateway) followsStoredSegment(segment *wire.ListingSegment) bool {
	previous := g.readSegment(segment.Index - 1)
	return previous != nil && previous.ListingId == segment.ListingId
}

func (g Gateway) deleteListing() {
	if t := g.table; version.StoredListings.AppliesAt(t.metadata.Version) && t.store.Get(makeSegmentKey(g.Gateway, 0)) != nil {
		t.store.DeleteRange(makeListingPrefix(g.Gateway), kv.GetPrefixEnd(makeListingPrefix(g.Gateway)))
	}
}
