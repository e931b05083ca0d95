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
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// indexedCluster has two partitions. After each entry, it compares every index with its table.
type indexedCluster struct{ expiringCluster }

func newIndexedCluster(t *testing.T, indexes ...string) indexedCluster {
	c := indexedCluster{expiringCluster{newTestCluster(t, 0, 1)}}
	c.checksInvariants = true
	c.deployIndexes(indexes...)
	return c
}

func (c indexedCluster) deployIndexes(indexes ...string) {
	c.deployArtifact(coretest.NewIndexedArtifact(indexes...))
}

// applyIndexStep reports whether one was due on partition 0.
func (c indexedCluster) applyIndexStep() bool {
	step := c.partitions[0].indexes.FindDueStep(c.unixNanos)
	if step != nil {
		c.applyItems(0, step)
	}
	return step != nil
}

func (c indexedCluster) finishIndexSteps() {
	for stepCount := 0; c.applyIndexStep(); stepCount++ {
		require.Less(c.t, stepCount, 1000)
	}
}

func (c indexedCluster) runQuery(query *wire.Query) state.Result {
	result, isLocal := c.partitions[0].RunQuery(query, nil, c.unixNanos, audit.Hash{})
	require.True(c.t, isLocal)
	return result
}

// scanIndex returns the rows of partition 0 as the active version lists them, or the refusal.
func (c indexedCluster) scanIndex(name string) string {
	query := coretest.NewQuery("index:"+name+":::1000", "a/1")
	missing := c.runQuery(query).MissingIndexScan
	answer := c.runQuery(&wire.Query{IndexScan: missing.Scan})
	if answer.Code != wire.Code_CODE_OK {
		require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, answer.Code)
		return answer.Message
	}
	page := &wire.IndexPage{}
	require.NoError(c.t, page.UnmarshalVT(answer.Record.Result))
	query.IndexInputs = &wire.IndexInputs{Scans: []*wire.IndexScan{missing.Scan}, Pages: []*wire.IndexPage{page}}
	return c.formatResult(c.runQuery(query))
}

func (c indexedCluster) countEntries() int {
	return len(c.readIndexPairs(state.IndexEntryPrefix))
}

// readIndexPairs omits the key of the cursors, which outlives every index.
func (c indexedCluster) readIndexPairs(startPrefix byte) map[string]string {
	pairs := readPairs(c.partitions[0].store, startPrefix, state.IndexEntryPrefix+1)
	delete(pairs, string(rune(state.IndexEntryPrefix)))
	return pairs
}

// putRows gives each of entityCount entities 50 rows with the action "x".
func (c indexedCluster) putRows(entityCount int) {
	for entity := range entityCount {
		var script strings.Builder
		for key := range 50 {
			fmt.Fprintf(&script, "date:a/%02d:%02d:%d:x ", entity, key, key)
		}
		c.run(script.String(), fmt.Sprintf("a/%02d", entity))
	}
}

func TestIndexFollowsPutsDeletesAndRejections(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1", "by_tag=tags")
	c.run("date:a/1:late:7: date:a/2:early:-3: date:a/1:middle:0:", "a/1", "a/2")
	require.Equal(t, "a/2:early a/1:middle a/1:late", c.scanIndex("by_time"))
	c.run("date:a/2:early:9: delete:a/1:middle delete:a/1:absent", "a/1", "a/2")
	require.Equal(t, "a/1:late a/2:early", c.scanIndex("by_time"))
	c.run("date:a/1:rejected:1: delete:a/1:late fail:a/1", "a/1")
	require.Equal(t, "a/1:late a/2:early", c.scanIndex("by_time"))

	c.run("tag:a/1:one:z,b,z tag:a/1:two:c", "a/1")
	require.Equal(t, "a/1:one a/1:two a/1:one", c.scanIndex("by_tag"))
	c.run("tag:a/1:one:z,d", "a/1")
	require.Equal(t, "a/1:two a/1:one a/1:one", c.scanIndex("by_tag"))
	c.requireReplayMatches()
}

func TestIndexChangesWithTheOutcomeOfATransaction(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.submit(c.newCommand("date:a/1:aborted:1: date:b/1:aborted:1: fail:a/1", "a/1", "b/1"))
	c.submit(c.newCommand("date:a/2:committed:1: date:b/1:committed:1:", "a/2", "b/1"))
	require.Empty(t, c.scanIndex("by_time"))
	table := c.partitions[0].GetHolds()
	lastIndex := c.partitions[0].entry.Index
	require.True(t, table.ListCommandHolds("other:", lastIndex).HaveEnded(table))
	require.True(t, table.ListCommandHolds("account:", lastIndex-2).HaveEnded(table), "a session that precedes both locks waits for neither")
	undecided := table.ListCommandHolds("account:", lastIndex-1)
	require.False(t, undecided.HaveEnded(table))

	c.deliverAll()
	c.lockEntity("a/3")
	require.True(t, undecided.HaveEnded(table), "a later attempt does not prolong the wait")
	require.Equal(t, "a/2:committed", c.scanIndex("by_time"))
}

func TestExpiredRowsAndTheirDependentsLeaveTheIndex(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.putRow("a/1", "old", oldUnixSeconds, "")
	c.putRow("a/1", "new", startUnixSeconds, "")
	c.putRow("b/1", "owned", oldUnixSeconds, "a/2")
	c.putRow("a/2", "owned", startUnixSeconds, "")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.runPass(1)
	c.deliverAll()
	require.Equal(t, "a/1:new", c.scanIndex("by_time"))
}

func TestIndexIsBuiltInStepsUnderWritesAndRestarts(t *testing.T) {
	c := newIndexedCluster(t)
	c.putRows(40)
	c.deployIndexes("by_time=time1")
	restore, stepCount := c.backUp(0), 0
	for ; strings.Contains(c.scanIndex("by_time"), "still being built"); stepCount++ {
		// One entity is before the cursor, and the other after it.
		c.run(fmt.Sprintf("date:a/00:%02d:-1: delete:a/00:4%d date:a/39:%02[1]d:-2: delete:a/39:4%[2]d", stepCount, stepCount), "a/00", "a/39")
		c.reopen(0)
		require.True(t, c.applyIndexStep())
	}
	require.Equal(t, 3, stepCount)
	require.Equal(t, 40*50-2*stepCount, c.countEntries())
	require.True(t, strings.HasPrefix(c.scanIndex("by_time"), "a/39:00 a/39:01 a/39:02 a/00:00 a/00:01 a/00:02 a/01:00 "))
	c.requireReplayMatches()

	restore(2)
	require.ErrorIs(t, c.partitions[0].indexes.CheckReadable(c.partitions[0].modules.GetActiveVersion("script").FindIndex("by_time"), nil, nil), index.ErrBuilding)
	c.finishIndexSteps()
	require.Equal(t, 40*50, c.countEntries())
}

func TestVersionWithoutTheIndexMaintainsItUntilItIsDropped(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.putRows(20)
	c.deployIndexes()
	c.run("date:a/00:rolled_back:-1:", "a/00")
	c.advanceTime(time.Duration(index.RetirementNanos) - time.Second)
	require.False(t, c.applyIndexStep())
	c.deployIndexes("by_time=time1")
	require.True(t, strings.HasPrefix(c.scanIndex("by_time"), "a/00:rolled_back "))

	c.deployIndexes()
	c.advanceTime(time.Duration(index.RetirementNanos))
	require.True(t, c.applyIndexStep())
	require.NotZero(t, c.countEntries())
	c.run("delete:a/19:49 date:a/00:during_drop:-2:", "a/00", "a/19")
	c.deployIndexes("by_time=time1")
	require.Contains(t, c.scanIndex("by_time"), "still being built")
	c.finishIndexSteps()
	require.True(t, strings.HasPrefix(c.scanIndex("by_time"), "a/00:during_drop a/00:rolled_back "))

	c.deployIndexes()
	c.advanceTime(time.Duration(index.RetirementNanos))
	c.finishIndexSteps()
	require.Empty(t, c.readIndexPairs(state.IndexStatePrefix))
	require.Nil(t, c.partitions[0].Machine.store.BeforeRowWrite, "a partition without indexes has no hook")
	c.requireReplayMatches()
}

func TestChangedKeyIsAnotherIndexAndOldAttemptsMaintainBoth(t *testing.T) {
	c := newIndexedCluster(t, "order=time1")
	c.run("date:a/1:one:1:z date:a/1:two:2:y", "a/1")
	c.submit(c.newCommand("date:a/2:three:3:x", "a/2", "b/1"))
	c.deployIndexes("order=action")
	c.deliverAll()
	require.Equal(t, "a/2:three a/1:two a/1:one", c.scanIndex("order"))
	c.deployIndexes("order=time1")
	require.Equal(t, "a/1:one a/1:two a/2:three", c.scanIndex("order"))
}

func TestRetiredIndexesAreBounded(t *testing.T) {
	c := newIndexedCluster(t)
	for number := range 2 * limits.MaxIndexCount {
		c.deployIndexes(fmt.Sprintf("index%d=time1", number))
	}
	c.finishIndexSteps()
	require.Len(t, c.partitions[0].GetStatus().Indexes, limits.MaxIndexCount+1)
}

func TestOversizedKeysAreRefusedOrBlockScans(t *testing.T) {
	longTag, manyTags := strings.Repeat("x", limits.MaxKeyBytes), strings.Repeat("x,", limits.MaxIndexKeyCount)+"x"
	c := newIndexedCluster(t)
	c.run("tag:a/1:long:"+longTag, "a/1")
	c.submit(c.newCommand("tag:a/2:many:"+manyTags, "a/2", "b/1"))
	c.deployIndexes("by_tag=tags")
	c.deliverAll()
	require.Contains(t, c.scanIndex("by_tag"), "the range may contain a row that has a key of more than 512 bytes")
	require.EqualValues(t, 2, c.partitions[0].indexes.ListStatuses()[0].OversizedRowCount)

	for tags, message := range map[string]string{longTag: "a key has more than 512 bytes", manyTags: "more than 1000 elements of a list have a key"} {
		require.Equal(t, "index by_tag: "+message, c.execute(c.newCommand("tag:a/1:new:"+tags, "a/1")).Record.Rejection.GetMessage())
	}
	c.run("tag:a/1:long:"+longTag[1:]+" delete:a/2:many", "a/1", "a/2")
	require.Equal(t, "a/1:long", c.scanIndex("by_tag"))
}

func TestIndexOfAnEarlyActivationBeginsWithProtocolFour(t *testing.T) {
	c := indexedCluster{expiringCluster{newTestClusterAtVersion(t, version.Third, 0, 1)}}
	c.checksInvariants = true
	c.deployIndexes("by_time=time1")
	c.run("date:a/1:early:1:", "a/1")
	require.Empty(t, readPairs(c.partitions[0].store, state.IndexStatePrefix, state.IndexEntryPrefix+1))
	scan := &corepb.Item{Operation: &corepb.Item_Query{Query: &wire.Query{Home: "account:a/1", IndexScan: &wire.IndexScan{}}}}
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.applyItems(0, scan)[0].Code, "an earlier release ignores index_scan")

	c.protocolVersion = version.Fourth
	c.applyItems(0)
	require.Equal(t, "a/1:early", c.scanIndex("by_time"))
}

func TestLoggedScanReturnsThePageOfAnUnloggedOne(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.putRows(1)
	query := &wire.Query{IndexScan: c.runQuery(coretest.NewQuery("index:by_time:::20", "a/1")).MissingIndexScan.Scan}
	for maxBytes, expectedCount := range map[uint32]int{1 << 20: 20, 1: 1} {
		query.IndexScan.MaxBytes = maxBytes
		logged, page := c.applyItems(0, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})[0].Record.Result, &wire.IndexPage{}
		require.Equal(t, c.runQuery(query).Record.Result, logged)
		require.NoError(t, page.UnmarshalVT(logged))
		require.Len(t, page.Entries, expectedCount)
		require.True(t, page.HasMore)
	}
}

func TestOnlyAQueryScansAndOnlyEightTimes(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	require.Equal(t, "only a query can scan index by_time", c.execute(c.newCommand("index:by_time:::1", "a/1")).Record.Rejection.GetMessage())

	query := coretest.NewQuery(strings.Repeat("index:by_time:::1 ", limits.MaxIndexScanCount+1), "a/1")
	query.IndexInputs = &wire.IndexInputs{}
	for inputs := query.IndexInputs; len(inputs.Scans) < limits.MaxIndexScanCount; {
		missing := c.runQuery(query).MissingIndexScan
		require.EqualValues(t, len(inputs.Scans), missing.ScanNumber)
		inputs.Scans, inputs.Pages = append(inputs.Scans, missing.Scan), append(inputs.Pages, &wire.IndexPage{})
	}
	require.Equal(t, "the query makes more than 8 index scans", c.runQuery(query).Record.Rejection.GetMessage())
}

func TestQueryAcrossPartitionsRepeatsItsTimeAndSeedForAScan(t *testing.T) {
	c := newIndexedCluster(t, "by_time=time1")
	c.run("put:b/1:other:1", "b/1")
	query := coretest.NewQuery("index:by_time:$time$seed::1 get:b/1:other", "a/1", "b/2")
	runAttempts := func() state.Result {
		c.advanceTime(time.Second)
		result := c.applyItems(group.ID(0), &corepb.Item{Operation: &corepb.Item_Query{Query: query}})[0]
		c.deliverAll()
		return c.getFinalResult(query.Home, result)
	}
	missing := runAttempts().MissingIndexScan
	page := &wire.IndexPage{Entries: []*wire.IndexEntry{{Position: []byte("key\x00b/9\x00row")}}}
	query.IndexInputs = &wire.IndexInputs{UnixNanos: missing.UnixNanos, Seed: missing.Seed, Scans: []*wire.IndexScan{missing.Scan}, Pages: []*wire.IndexPage{page}}
	require.Equal(t, "b/9:row 1", c.formatResult(runAttempts()))
	c.requireReplayMatches()
}
