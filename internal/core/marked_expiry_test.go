package core

// These tests fix how the marks and rounds of protocol 5 replay.

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func newMarkingCluster(t *testing.T) expiringCluster {
	c := expiringCluster{newTestClusterAtVersion(t, version.Fifth, 0, 1)}
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.checksInvariants = true
	return c
}

// futureUnixSeconds stays above the floor of raiseFloorAboveWrites.
const futureUnixSeconds = startUnixSeconds + 3600

// The paying run does not access the owner, which is below the floor already.
func TestDependentStaysWhileAPaymentFromBeforeItsOwnersDeletionIsUnfinished(t *testing.T) {
	for _, testCase := range []struct {
		action, entityID string
		partition        group.ID
		// deciderIDs, if set, puts the run on a partition with a higher floor.
		deciderIDs []string
	}{
		{action: "a/2", entityID: "a/2"},
		{action: "?a/2", entityID: "a/2"},
		{action: "b/1", entityID: "b/1", partition: 1},
		{action: "?b/1", entityID: "b/1", partition: 1},
		{action: "a/2", entityID: "a/2", deciderIDs: []string{"b/1"}},
	} {
		c := newMarkingCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, testCase.action)
		c.setRetention(rowRetention, 0)
		c.setRetention(rowRetention/2, 1)
		// The row's own time is far ahead, as if its table had no time field.
		script := fmt.Sprintf("date:%s:claim:%d emit:%[1]s:appeal", testCase.entityID, 2*startUnixSeconds)
		c.run(script, append([]string{testCase.entityID}, testCase.deciderIDs...)...)
		hasRowLater := func() bool {
			c.runPass(0)
			c.deliverAll()
			c.runPass(1)
			return c.hasRow(testCase.entityID, "claim")
		}
		require.True(t, hasRowLater(), "%+v", testCase)
		require.False(t, c.hasRow("a/1", "claim"), "%+v", testCase)
		c.reportResult(testCase.partition, c.listIntents(testCase.partition, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		require.False(t, hasRowLater(), "%+v", testCase)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

func newKeptDependentCluster(t *testing.T, dependentID string) expiringCluster {
	c := newMarkingCluster(t)
	c.keepDependent(dependentID)
	return c
}

// keepDependent deletes the owner a/1, and keeps its checked dependent.
func (c expiringCluster) keepDependent(dependentID string) {
	c.putRow("a/1", "claim", oldUnixSeconds, "?"+dependentID)
	c.run(fmt.Sprintf("date:%s:claim:%d put:%[1]s:keep:1", dependentID, 2*startUnixSeconds), dependentID)
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliverAll()
	require.False(c.t, c.hasRow("a/1", "claim"))
	require.True(c.t, c.hasRow(dependentID, "claim"))
}

func formatDependentWrite(dependentID string) string {
	return fmt.Sprintf("date:%s:claim:%d delete:%[1]s:keep", dependentID, 2*startUnixSeconds)
}

func TestCheckedDependentOfAReusedIDLastsAsLongAsItsNewOwner(t *testing.T) {
	for dependentID, partition := range map[string]group.ID{"a/2": 0, "b/1": 1} {
		c := newKeptDependentCluster(t, dependentID)
		c.putRow("a/1", "claim", futureUnixSeconds, "?"+dependentID)
		c.run(formatDependentWrite(dependentID), dependentID)
		c.raiseFloorAboveWrites()
		c.runPass(partition)
		c.deliverAll()
		require.True(t, c.hasRow("a/1", "claim"))
		require.True(t, c.hasRow(dependentID, "claim"), dependentID)

		c.putRow("a/1", "claim", oldUnixSeconds, "?"+dependentID)
		c.runPass(0)
		c.deliverAll()
		require.False(t, c.hasRow("a/1", "claim"))
		require.False(t, c.hasRow(dependentID, "claim"), dependentID)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

// raiseFloorAboveWrites makes every earlier write older than the floors.
func (c expiringCluster) raiseFloorAboveWrites() {
	c.unixNanos += int64(time.Minute)
	c.setRetention(time.Second, 0, 1)
}

func TestCheckedDependentOfAnOwnerWithAnotherKeyLastsAsLongAsThatOwner(t *testing.T) {
	for dependentID, partition := range map[string]group.ID{"a/2": 0, "b/1": 1} {
		c := newKeptDependentCluster(t, dependentID)
		c.putRow("a/3", "claim", startUnixSeconds, "?"+dependentID)
		c.run(formatDependentWrite(dependentID), dependentID)
		c.runPass(partition)
		c.deliverAll()
		require.True(t, c.hasRow("a/3", "claim"))
		require.True(t, c.hasRow(dependentID, "claim"), dependentID)

		c.putRow("a/3", "claim", oldUnixSeconds, "?"+dependentID)
		c.runPass(0)
		c.deliverAll()
		require.False(t, c.hasRow(dependentID, "claim"), dependentID)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

// The write is for the owner a/3, and overtakes the verdict about a/1.
func TestVerdictSparesACheckedDependentThatWasWrittenDuringItsRound(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "?b/1")
	c.putRow("a/3", "claim", startUnixSeconds, "?b/1")
	c.run(formatDependentWrite("b/1"), "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliver(0, 1)
	c.deliver(1, 0)
	c.submit(c.newCommand(formatDependentWrite("b/1"), "b/1"))
	c.deliverAll()
	require.False(t, c.hasRow("a/1", "claim"))
	require.True(t, c.hasRow("b/1", "claim"))
}

// The new owner a/3 outlasts the write, because it is dated ahead or its handler keeps it.
func TestWrittenDependentLastsAsLongAsAnyNewOwner(t *testing.T) {
	for dependentID, partition := range map[string]group.ID{"a/2": 0, "b/1": 1} {
		for _, ownerUnixSeconds := range []int64{futureUnixSeconds, startUnixSeconds} {
			c := newKeptDependentCluster(t, dependentID)
			c.putRow("a/3", "claim", ownerUnixSeconds, "?"+dependentID)
			if ownerUnixSeconds == startUnixSeconds {
				c.run(fmt.Sprintf("date:a/3:keep:%d", futureUnixSeconds), "a/3")
			}
			c.run(formatDependentWrite(dependentID), dependentID)
			c.raiseFloorAboveWrites()
			c.runPass(partition)
			c.deliverAll()
			require.True(t, c.hasRow("a/3", "claim"))
			require.True(t, c.hasRow(dependentID, "claim"), "%s with an owner at %d", dependentID, ownerUnixSeconds)

			c.run("delete:a/3:keep", "a/3")
			c.putRow("a/3", "claim", oldUnixSeconds, "?"+dependentID)
			c.runPass(0)
			c.deliverAll()
			require.False(t, c.hasRow(dependentID, "claim"), dependentID)
			c.requireNoMarks()
			c.requireReplayMatches()
		}
	}
}

func TestKeptDependentIsDeletedOnceItsHandlerOrItsOwnTimePermits(t *testing.T) {
	for dependentID, partition := range map[string]group.ID{"a/2": 0, "b/1": 1} {
		for _, script := range []string{"delete:%s:keep", "delete:%s:keep date:%[1]s:claim:" + strconv.FormatInt(startUnixSeconds, 10)} {
			c := newKeptDependentCluster(t, dependentID)
			c.run(fmt.Sprintf(script, dependentID), dependentID)
			c.raiseFloorAboveWrites()
			c.runPass(partition)
			c.deliverAll()
			require.False(t, c.hasRow(dependentID, "claim"), "%s after %s", dependentID, script)
			c.requireNoMarks()
			c.requireReplayMatches()
		}
	}
}

// newKeptProtocol4Cluster has kept the checked dependent b/1 under protocol 4, which stores no mark. Its key has the new owner a/3.
func newKeptProtocol4Cluster(t *testing.T) expiringCluster {
	c := expiringCluster{newTestClusterAtVersion(t, version.Fourth, 0, 1)}
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.keepDependent("b/1")
	c.putRow("a/3", "claim", futureUnixSeconds, "?b/1")
	return c
}

func TestWriteAfterTheUpgradeKeepsACheckedDependentOfProtocol4(t *testing.T) {
	for script, isKept := range map[string]bool{formatDependentWrite("b/1"): true, "delete:b/1:keep": false} {
		c := newKeptProtocol4Cluster(t)
		c.protocolVersion = version.Fifth
		c.run(script, "b/1")
		c.runPass(1)
		require.Equal(t, isKept, c.hasRow("b/1", "claim"), script)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

func TestDeferredDeletionSparesANewRowUnderItsKey(t *testing.T) {
	for _, hasEarlierRow := range []bool{false, true} {
		c := newMarkingCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, "a/2")
		if hasEarlierRow {
			c.run("put:a/2:claim:1", "a/2")
		}
		c.setRetention(rowRetention, 0)
		c.lockEntity("a/2")
		c.runPass(0)
		c.deliverAll()
		require.Equal(t, "-", c.run("get:a/1:claim put:a/2:claim:1", "a/1"))
		c.runPass(0)
		require.True(t, c.hasRow("a/2", "claim"))
		c.requireNoMarks()
	}
}

func TestCommandThatOvertakesAVerdictKeepsItsRow(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.run("put:b/1:claim:1", "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	for c.hasRow("a/1", "claim") {
		c.deliver(0, 1)
		c.deliver(1, 0)
	}
	require.Zero(t, c.submit(c.newCommand("put:b/1:claim:1", "b/1")).PendingAttempt)
	c.deliverAll()
	c.runPass(1)
	require.True(t, c.hasRow("b/1", "claim"))
	c.requireNoMarks()
	c.requireReplayMatches()
}

// newMarkedDependentCluster has marked b/1 for the owner a/1. The round has not returned.
func newMarkedDependentCluster(t *testing.T) expiringCluster {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.run("put:b/1:claim:1", "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliver(0, 1)
	return c
}

func (c expiringCluster) hasDependentAfterNextPasses() bool {
	for _, id := range []group.ID{0, 1} {
		c.deliverAll()
		c.runPass(id)
	}
	c.deliverAll()
	require.False(c.t, c.hasRow("a/1", "claim"))
	c.requireNoMarks()
	c.requireReplayMatches()
	return c.hasRow("b/1", "claim")
}

func TestDependentThatChangesWithItsOwnerDuringARoundExpires(t *testing.T) {
	c := newMarkedDependentCluster(t)
	c.submit(c.newCommand(fmt.Sprintf("date:a/1:claim:%d:b/1#changed put:b/1:claim:2", oldUnixSeconds), "a/1", "b/1"))
	require.False(t, c.hasDependentAfterNextPasses())
}

func TestOverlappingRoundsDeleteTheirDependentOnce(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.run("put:b/1:claim:1", "b/1")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.runPass(0)
	c.deliverAll()
	require.Equal(t, []uint64{1, 1}, []uint64{c.getExpiry(0).ExpiredRowCount, c.getExpiry(1).ExpiredRowCount})
	c.requireNoMarks()
}

func TestDependentWaitsForAVersionThatCanJudgeIt(t *testing.T) {
	dropRows := func(manifest *wire.Manifest) {
		expireOnlyNotes(manifest)
		manifest.EntityTypes[0].Tables = manifest.EntityTypes[0].Tables[1:]
		for _, handler := range manifest.Handlers {
			for _, entity := range handler.Entities {
				entity.Rows = nil
			}
		}
	}
	for _, change := range []func(*wire.Manifest){expireOnlyNotes, dropRows} {
		for _, action := range []string{"?b/1", "b/1"} {
			c := newMarkingCluster(t)
			c.putRow("a/1", "claim", oldUnixSeconds, action)
			c.run("put:b/1:claim:1", "b/1")
			c.deployArtifact(c.changeExpiringArtifact(change), 0)
			c.setRetention(rowRetention, 0, 1)
			c.runPass(0)
			c.deliverAll()
			c.applyStep(1)
			require.False(t, c.hasRow("a/1", "claim"))
			require.True(t, c.hasRow("b/1", "claim"))

			c.deployArtifact(coretest.NewExpiringArtifact(1))
			c.runPass(1)
			require.False(t, c.hasRow("b/1", "claim"))
			c.requireNoMarks()
		}
	}
}

func TestUpgradeKeepsTheUncheckedDependentsOfProtocol4(t *testing.T) {
	c := expiringCluster{newTestClusterAtVersion(t, version.Fourth, 0, 1)}
	c.deployArtifact(coretest.NewExpiringArtifact(1))
	c.putRow("a/1", "unchecked", oldUnixSeconds, "a/2")
	c.putRow("a/1", "checked", oldUnixSeconds, "?a/2")
	c.run("put:a/2:checked:1", "a/2")
	c.setRetention(rowRetention, 0)
	c.lockEntity("a/2")
	c.runPass(0)
	c.deliverAll()
	c.run("put:a/2:unchecked:new", "a/2")
	c.protocolVersion = version.Fifth
	c.runPass(0)
	require.True(t, c.hasRow("a/2", "unchecked"))
	require.False(t, c.hasRow("a/2", "checked"))
	c.requireNoMarks()
	c.requireReplayMatches()
}

func TestDependentStaysWhileItsEntityAwaitsAPayment(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.run("put:b/1:claim:1 emit:b/1:claim", "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliverAll()
	c.runPass(1)
	require.True(t, c.hasRow("b/1", "claim"))
	c.reportResult(1, c.listIntents(1, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.runPass(1)
	require.False(t, c.hasRow("b/1", "claim"))
}

func TestKeptDependentStaysWhileThePaymentThatEndsItIsUnfinished(t *testing.T) {
	// The row's own time is far ahead, as if its table had no time field.
	update := fmt.Sprintf("date:b/1:claim:%d", 2*startUnixSeconds)
	for script, delay := range map[string]time.Duration{"get:b/1:claim": 0, update: 2 * rowRetention} {
		c := newMarkingCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, "?b/1")
		c.run(update+" put:b/1:keep:1", "b/1")
		c.setRetention(rowRetention, 0, 1)
		c.runPass(0)
		c.deliverAll()
		c.advanceTime(delay)
		c.run(script+" delete:b/1:keep emit:b/1:appeal", "b/1")
		c.advanceTime(2 * rowRetention) // Then only the payment, or the write, keeps the row.
		c.runPass(1)
		c.deliverAll()
		require.True(t, c.hasRow("b/1", "claim"), script)
		c.reportResult(1, c.listIntents(1, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		c.runPass(1)
		c.deliverAll()
		require.Equal(t, script == update, c.hasRow("b/1", "claim"), script)
	}
}

func TestLockedRowsAreDeletedByALaterPass(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "locked", oldUnixSeconds, "")
	c.putRow("a/2", "claim", oldUnixSeconds, "a/1")
	c.run("put:a/1:claim:1", "a/1")
	c.setRetention(rowRetention, 0)
	c.lockEntity("a/1")
	c.runPass(0)
	require.True(t, c.hasRow("a/1", "locked") && c.hasRow("a/1", "claim"))
	require.False(t, c.hasRow("a/2", "claim"))

	c.deliverAll()
	c.reopen(0)
	c.runPass(0)
	require.False(t, c.hasRow("a/1", "locked") || c.hasRow("a/1", "claim"))
	require.Empty(t, readPairs(c.partitions[0].store, state.DependentPrefix, state.DependentPrefix+1))
}

func TestCheckedDependentStaysWhileItsHandlerKeepsIt(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "?b/1")
	c.run("put:b/1:claim:1 put:b/1:keep:1", "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliverAll()
	c.runPass(1)
	require.True(t, c.hasRow("b/1", "claim"))
	c.run("delete:b/1:keep", "b/1")
	c.runPass(1)
	require.False(t, c.hasRow("b/1", "claim"))
}

// A step often shares the entry of a request, whose lock then lasts just beyond the return of the round.
func TestRoundOutlastsTheLockOfARequestThatFollowsItsStep(t *testing.T) {
	c := newMarkingCluster(t)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.run("put:b/1:claim:1", "b/1")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.lockEntity("a/1")
	c.deliverAll()
	require.False(t, c.hasRow("a/1", "claim") || c.hasRow("b/1", "claim"))
	c.requireNoMarks()
}
