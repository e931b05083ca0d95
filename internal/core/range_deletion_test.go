package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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
	const segmentCount, segmentBytes, maxDeletedCount = 32, 256 << 10, 16
	c := newTestCluster(t, 0)
	c.coldStartWithoutLoss(false)
	saveSegment := func(listingID uint64, index uint32) {
		segment := &wire.ListingSegment{ListingId: listingID, Index: index, FinishedKeys: make([]byte, segmentBytes)}
		require.Equal(t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_SaveListing{SaveListing: segment}}))
	}
	for index := range uint32(segmentCount) {
		saveSegment(1, index)
	}
	saveSegment(2, 0)
	deletedCount := segmentCount + 1 - len(readPairs(c.partitions[0].store, state.ListingPrefix, state.ListingPrefix+1))
	knownbug.ExpectFailure(t, "listing_is_deleted_at_once", func() error {
		if deletedCount > maxDeletedCount {
			return fmt.Errorf("one entry has deleted %d segments of %d bytes, expected at most %d", deletedCount, segmentBytes, maxDeletedCount)
		}
		return nil
	})
}
