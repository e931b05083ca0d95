package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
)

func TestMarkersOfARunAreDeletedOverSeveralEntries(t *testing.T) {
	const markerCount, maxDeletedCount = 1000, 300
	for _, isCancelled := range []bool{false, true} {
		c := newJobCluster(t, 0)
		partition := c.partitions[0]
		c.putRows("a/1", 3, "")
		c.run("start:index:j:"+countVisit+":1", "a/1")
		c.runFor(100 * time.Millisecond)
		// These stand for rows that the run of serial 1 has selected.
		for index := range markerCount {
			key := fmt.Sprintf("%cv\x00\x00\x00\x00\x00\x00\x00\x01%s%04d", state.JobPrefix, strings.Repeat("k", 500), index)
			partition.Machine.store.Set([]byte(key), []byte{state.RowFormat})
		}
		countKeys := func() int { return len(readPairs(partition.store, state.JobPrefix, state.JobPrefix+1)) }
		previousCount := countKeys()
		if isCancelled {
			require.Equal(t, wire.Code_CODE_OK, c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "index/j/"))
		}
		for range 200 {
			require.LessOrEqual(t, previousCount-countKeys(), maxDeletedCount)
			previousCount = countKeys()
			c.reopen(0)
			c.runFor(20 * time.Millisecond)
		}
		c.requireNoRuns()
	}
}

func TestLoweredRetentionDeletesDedupRecordsInSteps(t *testing.T) {
	const stepCount, recordsPerStep, maxDeletedCount = 30, 100, 1100
	c := newTestCluster(t, 0)
	c.dedupRetention = 24 * time.Hour
	partition := c.partitions[0]
	var items []*corepb.Item
	for range stepCount {
		c.advanceTime(time.Minute)
		items = nil
		for range recordsPerStep {
			items = append(items, makeCommandItem(c.newCommand("add:a/1:a", "a/1")))
		}
		c.applyItems(0, items...)
	}
	c.advanceTime(2 * time.Hour)
	c.applyItems(0)
	c.dedupRetention, c.checksInvariants = time.Hour, true
	countRecords := func() int { return len(readPairs(partition.store, state.DedupPrefix, state.DedupPrefix+1)) }
	for isCollecting := true; isCollecting; isCollecting = partition.dedup.IsCollectingDedupRecords() {
		previousCount := countRecords()
		c.advanceTime(100 * time.Millisecond)
		c.reopen(0)
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.applyItems(0, items[0])[0].Code)
		require.LessOrEqual(t, previousCount-countRecords(), maxDeletedCount)
	}
	require.Zero(t, countRecords())
	require.False(t, partition.dedup.HasDedupRecords())
}

func TestStoredListingIsDeletedInSteps(t *testing.T) {
	const segmentCount, segmentBytes = 32, 256 << 10
	c := newTestCluster(t, 0)
	c.coldStartWithoutLoss(false)
	saveSegment := func(listingID uint64, index uint32) wire.Code {
		segment := &wire.ListingSegment{ListingId: listingID, Index: index, FinishedKeys: make([]byte, segmentBytes)}
		return c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_SaveListing{SaveListing: segment}})
	}
	countRows := func() int { return len(readPairs(c.partitions[0].store, state.ListingPrefix, state.ListingPrefix+1)) }
	scanListing := func() []*wire.ListingSegment {
		scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS}
		return c.partitions[0].losses.ScanForMatching(coretest.Gateway, scan).ListingSegments
	}
	for index := range uint32(segmentCount) {
		require.Equal(t, wire.Code_CODE_OK, saveSegment(1, index))
	}
	require.Equal(t, wire.Code_CODE_OK, saveSegment(2, 0))
	require.Equal(t, segmentCount-1, countRows())
	for _, obsoleteIndex := range []uint32{1, 2, uint32(countRows())} {
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, saveSegment(1, obsoleteIndex))
	}
	require.Equal(t, wire.Code_CODE_OK, saveSegment(2, 1))
	require.Len(t, scanListing(), 2)
	require.EqualValues(t, 2, scanListing()[1].ListingId)

	rowCount := countRows()
	release := &wire.HoldRelease{Epoch: c.partitions[0].lineage.GetEpoch()}
	require.Equal(t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Release{Release: release}}))
	require.Empty(t, scanListing())
	for rowCount--; rowCount >= 0; rowCount-- {
		require.Equal(t, rowCount, countRows())
		c.reopen(0)
		c.applyItems(0)
	}
}
