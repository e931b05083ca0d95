package core

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	rowRetention     = 24 * time.Hour
	startUnixSeconds = startUnixNanos / int64(time.Second)
	// oldUnixSeconds is below the first floor.
	oldUnixSeconds = startUnixSeconds - 2*int64(rowRetention/time.Second)
)

// expiringCluster has two partitions, whose module has an expiry handler and no retention.
type expiringCluster struct{ *testCluster }

func newExpiringCluster(t *testing.T) expiringCluster {
	c := expiringCluster{newTestCluster(t, 0, 1)}
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.checksInvariants = true
	return c
}

func (c expiringCluster) applySetting(id group.ID, operation *wire.EffectOperation) state.Result {
	operation.OperationId = c.makeID()
	return c.applyItems(id, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})[0]
}

func (c expiringCluster) setRetention(retention time.Duration, ids ...group.ID) {
	for _, id := range ids {
		result := c.applySetting(id, coretest.NewExpirySetting(int64(retention), math.MaxInt64))
		require.Equal(c.t, wire.Code_CODE_OK, result.Code, result.Message)
	}
}

func (c expiringCluster) getExpiry(id group.ID) *wire.ExpiryStatus {
	return c.partitions[id].GetStatus().Expiries[0]
}

func (c expiringCluster) applyStep(id group.ID) {
	c.applyItems(id, &corepb.Item{Operation: &corepb.Item_ExpiryStep{ExpiryStep: &corepb.ExpiryStep{Module: "script"}}})
}

// runPass returns the number of its steps.
func (c expiringCluster) runPass(id group.ID) (stepCount int) {
	for passCount := c.getExpiry(id).PassCount; c.getExpiry(id).PassCount == passCount; stepCount++ {
		require.Less(c.t, stepCount, 1000)
		c.applyStep(id)
	}
	return stepCount
}

func (c expiringCluster) putRow(entityID, key string, unixSeconds int64, action string) {
	c.run(fmt.Sprintf("date:%s:%s:%d:%s", entityID, key, unixSeconds, action), entityID)
}

func (c expiringCluster) hasRow(entityID, key string) bool {
	store := c.partitions[c.placement.GetPartition("account:"+entityID)].store
	return store.Get([]byte("raccount:"+entityID+"\x00rows\x00"+key)) != nil
}

func (c expiringCluster) listEffectKeys() *wire.MatchingPage {
	return c.partitions[0].losses.ScanForMatching(coretest.Gateway, &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS})
}

// lockEntity leaves an attempt undecided until the next deliverAll.
func (c expiringCluster) lockEntity(entityID string) {
	require.NotZero(c.t, c.submit(c.newCommand("echo:x", entityID, "b/1")).PendingAttempt)
}

func TestOnlyRowsBelowAConfiguredFloorExpire(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "old", oldUnixSeconds, "")
	c.putRow("a/1", "new", startUnixSeconds, "")
	c.applyStep(0)
	require.True(t, c.hasRow("a/1", "old"))
	require.Equal(t, "0", c.run("echo:$floor", "a/1"))

	c.setRetention(rowRetention, 0)
	require.Equal(t, strconv.FormatInt(startUnixSeconds-86400, 10), c.run("echo:$floor", "a/1"))
	c.runPass(0)
	require.False(t, c.hasRow("a/1", "old"))
	require.Equal(t, audit.KindExpiry, c.readLeafAt(0, c.partitions[0].GetTree().GetSize()-1).Kind)

	c.advanceTime(rowRetention)
	c.runPass(0)
	require.True(t, c.hasRow("a/1", "new"), "its time equals the floor")
	c.advanceTime(time.Second)
	c.runPass(0)
	require.False(t, c.hasRow("a/1", "new"))
	require.EqualValues(t, 2, c.getExpiry(0).ExpiredRowCount)
	c.requireReplayMatches()
}

func TestFloorNeverFallsAndStopsWithTheRetention(t *testing.T) {
	c := newExpiringCluster(t)
	c.setRetention(rowRetention, 0)
	floor := c.getExpiry(0).FloorUnixNanos
	c.setRetention(10*rowRetention, 0)
	c.advanceTime(time.Hour)
	c.putRow("a/1", "old", oldUnixSeconds, "")
	require.InDelta(t, floor, c.getExpiry(0).FloorUnixNanos, float64(time.Millisecond))
	require.GreaterOrEqual(t, c.getExpiry(0).FloorUnixNanos, floor)

	c.setRetention(0, 0)
	floor = c.getExpiry(0).FloorUnixNanos
	c.advanceTime(100 * rowRetention)
	c.applyStep(0)
	require.Equal(t, floor, c.getExpiry(0).FloorUnixNanos)
	require.True(t, c.hasRow("a/1", "old"))
	require.Nil(t, c.partitions[0].floors.FindDueStep(c.unixNanos, nil))
}

func TestClockJumpExpiresNothingEarly(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "live", startUnixSeconds, "")
	c.run("put:a/1:undated:1", "a/1")
	c.setRetention(rowRetention, 0)
	c.unixNanos += int64(1000 * rowRetention) // The monotonic clock does not follow.
	c.advanceTime(time.Hour)
	c.runPass(0)

	// The operator's clock is right.
	operatorFloor := startUnixNanos + int64(time.Hour-rowRetention)
	require.Zero(t, c.applySetting(0, coretest.NewExpirySetting(int64(rowRetention), operatorFloor)).Code)
	c.runPass(0)
	require.InDelta(t, operatorFloor, c.getExpiry(0).FloorUnixNanos, float64(time.Second))
	require.True(t, c.hasRow("a/1", "live") && c.hasRow("a/1", "undated"))
}

func TestSettingIsRefusedWhereNothingCouldHonorIt(t *testing.T) {
	setting := func() *wire.EffectOperation { return coretest.NewExpirySetting(int64(rowRetention), math.MaxInt64) }
	require.Contains(t, expiringCluster{newTestCluster(t, 0)}.applySetting(0, setting()).Message, "has no expiry handler")
	earlier := expiringCluster{newTestClusterAtVersion(t, version.Third, 0)}
	earlier.deployArtifact(coretest.NewExpiringArtifact(1))
	require.Contains(t, earlier.applySetting(0, setting()).Message, "finalize-upgrade")
	unknown := setting()
	unknown.Expiry.Module = "other"
	require.Equal(t, wire.Code_CODE_NOT_FOUND, newExpiringCluster(t).applySetting(0, unknown).Code)
}

func TestRunThatMissesAnExpiredRowHasItsFloor(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "a", oldUnixSeconds, "")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	require.Equal(t, "- "+strconv.FormatInt(startUnixSeconds-86400, 10), c.run("get:a/1:a echo:$floor", "a/1", "b/1"))
	require.Zero(t, c.getExpiry(1).RetentionNanos, "the decider has adopted only the floor")
}

func TestVersionWithoutExpiryNeverRunsUnderAFloor(t *testing.T) {
	c := expiringCluster{newTestCluster(t, 0, 1)}
	pinned := c.submit(c.newCommand("put:b/1:x:1", "a/1", "b/1"))
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.setRetention(rowRetention, 0, 1)
	c.deliverAll()
	require.Contains(t, c.getFinalResult("account:a/1", pinned).Record.Rejection.GetMessage(), "has an expiry floor")

	c.deployArtifact(coretest.NewArtifact("v1")) // The control group has lost its catalog.
	require.Contains(t, c.execute(c.newCommand("put:b/1:x:1", "b/1")).Record.Rejection.GetMessage(), "has an expiry floor")
	require.False(t, c.hasRow("b/1", "x"))
}

func TestDependentRowFollowsItsOwner(t *testing.T) {
	for _, dependentID := range []string{"a/2", "b/2"} {
		c := newExpiringCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, dependentID)
		c.run("put:"+dependentID+":claim:1 put:a/1:keep:1", "a/1", dependentID)
		c.setRetention(rowRetention, 0)
		c.runPass(0)
		c.deliverAll()
		require.True(t, c.hasRow("a/1", "claim") && c.hasRow(dependentID, "claim"))
		require.EqualValues(t, 1, c.getExpiry(0).KeptRowCount)

		c.run("delete:a/1:keep", "a/1")
		c.runPass(0)
		c.deliverAll()
		require.False(t, c.hasRow("a/1", "claim") || c.hasRow(dependentID, "claim"))
		require.Equal(t, strconv.FormatInt(startUnixSeconds-86400, 10), c.run("echo:$floor", dependentID))
		c.requireIdle()
		c.requireReplayMatches()
	}
}

func TestDependentWithATimeOfItsOwnIsDeletedOnce(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "a/2")
	c.putRow("a/2", "claim", oldUnixSeconds, "")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	require.EqualValues(t, 2, c.getExpiry(0).ExpiredRowCount)
}

func TestOwnerWaitsForAnOverduePartition(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.setRetention(rowRetention, 0)
	c.applyEntry(0, group.Entry{Data: wire.Marshal(&corepb.Entry{
		Version: c.protocolVersion, UnixNanos: c.unixNanos, DedupRetentionNanos: int64(retention), OverduePeers: []uint32{1},
		Items: []*corepb.Item{{Operation: &corepb.Item_ExpiryStep{ExpiryStep: &corepb.ExpiryStep{Module: "script"}}}},
	})})
	require.True(t, c.hasRow("a/1", "claim"))
	require.EqualValues(t, 1, c.getExpiry(0).KeptRowCount)
}

func TestFaultyExpiryHandlerDeletesNothing(t *testing.T) {
	c := newExpiringCluster(t)
	actions := []string{"fail", "write", "loop", "\x01"}
	for index, action := range actions {
		c.putRow("a/1", strconv.Itoa(index), oldUnixSeconds, action)
	}
	c.putRow("a/1", "valid", oldUnixSeconds, "")
	c.setRetention(rowRetention, 0)
	require.Equal(t, 2, c.runPass(0), "the loop ends the first step")
	require.EqualValues(t, len(actions), c.getExpiry(0).FailedRowCount)
	require.EqualValues(t, 1, c.getExpiry(0).ExpiredRowCount)
	require.False(t, c.hasRow("a/1", "valid") || c.hasRow("a/1", "written"))
}

func TestPassTakesBoundedStepsAcrossRestarts(t *testing.T) {
	c := newExpiringCluster(t)
	const oldCount, liveCount = 3 * expiry.MaxOfferedRowCount, 2*expiry.MaxVisitedRowCount + 1
	var script strings.Builder
	for index := range oldCount {
		fmt.Fprintf(&script, "date:a/1:%d:%d ", index, oldUnixSeconds)
	}
	for index := range liveCount {
		fmt.Fprintf(&script, "date:a/1:live%d:%d ", index, startUnixSeconds)
	}
	c.run(script.String(), "a/1")
	c.setRetention(rowRetention, 0)
	c.applyStep(0)
	require.EqualValues(t, expiry.MaxOfferedRowCount, c.getExpiry(0).ExpiredRowCount)
	c.reopen(0)
	require.Equal(t, 2+3, c.runPass(0))
	require.EqualValues(t, oldCount, c.getExpiry(0).ExpiredRowCount)
	require.Nil(t, c.partitions[0].floors.FindDueStep(c.unixNanos, nil))
	require.NotNil(t, c.partitions[0].floors.FindDueStep(c.unixNanos+int64(time.Minute), nil))
}

func TestUndatedRowIsAsYoungAsItCanBe(t *testing.T) {
	c := newExpiringCluster(t)
	c.run("put:a/1:undated:1", "a/1")
	c.advanceTime(10 * rowRetention)
	c.setRetention(rowRetention, 0)
	c.advanceTime(rowRetention)
	c.runPass(0)
	require.True(t, c.hasRow("a/1", "undated"))
	c.advanceTime(2 * time.Second)
	c.runPass(0)
	require.False(t, c.hasRow("a/1", "undated"))

	// Under another time field, the rows until now have no time.
	c.putRow("a/1", "live", c.unixNanos/int64(time.Second), "")
	c.deployArtifact(coretest.NewExpiringArtifact(3))
	c.runPass(0)
	require.True(t, c.hasRow("a/1", "live"))
}

func TestEffectKeyExpiresByItsDateAndTheTimeOfItsResult(t *testing.T) {
	c := newExpiringCluster(t)
	c.setRetention(rowRetention, 0)
	c.run("emit:a/1:late_result/"+c.formatToday()+" emit:a/1:late_date/2999-01-01 emit:a/1:unfinished/"+c.formatToday(), "a/1")
	c.advanceTime(3 * rowRetention)
	for _, intent := range c.listIntents(0, true)[:2] {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	}
	finishUnixNanos := c.unixNanos
	require.Equal(t, 3, c.countKeysAfter(rowRetention+time.Duration(expiry.KeyGraceNanos)-time.Second))
	require.Zero(t, c.listEffectKeys().ExpiredKeyUnixNanos)
	require.Equal(t, 2, c.countKeysAfter(3*time.Second))
	require.GreaterOrEqual(t, c.listEffectKeys().ExpiredKeyUnixNanos, finishUnixNanos)
	require.Equal(t, 2, c.countKeysAfter(100*rowRetention))
	require.Contains(t, c.listEffectKeys().Keys, c.listIntents(0, true)[0].Key)
}

func (c expiringCluster) countKeysAfter(duration time.Duration) int {
	c.advanceTime(duration)
	c.runPass(0)
	return len(c.listEffectKeys().Keys)
}

func TestEffectKeyExpiresByTheTimeOfItsResultUnderProtocol4(t *testing.T) {
	c := expiringCluster{newTestClusterAtVersion(t, version.Fourth, 0, 1)}
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.run("emit:a/1:earlier put:a/1:keep:1", "a/1")
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.run("emit:a/1:unfinished_earlier", "a/1")
	c.setRetention(rowRetention, 0)
	c.run("emit:a/1:unfinished", "a/1")
	require.Equal(t, 3, c.countKeysAfter(2*rowRetention), "the undated key of a pending intent looks like any other")
	require.Zero(t, c.listEffectKeys().ExpiredKeyUnixNanos)

	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	finishUnixNanos := c.unixNanos
	require.Equal(t, 2, c.countKeysAfter(0))
	require.Equal(t, 2, c.countKeysAfter(rowRetention+time.Duration(expiry.KeyGraceNanos)-time.Second))
	require.Equal(t, 1, c.countKeysAfter(3*time.Second))
	require.GreaterOrEqual(t, c.listEffectKeys().ExpiredKeyUnixNanos, finishUnixNanos)
	require.Equal(t, []string{c.listIntents(0, true)[0].Key}, c.listEffectKeys().Keys)
}

func TestFeedRecordsExpiredRows(t *testing.T) {
	c := newExpiringCluster(t)
	c.putRow("a/1", "old", oldUnixSeconds, "")
	c.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
	c.setRetention(rowRetention, 0)
	leafIndex := c.partitions[0].GetTree().GetSize()
	c.runPass(0)
	var changes []string
	c.partitions[0].GetChangeLog().ScanBlocks(leafIndex, func(_ feed.BlockHeader, block []byte) bool {
		for record, err := range feed.DecodeBlocks([][]byte{block}, leafIndex) {
			require.NoError(t, err)
			for _, change := range record.Changes {
				changes = append(changes, fmt.Sprintf("%v %s %s %t", record.Kind, change.Entity, change.Key, change.IsDeleted))
			}
		}
		return true
	})
	require.Equal(t, []string{"expiry account:a/1 old true"}, changes)
}

func TestFinishedKeysAreListedByTimeUntilTheDedupFloor(t *testing.T) {
	c := newExpiringCluster(t)
	finishIntent := func(businessKey string) []byte {
		c.run("emit:a/1:"+businessKey, "a/1")
		intent := c.listIntents(0, true)[0]
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		hash, _ := audit.DecodeEffectKey(intent.Key)
		return hash[:len(wire.FinishedKey{})]
	}
	listSince := func(unixNanos int64) []byte {
		scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS, SinceUnixNanos: unixNanos}
		return c.partitions[0].losses.ScanForMatching(coretest.Gateway, scan).FinishedKeys
	}
	first := finishIntent("first")
	c.advanceTime(retention / 2)
	second := finishIntent("second")
	require.Equal(t, string(first)+string(second), string(listSince(-1)))
	require.Equal(t, second, listSince(c.unixNanos))
	c.advanceTime(retention * 3 / 4)
	third := finishIntent("third")
	require.Equal(t, string(second)+string(third), string(listSince(0)))
}
