package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// testCut is the cut of the last entries of an indexedCluster.
type testCut struct {
	indexedCluster
	positions        []*wire.CutPosition
	treeSizes        []uint64
	referenceVersion uint64
}

func (c indexedCluster) takeCut() *testCut {
	cut := &testCut{indexedCluster: c}
	for id := range group.ID(2) {
		position := c.decodeAnswer(NewCutReader(c.partitions[id].Machine).RetainPosition(state.NanosPerSecond)).Position
		cut.positions, cut.treeSizes = append(cut.positions, position), append(cut.treeSizes, position.TreeSize)
		cut.referenceVersion = max(cut.referenceVersion, position.ReferenceVersion)
	}
	return cut
}

func (c indexedCluster) decodeAnswer(result state.Result) *wire.CutAnswer {
	require.NotNil(c.t, result.Record, "result %+v", result)
	require.Nil(c.t, result.MissingIndexScan)
	answer := &wire.CutAnswer{}
	require.NoError(c.t, answer.UnmarshalVT(result.Record.Result))
	return answer
}

func (c *testCut) read(id group.ID, read *wire.CutRead) state.Result {
	read.Position, read.TreeSizes, read.ReferenceVersion = c.positions[id], c.treeSizes, c.referenceVersion
	result, isLocal := c.partitions[id].RunQuery(&wire.Query{IndexInputs: &wire.IndexInputs{CutRead: read}}, nil, c.unixNanos, audit.Hash{})
	require.True(c.t, isLocal)
	return result
}

func (c *testCut) readPage(id group.ID, limit int) state.Result {
	return c.read(id, &wire.CutRead{Scan: c.runQuery(coretest.NewQuery(fmt.Sprint("index:by_time:::", limit), "a/home")).MissingIndexScan.Scan})
}

// listRows returns the entity and the key of each entry of one partition's page.
func (c *testCut) listRows(id group.ID, limit int) string {
	var rows []string
	page := c.decodeAnswer(c.readPage(id, limit)).Page
	for _, entry := range page.Entries {
		rows = append(rows, strings.Join(strings.Split(string(entry.Position), "\x00")[1:], ":"))
	}
	if page.HasMore {
		rows = append(rows, "more")
	}
	return strings.Join(rows, " ")
}

// runScript supplies what each run misses, as the node of a query does.
func (c *testCut) runScript(script string, entityIDs ...string) string {
	query := coretest.NewQuery(script, entityIDs...)
	run := &wire.CutRun{Module: query.Module, Handler: query.Handler, Payload: query.Payload, Home: query.Home}
	for {
		result := c.read(group.ID(run.Location.GetPartition()), &wire.CutRead{Run: run})
		switch missing := result.MissingIndexScan; {
		case missing == nil:
			return c.formatResult(result)
		case missing.IsCutLost:
			return "the cut is lost"
		case missing.Location != nil:
			run.Location = missing.Location
		default:
			fetched := c.read(group.ID(missing.Reads[0].Partition), &wire.CutRead{Reads: missing.Reads})
			if fetched.Conflict {
				return "waits for " + fetched.LockedEntity
			}
			answer := c.decodeAnswer(fetched)
			run.Reads, run.ExpiryFloors = append(run.Reads, answer.Reads...), answer.ExpiryFloors
		}
	}
}

func TestPageAtACutOmitsLaterWrites(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.run("date:a/1:moved:1: date:a/1:kept:2: date:a/1:deleted:3: date:a/1:last:4:", "a/1")
	cut := c.takeCut()
	c.run("date:a/1:moved:9: delete:a/1:deleted date:a/1:added:0:", "a/1")
	c.run("date:a/1:moved:8: delete:a/1:last date:b/1:added:1:", "a/1", "b/1")
	require.Equal(t, "a/1:moved a/1:kept a/1:deleted a/1:last", cut.listRows(0, 10))
	require.Equal(t, "a/1:moved a/1:kept a/1:deleted more", cut.listRows(0, 3))
	require.Equal(t, "a/1:moved more", cut.listRows(0, 1))
	require.Empty(t, cut.listRows(1, 10))
	require.Equal(t, "a/1:added a/1:kept a/1:moved", c.takeCut().listRows(0, 10))
	c.requireReplayMatches()
}

func TestTransactionIsInACutExactlyIfItsDecisionIs(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.submit(c.newCommand("date:a/1:half:1: date:b/1:half:1:", "a/1", "b/1"))
	undecided := c.takeCut()
	c.deliver(0, 1)
	decided := c.takeCut()
	require.Equal(t, "b/1:half", decided.listRows(1, 10))
	require.Equal(t, state.Result{Conflict: true, LockedEntity: "account:"}, decided.readPage(0, 10), "the home has not logged the outcome")

	c.deliverAll()
	c.run("date:a/1:later:2:", "a/1")
	c.lockEntity("a/1")
	require.Equal(t, "a/1:half", decided.listRows(0, 10), "a lock after the cut delays nothing")
	require.Empty(t, undecided.listRows(0, 10)+undecided.listRows(1, 10))
}

func TestRunAtACutReadsLocalAndRemoteRowsOfThatCut(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.run("put:a/1:k:1 put:a/1:m:1 put:b/1:k:1 put:b/1:m:1", "a/1", "b/1")
	script := "get:a/1:k get:a/1:l scan:a/1:::10 get:b/1:k get:b/1:l scan:b/1:::10 scan:b/1:::1"
	expected := c.run(script, "a/1", "b/1")
	require.Contains(t, expected, "k=1 m=1")
	cut := c.takeCut()
	c.run("put:a/1:k:2 put:a/1:l:2 delete:a/1:m delete:b/1:k put:b/1:l:2 put:b/1:m:2", "a/1", "b/1")
	c.lockEntity("a/1")
	require.Equal(t, expected, cut.runScript(script, "a/1"))
	require.Equal(t, expected, cut.runScript(script, "a/1", "b/1"), "the run moves to the last declared entity")
}

func TestRunAtACutHasTheExpiryFloorsOfItsReads(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.setRetention(rowRetention, 1)
	cut, floorUnixNanos := c.takeCut(), c.getExpiry(1).FloorUnixNanos
	require.Equal(t, floorUnixNanos, c.decodeAnswer(cut.readPage(1, 1)).ExpiryFloors[0].UnixNanos)
	require.Contains(t, cut.runScript("get:b/1:k echo:$floor", "a/1"), fmt.Sprint(floorUnixNanos/state.NanosPerSecond))
}

func TestRunAtACutReadsItsReferenceVersionThroughLaterChanges(t *testing.T) {
	c := indexedCluster{expiringCluster{newTestCluster(t, 0, 1).addReferenceTables()}}
	beforeFirstChange := c.takeCut()
	readFees := func(cut *testCut) string { return cut.runScript("get:@fees:k scan:@fees:::10", "a/1", "b/1") }
	const ownerWait = "waits for " + state.ReferenceOwnerEntity

	c.submit(c.newPublishCommand("put:@fees:k:1 put:@fees:m:1"))
	c.deliver(0, 1)
	c.deliver(1, 0)
	activeOnOwner := c.takeCut()
	require.Equal(t, ownerWait, readFees(activeOnOwner), "partition 1 has only staged the version of the cut")
	c.deliverAll()
	c.submit(c.newPublishCommand("put:@fees:k:2 put:@fees:l:2 delete:@fees:m"))
	c.deliver(0, 1)
	require.Equal(t, "1 k=1 m=1", readFees(activeOnOwner), "a later version is staged")
	c.deliverAll()
	second := c.takeCut()
	c.publishScript("put:@fees:k:3")
	require.Equal(t, "1 k=1 m=1", readFees(activeOnOwner))
	require.Equal(t, "2 k=2 l=2", readFees(second))
	require.Equal(t, "-", beforeFirstChange.runScript("get:@fees:k", "a/1", "b/1"))
	c.requireReplayMatches()
}

func TestCutIsLostWithItsHistory(t *testing.T) {
	for name, loseHistory := range map[string]func(indexedCluster){
		"expiry":  func(c indexedCluster) { NewCutReader(c.partitions[0].Machine).DropExpiredRows(state.NanosPerSecond) },
		"restart": func(c indexedCluster) { c.reopen(0) },
		"size": func(c indexedCluster) {
			for range 2 + state.MaxRowHistoryBytes>>17 {
				c.run(fmt.Sprint("fill:a/1:large:", 1<<17), "a/1")
			}
		},
	} {
		c := newIndexedCluster(t, "by_time=time1")
		cut := c.takeCut()
		NewCutReader(c.partitions[0].Machine).DropExpiredRows(state.NanosPerSecond - 1)
		require.Empty(t, cut.listRows(0, 1), name)
		loseHistory(c)
		require.True(t, cut.readPage(0, 1).MissingIndexScan.GetIsCutLost(), name)
	}
}
