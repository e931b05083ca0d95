package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// scanIntentPages calls visit for each page, and fails after maxPageCount.
func (c *testCluster) scanIntentPages(maxPageCount int, visit func(*wire.MatchingPage)) {
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS}
	for range maxPageCount {
		page := c.partitions[0].losses.ScanForMatching(coretest.Gateway, scan)
		if visit(page); len(page.NextCursor) == 0 {
			return
		}
		scan.Cursor, scan.LastSequence = page.NextCursor, page.LastSequence
	}
	require.Fail(c.t, "the scan has not ended")
}

func TestScanOfIntentsWithZeroValuesHasBoundedPagesAndAFixedEnd(t *testing.T) {
	const intentCount, fieldCount = 1000, 200
	c := newTestClusterAtVersion(t, version.Fifth, 0)
	c.deployChanged("wide payload", 2, func(manifest *wire.Manifest) {
		for number := range uint32(fieldCount) {
			manifest.Effects[0].Payload = append(manifest.Effects[0].Payload, schematest.NewString(number+1, fmt.Sprint(strings.Repeat("f", 50), number)))
		}
	})
	emittedCount := 0
	emitIntents := func() {
		for range intentCount {
			emittedCount++
			c.run(fmt.Sprintf("emit:a/1:%d", emittedCount), "a/1")
		}
	}
	emitIntents()
	scannedCount := 0
	c.scanIntentPages(5, func(page *wire.MatchingPage) {
		require.Less(t, page.SizeVT(), 5<<20)
		for _, intent := range page.Intents {
			scannedCount++
			require.EqualValues(t, scannedCount, intent.Sequence)
		}
		emitIntents()
	})
	require.Equal(t, intentCount, scannedCount)
}

func TestScanOfIntentsContinuesWithTheParkedOnes(t *testing.T) {
	c := newTestCluster(t, 0)
	c.run("emit:a/1:parked emit:a/1:pending", "a/1")
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
	var sequences []uint64
	c.scanIntentPages(2, func(page *wire.MatchingPage) {
		for _, intent := range page.Intents {
			sequences = append(sequences, intent.Sequence)
		}
	})
	require.Equal(t, []uint64{2, 1}, sequences)
}

func TestFinishedKeysOutlastAShortDedupRetention(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Fifth, 0)
	c.dedupRetention = 10 * time.Second
	for index := range 10 {
		c.run(fmt.Sprintf("emit:a/1:%d", index), "a/1")
		c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		c.advanceTime(40 * time.Second)
	}
	page := c.partitions[0].losses.ScanForMatching(coretest.Gateway, &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS})
	require.Len(t, page.FinishedKeys, 5*len(wire.FinishedKey{}))
}
