package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

func TestLossWithAnUnreadableEndNeedsAStatement(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseCommandsWithSlowClocks(30 * time.Second)
	names, err := ledger.NewArchiveAt(c.store).ListSegmentNames(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, c.store.WriteEncoded(t.Context(), names[len(names)-1], []byte("damaged")))
	c.RunFor(time.Minute)
	c.group.getLeader().setClock(0, true)
	c.RunFor(2 * time.Minute)
	request := &wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
	hold := c.call(request).GetPartitionStatus().Outboxes[0].Hold
	require.Contains(t, hold.Causes, "unreadable_history")
	require.True(t, hold.NeedsStatement)
	require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "has not been compared")
	c.supplyStatement(c.startMatcher(), coretest.Gateway)
	c.releaseManualHold()
}
