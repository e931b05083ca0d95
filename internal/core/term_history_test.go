package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/library/session"
)

// applyTerms applies one entry to partition 0 for each of terms. Term 0 selects an empty entry.
func (c *testCluster) applyTerms(terms ...uint32) {
	for _, term := range terms {
		var entry group.Entry
		if term != 0 {
			entry.Data = wire.Marshal(&corepb.Entry{Version: c.protocolVersion, Term: term})
		}
		c.applyEntry(0, entry)
	}
}

func TestSessionSurvivesExactlyIfTheAdoptedLogHasItsEntries(t *testing.T) {
	for name, test := range map[string]struct {
		readTerms, adoptedTerms []uint32
		expected                lineage.SessionState
	}{
		"equal logs":                    {[]uint32{1, 2}, []uint32{1, 2}, lineage.SessionReached},
		"later terms follow":            {[]uint32{1, 1}, []uint32{1, 1, 1, 0, 2, 0, 3}, lineage.SessionReached},
		"only an empty entry is lost":   {[]uint32{1, 0}, []uint32{1, 1}, lineage.SessionReached},
		"an earlier term at its index":  {[]uint32{1, 0, 2}, []uint32{1, 1, 1}, lineage.SessionLost},
		"a later term at its index":     {[]uint32{1, 1, 1}, []uint32{1, 0, 2}, lineage.SessionLost},
		"an empty entry at its index":   {[]uint32{1, 1}, []uint32{1, 0}, lineage.SessionLost},
		"its term is between two terms": {[]uint32{1, 0, 2}, []uint32{1, 0, 3}, lineage.SessionLost},
	} {
		t.Run(name, func(t *testing.T) {
			read, adopted := newTestCluster(t, 0), newTestCluster(t, 0)
			read.applyTerms(test.readTerms...)
			vector := read.partitions[0].Summarize().GetPositions()
			adopted.applyTerms(test.adoptedTerms...)
			adopted.backUp(0)(2)
			adopted.applyTerms(1, 2, 3) // Each epoch counts its own terms.
			require.Equal(t, test.expected, adopted.partitions[0].lineage.CheckSession(vector))
			adopted.reopen(0)
			require.Equal(t, test.expected, adopted.partitions[0].lineage.CheckSession(vector))
		})
	}
}

func TestTokenPositionsAscendWhenTheTermWrapsAround(t *testing.T) {
	c := newTestCluster(t, 0)
	for _, term := range []uint32{session.TermCount - 1, 1, 2} {
		previous := c.partitions[0].Summarize().TokenPosition
		c.applyTerms(term)
		require.Greater(t, c.partitions[0].Summarize().TokenPosition.Index, previous.Index)
	}
}
