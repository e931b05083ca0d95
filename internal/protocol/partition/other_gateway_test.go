package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestKeyThatLostHistoryResolvedAtAnotherGatewayIsNotSent(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].LookupURL = "simulated"
	matcher := c.startMatcher()
	c.loseHistory(len(c.group.log))
	c.call(c.newCommand("emit:a/1:resolved", "a/1"))
	c.call(c.newCommand("emit:a/1:other", "a/1"))
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS}
	intent := c.group.getLeader().machine.GetOutboxes().ScanForMatching(coretest.Gateway, scan).Intents[0]
	resolution := ledger.Resolution{Gateway: "second", Key: intent.Key}
	require.NoError(t, c.archive.Client.RecordResolution(t.Context(), c.config, resolution, c.GetUnixNanos(), nil))
	c.supplyStatement(matcher, coretest.Gateway)
	c.RunFor(time.Minute)
	require.Equal(t, 1, c.countPayments())
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
}
