package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

// The digests are those of the last build that proposed these items. Three steps make a pass, and the fourth begins the next.
func TestStoredFullScrubStepsKeepTheirDigests(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	partition := c.partitions[0]
	// The size of the ledger depends on the compressor's version.
	partition.metadata.Archive.BacklogBytes = 0
	c.applyItems(0)
	for index := range 10_000 {
		partition.store.Set(fmt.Appendf(nil, "raccount:a/0\x00rows\x00%d", index), []byte("\x011"))
	}
	var digests []string
	for range 4 {
		c.applyItems(0, &corepb.Item{Operation: &corepb.Item_FullScrubStep{FullScrubStep: &corepb.FullScrubStep{}}})
		digests = append(digests, fmt.Sprintf("%016x", partition.metadata.OutputDigest))
	}
	require.Equal(t, []string{"a1d11cf55218d428", "b6d18cfc61dcfb16", "aa387d7d141eb695", "349dd29f59029c07"}, digests)
}
