package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// addNotes adds the table "notes", whose rows expire only as dependents.
func addNotes(manifest *wire.Manifest) {
	manifest.EntityTypes[0].Tables = append(manifest.EntityTypes[0].Tables, &wire.Table{Name: "notes"})
	manifest.Expiries = append(manifest.Expiries, &wire.TableExpiry{EntityType: "account", Table: "notes", Handler: "expire"})
}

// newNotesCluster has the partitions "a", "b" and "c", and the table of addNotes.
func newNotesCluster(t *testing.T, protocolVersion uint32) expiringCluster {
	c := expiringCluster{newTestClusterAtVersion(t, protocolVersion, 0, 1, 2)}
	c.deployArtifact(c.changeExpiringArtifact(addNotes))
	c.checksInvariants = true
	return c
}

// putOwner stores an expired row "claim" of ownerID, and a note for each of dependentIDs. "?" before an ID asks for a check.
func (c expiringCluster) putOwner(ownerID string, dependentIDs ...string) {
	c.putRow(ownerID, "claim", oldUnixSeconds, strings.Join(dependentIDs, "/notes,")+"/notes")
	for _, dependentID := range dependentIDs {
		c.putNote(strings.TrimPrefix(dependentID, "?"))
	}
}

func (c expiringCluster) putNote(entityID string) { c.run("put:"+entityID+"/notes:claim:1", entityID) }

func (c expiringCluster) hasNote(entityID string) bool {
	store := c.partitions[c.placement.GetPartition("account:"+entityID)].store
	return store.Get([]byte("raccount:"+entityID+"\x00notes\x00claim")) != nil
}

// hasOwnerAfterPass runs a pass on partition 0, and requires that the dependents exist exactly if their owner a/1 does.
func (c expiringCluster) hasOwnerAfterPass(dependentIDs ...string) bool {
	c.runPass(0)
	return c.hasOwnerAfterDelivery("a/1", dependentIDs...)
}

func (c expiringCluster) hasOwnerAfterDelivery(ownerID string, dependentIDs ...string) bool {
	c.deliverAll()
	c.requireIdle()
	hasOwner := c.hasRow(ownerID, "claim")
	for _, dependentID := range dependentIDs {
		require.Equal(c.t, hasOwner, c.hasNote(dependentID), "the note of %s", dependentID)
	}
	return hasOwner
}

func (c expiringCluster) finishIntents(entityID string) {
	id := c.placement.GetPartition("account:" + entityID)
	for _, intent := range c.listIntents(id, true) {
		c.reportResult(id, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
}

func TestAnyKeptDependentKeepsItsOwnerAndTheOthers(t *testing.T) {
	var dependentIDs []string
	for index := range limits.MaxDependentRowCount {
		dependentIDs = append(dependentIDs, fmt.Sprintf("%c/%d", 'a'+index%3, index+2))
	}
	for _, keptID := range dependentIDs[:3] {
		c := newNotesCluster(t, version.Sixth)
		c.putOwner("a/1", strings.Split("?"+strings.Join(dependentIDs, " ?"), " ")...)
		c.putOwner("a/other", "b/other", "c/other")
		c.run(fmt.Sprintf("date:%s:keep:%d", keptID, futureUnixSeconds), keptID)
		c.setRetention(rowRetention, 0)
		require.True(t, c.hasOwnerAfterPass(dependentIDs...), keptID)
		require.False(t, c.hasOwnerAfterDelivery("a/other", "b/other", "c/other"), "it shares only the attempt")
		require.EqualValues(t, 1, c.getExpiry(0).KeptRowCount)

		c.run("delete:"+keptID+":keep", keptID)
		require.False(t, c.hasOwnerAfterPass(dependentIDs...), keptID)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

// The command is submitted after each number of deliveries. It only updates a dependent whose owner exists.
func TestWriteOfADependentIsOrderedAgainstItsOwnersDeletion(t *testing.T) {
	var outputs []string
	for deliveryCount := range 4 {
		c := newNotesCluster(t, version.Sixth)
		c.putOwner("a/1", "b/1")
		c.setRetention(rowRetention, 0)
		c.runPass(0)
		for index := range group.ID(deliveryCount) {
			c.deliver(index%2, 1-index%2)
		}
		result := c.submit(c.newCommand("get:b/1/notes:claim put:b/1/notes:claim:2", "b/1"))
		c.deliverAll()
		require.False(t, c.hasRow("a/1", "claim"))
		outputs = append(outputs, fmt.Sprintf("%t %s %t", result.Conflict, result.Record.GetResult(), c.hasNote("b/1")))
		c.requireReplayMatches()
	}
	// It precedes the deletion and is deleted, meets the lock, or follows the deletion and stays.
	require.Equal(t, []string{"false 1 false", "true  false", "true  false", "false - true"}, outputs)
}

func TestAbsentDependentIsLockedToo(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1/notes")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.deliver(0, 1)
	require.True(t, c.submit(c.newCommand("put:b/1/notes:claim:1", "b/1")).Conflict)
	require.False(t, c.hasOwnerAfterDelivery("a/1", "b/1"))
	require.Zero(t, c.getExpiry(1).ExpiredRowCount)
}

// The owners of one payee fill a step. A dependent is locked for one round trip, and the payee never.
func TestStepTakesOneAttemptForEachRouteAndLocksNoOwner(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	for index := range expiry.MaxOfferedRowCount {
		dependentID := fmt.Sprintf("%c/%d", 'b'+index%2, index)
		c.run(fmt.Sprintf("date:a/payee:%d:%d:%s/notes put:%[3]s/notes:%[1]d:1", index, oldUnixSeconds, dependentID), "a/payee", dependentID)
	}
	c.setRetention(rowRetention, 0)
	countMessages := func() (messageCount uint64) {
		for _, sender := range c.partitions {
			for receiver := range group.ID(len(c.partitions)) {
				messageCount += sender.channels.GetChannel(receiver).GetSent().GetSequence()
			}
		}
		return messageCount
	}
	earlierCount := countMessages()
	c.applyStep(0)
	for _, peer := range []group.ID{1, 2} {
		c.deliver(0, peer)
		require.EqualValues(t, expiry.MaxOfferedRowCount/2, c.partitions[peer].GetStatus().LockCount)
		require.Zero(t, c.partitions[0].GetStatus().LockCount)
		require.NotNil(t, c.submit(c.newCommand("add:a/payee:total", "a/payee")).Record)
	}
	c.deliverAll()
	c.requireIdle()
	require.EqualValues(t, 2*3, countMessages()-earlierCount)
	require.EqualValues(t, expiry.MaxOfferedRowCount, c.getExpiry(0).ExpiredRowCount)
}

func TestLeafOfADependentNamesThatOfItsOwner(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	c.putOwner("a/1", "b/1")
	c.putOwner("a/2", "b/1")
	c.setRetention(rowRetention, 0)
	require.False(t, c.hasOwnerAfterPass("b/1"))
	require.EqualValues(t, 1, c.getExpiry(1).ExpiredRowCount, "both owners name the same row")
	leaf := c.readLeafAt(1, c.partitions[1].GetTree().GetSize()-1)
	require.Equal(t, audit.KindExpiry, leaf.Kind)
	require.Equal(t, []uint64{0, c.partitions[0].GetTree().GetSize() - 1}, []uint64{uint64(leaf.Decision.Partition), leaf.Decision.LeafIndex})
}

func TestDependentIsInACutExactlyIfItsOwnerIs(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.putRow("b/1", "claim", futureUnixSeconds, "")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.deliver(0, 1)
	undecided := c.takeCut()
	c.deliver(1, 0)
	decided := c.takeCut()
	require.True(t, decided.readPage(1, 10).Conflict, "partition 1 has not logged the outcome")
	c.deliverAll()
	require.Equal(t, "a/1:claim b/1:claim", undecided.listRows(0, 10)+" "+undecided.listRows(1, 10))
	require.Empty(t, decided.listRows(0, 10)+decided.listRows(1, 10))
}

func TestOwnersBeyondTheFuelOfAnAttemptRestart(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	for _, name := range []string{"1", "2", "3"} {
		c.putOwner("a/"+name, "?b/"+name)
	}
	c.putRow("b/1/notes", "claim", oldUnixSeconds, "loop")
	c.putRow("b/2/notes", "claim", oldUnixSeconds, "loop")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.deliver(0, 1)
	c.deliver(1, 0)
	require.True(t, c.hasRow("a/3", "claim"))
	require.False(t, c.hasOwnerAfterDelivery("a/3", "b/3"))
	require.EqualValues(t, 2, c.getExpiry(0).FailedRowCount)
}

func TestPaymentKeepsADependentWhoseOwnTimeIsAboveItsFloor(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	c.putRow("a/1", "claim", oldUnixSeconds, "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.run(fmt.Sprintf("date:b/1:claim:%d emit:b/1:appeal", startUnixSeconds), "b/1")
	require.True(t, c.hasOwnerAfterPass())
	c.finishIntents("b/1")
	require.False(t, c.hasOwnerAfterPass() || c.hasRow("b/1", "claim"))
}

// A lock of either age delays the deletion, but does not leave it to the next pass.
func TestAttemptOutlastsTheLocksOfRequests(t *testing.T) {
	for _, waitNanos := range []int64{0, 2 * MaxIDAgeNanos} {
		for _, lockedID := range []string{"a/1", "b/1"} {
			c := newNotesCluster(t, version.Sixth)
			c.putOwner("a/1", "b/1")
			c.setRetention(rowRetention, 0)
			c.runPass(0)
			item := makeCommandItem(c.newCommand("echo:x", lockedID, "c/1"))
			item.WaitNanos = waitNanos
			require.NotZero(t, c.applyItems(c.placement.GetPartition("account:"+lockedID), item)[0].PendingAttempt)
			c.deliver(0, 1)
			c.deliver(1, 0)
			require.True(t, c.hasRow("a/1", "claim"))
			require.Equal(t, waitNanos > 0, c.partitions[0].holds.IsExpiryContended(c.unixNanos), "only an older attempt waits")
			require.False(t, c.hasOwnerAfterDelivery("a/1", "b/1"), lockedID)
			c.requireReplayMatches()
		}
	}
}

func TestOwnersThatShareADependentEntityExpireInOnePass(t *testing.T) {
	const ownerCount = 4 * expiry.MaxOfferedRowCount
	c := newNotesCluster(t, version.Sixth)
	var script strings.Builder
	for index := range ownerCount {
		fmt.Fprintf(&script, "date:a/1:%d:%d:b/payee/notes put:b/payee/notes:%[1]d:1 ", index, oldUnixSeconds)
	}
	c.run(script.String(), "a/1", "b/payee")
	c.setRetention(rowRetention, 0)
	c.runPass(0)
	c.deliverAll()
	c.requireIdle()
	require.Equal(t, []uint64{ownerCount, ownerCount}, []uint64{c.getExpiry(0).ExpiredRowCount, c.getExpiry(1).ExpiredRowCount})
}

func TestStalledLockOrOverduePartitionLeavesTheOwnerToTheNextPass(t *testing.T) {
	for name, obstruct := range map[string]func(c expiringCluster){
		"stalled lock": func(c expiringCluster) {
			c.submit(c.newCommand("echo:x", "c/1", "b/2"))
			c.advanceTime(time.Duration(holds.MaxAwaitedLockAgeNanos))
			c.deliver(0, 1)
			c.applyBatch(2, c.buildBatch(1, 2))
			c.deliver(2, 0)
		},
		"overdue partition": func(c expiringCluster) {
			c.applyEntry(1, group.Entry{Data: wire.Marshal(&corepb.Entry{
				Version: c.protocolVersion, UnixNanos: c.unixNanos, DedupRetentionNanos: int64(retention), OverduePeers: []uint32{2},
				Items: []*corepb.Item{{Operation: &corepb.Item_ChannelBatch{ChannelBatch: c.buildBatch(0, 1)}}},
			})})
			c.deliver(1, 0)
		},
	} {
		c := newNotesCluster(t, version.Sixth)
		c.putOwner("a/1", "b/1", "c/1")
		c.setRetention(rowRetention, 0)
		c.runPass(0)
		obstruct(c)
		require.Zero(t, c.partitions[0].GetStatus().PendingAttemptCount, name)
		require.EqualValues(t, 1, c.getExpiry(0).KeptRowCount, name)
		require.True(t, c.hasOwnerAfterDelivery("a/1", "b/1", "c/1"), name)
		require.False(t, c.hasOwnerAfterPass("b/1", "c/1"), name)
	}
}

func TestDeletionIsAtomicAcrossRestartsAndColdStarts(t *testing.T) {
	hops := [][2]group.ID{{0, 1}, {1, 2}, {2, 0}, {0, 1}}
	for hopCount := range len(hops) + 1 {
		for _, isColdStart := range []bool{false, true} {
			c := newNotesCluster(t, version.Sixth)
			c.putOwner("a/1", "b/1", "c/1")
			c.setRetention(rowRetention, 0)
			c.runPass(0)
			for _, hop := range hops[:hopCount] {
				c.deliver(hop[0], hop[1])
			}
			isDecided := !c.hasRow("a/1", "claim")
			for id := range group.ID(len(c.partitions)) {
				if c.reopen(id); isColdStart {
					c.backUp(id)(2)
				}
			}
			for range 3 { // The channels are compared first.
				for sender := range group.ID(3) {
					c.deliver(sender, (sender+1)%3)
					c.deliver(sender, (sender+2)%3)
				}
			}
			// A cold start begins a payment hold, during which no deletion is decided.
			require.Equal(t, isColdStart && !isDecided, c.hasOwnerAfterDelivery("a/1", "b/1", "c/1"), "after %d hops", hopCount)
		}
	}
}

func TestOwnerWaitsForAVersionThatCanJudgeItsDependent(t *testing.T) {
	for name, change := range map[string]func(*wire.Manifest){
		"no table":   func(*wire.Manifest) {},
		"no handler": func(manifest *wire.Manifest) { addNotes(manifest); manifest.Expiries = manifest.Expiries[:1] },
	} {
		for _, dependentID := range []string{"?b/1", "b/1"} {
			c := newNotesCluster(t, version.Sixth)
			c.putOwner("a/1", dependentID)
			c.deployArtifact(c.changeExpiringArtifact(change), 0)
			c.setRetention(rowRetention, 0)
			require.True(t, c.hasOwnerAfterPass("b/1"), name)
			c.deployArtifact(c.changeExpiringArtifact(addNotes))
			require.False(t, c.hasOwnerAfterPass("b/1"), name)
		}
	}
}

func TestFailedCheckOfADependentCountsOnTheOwnersPartition(t *testing.T) {
	for _, dependentID := range []string{"a/2", "b/1"} {
		for _, action := range []string{"fail", "write", "loop", "c/1/notes"} {
			c := newNotesCluster(t, version.Sixth)
			c.putOwner("a/1", "?"+dependentID)
			c.putRow(dependentID+"/notes", "claim", oldUnixSeconds, action)
			c.setRetention(rowRetention, 0)
			require.True(t, c.hasOwnerAfterPass(dependentID), action)
			require.EqualValues(t, 1, c.getExpiry(0).FailedRowCount, action)
		}
	}
}

// The paying run does not access the owner, which is below the floor already.
func TestPaymentKeepsTheDependentsThatItsRunHasAccessed(t *testing.T) {
	var manyNotes strings.Builder
	for index := range 100 {
		fmt.Fprintf(&manyNotes, "put:ID/notes:%d:1 ", index)
	}
	for _, script := range []string{
		"get:ID/notes:claim emit:ID:appeal", "emit:ID:appeal put:ID/notes:claim:2", "scan:ID/notes:a:z:10 emit:ID:appeal",
		manyNotes.String() + "get:ID/notes:claim emit:ID:appeal",
	} {
		for _, entityIDs := range [][]string{{"a/2"}, {"b/1"}, {"b/1", "c/1"}} {
			c, dependentID := newNotesCluster(t, version.Sixth), entityIDs[0]
			c.putOwner("a/1", dependentID)
			c.setRetention(rowRetention, 0, 1)
			c.setRetention(rowRetention/2, 2)
			c.run(strings.ReplaceAll(script, "ID", dependentID), entityIDs...)
			require.True(t, c.hasOwnerAfterPass(dependentID), script)
			c.finishIntents(dependentID)
			require.False(t, c.hasOwnerAfterPass(dependentID), script)
			c.requireNoMarks()
			c.requireReplayMatches()
		}
	}
}

func TestLaterPaymentKeepsItsDependentUntilItsLastStatus(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	c.deployArtifact(c.changeExpiringArtifact(func(manifest *wire.Manifest) { addNotes(manifest); addSettlement(manifest) }))
	c.putOwner("a/1", "a/2")
	c.setRetention(rowRetention, 0)
	c.run("get:a/2/notes:claim emit:a/2:appeal", "a/2")
	tracked := trackingCluster{c.testCluster, c.listIntents(0, true)[0]}
	c.reportResult(0, tracked.intent, outcomeAccepted)
	c.advanceTime(10 * rowRetention)
	require.True(t, c.hasOwnerAfterPass("a/2"))
	tracked.reportLookup(outcomeReturned)
	c.advanceTime(10 * rowRetention)
	require.True(t, c.hasOwnerAfterPass("a/2"))
	tracked.reportLookup(0)
	require.False(t, c.hasOwnerAfterPass("a/2"))
	c.requireNoMarks()
}

func TestPaymentKeepsTheDependentsOfOwnersThatWereAboveItsFloor(t *testing.T) {
	c := newNotesCluster(t, version.Sixth)
	c.putRow("a/1", "claim", startUnixSeconds, "b/1/notes")
	c.putNote("b/1")
	c.setRetention(rowRetention, 0, 1)
	c.run("emit:b/1:payout", "b/1")
	c.advanceTime(2 * rowRetention)
	require.True(t, c.hasOwnerAfterPass("b/1"))
	c.finishIntents("b/1")
	require.False(t, c.hasOwnerAfterPass("b/1"))
}

// Each day's run writes a dependent on the payee, whose payment is unfinished during the next pass.
func TestDependentsOfAPayeeThatAlwaysAwaitsAPaymentExpire(t *testing.T) {
	const dayCount = 10
	c := newNotesCluster(t, version.Sixth)
	c.setRetention(rowRetention, 0, 1)
	for day := range dayCount {
		c.finishIntents("b/payee")
		c.run(fmt.Sprintf("date:a/1:%d:%d:b/payee/notes put:b/payee/notes:%[1]d:1 emit:b/payee:%[1]d", day, c.unixNanos/int64(time.Second)), "a/1", "b/payee")
		c.advanceTime(rowRetention + time.Second)
		c.runPass(0)
		c.deliverAll()
		require.EqualValues(t, day, c.getExpiry(1).ExpiredRowCount)
	}
}

// The intent does not list its dependent, because of its protocol or its version.
func TestEarlierIntentKeepsEveryDependentOfItsEntity(t *testing.T) {
	const script = "get:b/1/notes:claim emit:b/1:appeal"
	withoutHandler := func(manifest *wire.Manifest) { addNotes(manifest); manifest.Expiries = manifest.Expiries[:1] }
	for name, pay := range map[string]func(c expiringCluster){
		"before the upgrade": func(c expiringCluster) {
			c.setRetention(rowRetention, 0, 1)
			c.run(script, "b/1")
		},
		"decided before the upgrade": func(c expiringCluster) {
			c.setRetention(rowRetention, 0, 1)
			c.submit(c.newCommand(script, "b/1", "c/1"))
			c.protocolVersion = version.Sixth
			c.applyItems(1)
			c.protocolVersion = version.Fifth
			c.advanceTime(time.Hour)
			c.setRetention(rowRetention, 2)
			c.deliverAll()
		},
		"decided before the deployment": func(c expiringCluster) {
			c.protocolVersion = version.Sixth
			c.deployArtifact(c.changeExpiringArtifact(withoutHandler))
			c.setRetention(rowRetention, 0, 1)
			c.setRetention(rowRetention/2, 2)
			c.submit(c.newCommand(script, "b/1", "c/1"))
			c.deliver(1, 2)
			c.deployArtifact(c.changeExpiringArtifact(addNotes))
			c.advanceTime(time.Hour)
			c.deliverAll()
		},
		"before the deployment": func(c expiringCluster) {
			c.protocolVersion = version.Sixth
			c.deployArtifact(c.changeExpiringArtifact(withoutHandler))
			c.setRetention(rowRetention, 0, 1)
			c.run(script, "b/1")
			c.deployArtifact(c.changeExpiringArtifact(addNotes))
		},
	} {
		c := newNotesCluster(t, version.Fifth)
		c.putOwner("a/1", "b/1")
		c.run("echo:x", "b/1")
		pay(c)
		require.Len(t, c.listIntents(1, true), 1, name)
		c.protocolVersion = version.Sixth
		require.True(t, c.hasOwnerAfterPass("b/1"), name)
		c.finishIntents("b/1")
		require.False(t, c.hasOwnerAfterPass("b/1"), name)
	}
}

// The upgrade follows each hop of a round of protocol 5. A command then writes the dependent, unless its owner is gone.
func TestUpgradeFinishesOrCancelsARound(t *testing.T) {
	for hopCount := range group.ID(4) {
		c := newNotesCluster(t, version.Fifth)
		c.putOwner("a/1", "b/1")
		c.setRetention(rowRetention, 0)
		c.runPass(0)
		for index := range hopCount {
			c.deliver(index%2, 1-index%2)
		}
		c.protocolVersion = version.Sixth
		if c.hasRow("a/1", "claim") {
			c.submit(c.newCommand("put:b/1/notes:claim:2", "b/1"))
		}
		require.Equal(t, hopCount < 2, c.hasOwnerAfterDelivery("a/1", "b/1"))
		require.False(t, c.hasOwnerAfterPass("b/1"))
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

func TestPartitionsThatAdoptTheUpgradeOneByOneKeepOwnersWhole(t *testing.T) {
	for _, versions := range [][2]uint32{{version.Fifth, version.Sixth}, {version.Sixth, version.Fifth}} {
		c := newNotesCluster(t, version.Fifth)
		c.putOwner("a/1", "b/1")
		c.setRetention(rowRetention, 0)
		c.protocolVersion = versions[0]
		c.runPass(0)
		c.protocolVersion = versions[1]
		c.deliver(0, 1)
		c.protocolVersion = versions[0]
		c.deliver(1, 0)
		require.True(t, c.hasRow("a/1", "claim"), versions)
		c.protocolVersion = version.Sixth
		c.deliverAll()
		require.False(t, c.hasOwnerAfterPass("b/1"), versions)
		c.requireNoMarks()
	}
}

func TestDueMarksOfProtocol5AreFinishedAfterTheUpgrade(t *testing.T) {
	for script, isKept := range map[string]bool{formatDependentWrite("b/1"): true, "delete:b/1:keep": false} {
		c := newKeptDependentCluster(t, "b/1")
		c.protocolVersion = version.Sixth
		c.runPass(1)
		require.True(t, c.hasRow("b/1", "claim"))
		c.run(script, "b/1")
		c.runPass(1)
		require.Equal(t, isKept, c.hasRow("b/1", "claim"), script)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

// Protocol 4 has deferred b/1, and a command has then written it for the owner a/3.
func TestRecordOfProtocol4DeletesNoRow(t *testing.T) {
	for _, action := range []string{"b/1", "?b/1"} {
		for _, isInFlight := range []bool{false, true} {
			c := expiringCluster{newTestClusterAtVersion(t, version.Fourth, 0, 1)}
			c.deployArtifact(coretest.NewExpiringArtifact(1))
			c.putRow("a/1", "claim", oldUnixSeconds, action)
			c.putRow("a/3", "claim", futureUnixSeconds, action)
			c.setRetention(rowRetention, 0, 1)
			c.runPass(0)
			if !isInFlight {
				c.submit(c.newCommand("echo:x", "b/1", "a/2"))
				c.deliverAll()
			}
			c.submit(c.newCommand(formatDependentWrite("b/1"), "b/1"))
			c.protocolVersion, c.checksInvariants = version.Sixth, true
			c.deliverAll()
			c.runPass(1)
			require.True(t, c.hasRow("b/1", "claim"), action)
			require.EqualValues(t, 1, c.getExpiry(1).KeptRowCount, action)

			c.putRow("a/3", "claim", oldUnixSeconds, action)
			c.runPass(0)
			c.deliverAll()
			require.False(t, c.hasRow("a/3", "claim") || c.hasRow("b/1", "claim"), action)
			c.requireNoMarks()
			c.requireReplayMatches()
		}
	}
}
