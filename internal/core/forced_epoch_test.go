package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/version"
)

func TestForcedRecoveryOfAFirstProtocolStateIsAKnownLoss(t *testing.T) {
	var scrubbedStates []map[string]string
	for _, isForced := range []bool{false, true} {
		c := newTestClusterAtVersion(t, version.First, 0)
		c.applyEntry(0, group.Entry{Epoch: &group.Epoch{ID: 2, FirstIndex: 3, UnixNanos: c.unixNanos, Forced: isForced}})
		c.protocolVersion = version.Third
		c.applyItems(0)
		for range 2 {
			loss, _ := c.partitions[0].outboxes.FindPossibleLoss(coretest.Gateway)
			require.Equal(t, isForced, loss.IsForced)
			c.reopen(0)
		}
		scrubbedStates = append(scrubbedStates, readPairs(c.partitions[0].store, kv.LedgerPrefix+1, 0xFF))
	}
	require.Equal(t, scrubbedStates[0], scrubbedStates[1], "a replica of an earlier build records no forced epoch")
}
