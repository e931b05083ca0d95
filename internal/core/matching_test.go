package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// coldStartWithoutLoss returns the log time at which the previous epoch ended.
func (c *testCluster) coldStartWithoutLoss(isForced bool) int64 {
	endUnixNanos := c.partitions[0].GetStatus().LogUnixNanos
	c.applyEntry(
		0,
		group.Entry{Epoch: &group.Epoch{ID: c.partitions[0].lineage.GetEpoch() + 1, UnixNanos: endUnixNanos, Forced: isForced}},
	)
	c.advanceTime(time.Minute)
	c.run("put:a/1:later:1", "a/1")
	return endUnixNanos
}

func (c *testCluster) applyMatchingStep(step *wire.MatchingStep) wire.Code {
	item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
	item.GetEffectOperation().Matching = step
	return c.applyItems(0, item)[0].Code
}

func (c *testCluster) releaseHold(epoch uint64) wire.Code {
	return c.applyMatchingStep(
		&wire.MatchingStep{Step: &wire.MatchingStep_Release{Release: &wire.HoldRelease{Epoch: epoch}}},
	)
}

func TestPossibleLossLastsUntilItsEpochIsReleased(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Second, 0)
	requireLoss := func(expectedSinceUnixNanos int64) {
		t.Helper()
		c.reopen(0)
		loss, found := c.partitions[0].losses.FindPossibleLoss(coretest.Gateway)
		require.Equal(
			t,
			[]any{expectedSinceUnixNanos != 0, expectedSinceUnixNanos},
			[]any{found, loss.SinceUnixNanos},
		)
	}
	requireLoss(0)
	firstEnd := c.coldStartWithoutLoss(true)
	firstEpoch := c.partitions[0].lineage.GetEpoch()
	c.coldStartWithoutLoss(false)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.releaseHold(firstEpoch))
	requireLoss(firstEnd)

	require.Equal(t, wire.Code_CODE_OK, c.releaseHold(firstEpoch+1))
	requireLoss(0)
	requireLoss(c.coldStartWithoutLoss(false))
}

func TestProtocolOneRecordsNoMatching(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	c.coldStartWithoutLoss(true)
	require.False(t, c.partitions[0].lineage.ListEpochs()[1].Forced)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.releaseHold(c.partitions[0].lineage.GetEpoch()))
}

func TestColdStartOfAFirstProtocolStateIsAPossibleLossAfterTheUpgrade(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	c.coldStartWithoutLoss(true)
	c.protocolVersion = version.Third
	c.applyItems(0)
	c.reopen(0)
	_, found := c.partitions[0].losses.FindPossibleLoss(coretest.Gateway)
	require.True(t, found)
}

func TestScanOfEffectKeysSkipsTheOtherRowsOfAnEntity(t *testing.T) {
	c := newTestCluster(t, 0)
	for _, entity := range []string{"a/1", "a/10", "a/2"} {
		c.run("emit:"+entity+":first emit:"+entity+":second", entity)
		for commandIndex := range 10 {
			var script []string
			for index := range 500 {
				script = append(script, fmt.Sprintf("put:%s:row-%d-%d:1", entity, commandIndex, index))
			}
			c.run(strings.Join(script, " "), entity)
		}
	}
	page := c.partitions[0].losses.ScanForMatching(coretest.Gateway, &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS})
	require.Empty(t, page.NextCursor)
	require.Len(t, page.Keys, 6)
}

func TestOnlyAHeldIntentCanBeDeclined(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Second, 0)
	c.coldStartWithoutLoss(false)
	c.run("emit:a/1:first emit:a/1:second", "a/1")
	scan := func(kind wire.MatchingScanKind) *wire.MatchingPage {
		return c.partitions[0].losses.ScanForMatching(coretest.Gateway, &wire.MatchingScan{Kind: kind})
	}
	intents := scan(wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS).Intents
	declineIntent := func(index int) wire.Code {
		list := &wire.HeldIntentList{Epoch: c.partitions[0].lineage.GetEpoch(), Intents: intents[index : index+1]}
		return c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Decline{Decline: list}})
	}
	require.Equal(t, wire.Code_CODE_OK, declineIntent(0))
	c.releaseHold(c.partitions[0].lineage.GetEpoch())
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, declineIntent(1))
	require.Equal(t, "1", c.run("get:a/1:declined", "a/1"))
	require.ElementsMatch(
		t,
		[]string{intents[0].Key, intents[1].Key},
		scan(wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS).Keys,
	)
}
