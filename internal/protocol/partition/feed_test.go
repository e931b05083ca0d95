package partition

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func wrapFeedRequest(message *wire.FeedRequest) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Feed{Feed: message}}
}

func newFeedRead(after *wire.FeedPosition, waitMillis uint32) *wire.Request {
	read := &wire.ReadFeedRequest{After: after, WaitMillis: waitMillis, MaxRecordCount: feed.DefaultRecordCount}
	return wrapFeedRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_Read{Read: read}})
}

func (g *testGroup) runFeedAction(action wire.EffectAction) *wire.Response {
	c := g.cluster
	c.lastSerial++
	operation := &wire.EffectOperation{OperationId: coretest.MakeID(c.GetUnixNanos(), c.lastSerial), Action: action}
	return g.getLeader().call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
}

func (g *testGroup) locateFeed(isEnd bool) *wire.Response {
	locate := &wire.FeedRequest_Locate{Locate: &wire.LocateFeedRequest{IsEnd: isEnd}}
	return g.getLeader().call(wrapFeedRequest(&wire.FeedRequest{Operation: locate}))
}

// enableFeed returns the start of the feed.
func (g *testGroup) enableFeed() *wire.FeedPosition {
	require.Equal(g.cluster.t, wire.Code_CODE_OK, g.runFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED).Code)
	return g.locateFeed(false).GetFeed().Position
}

func describeChange(change feed.Change) string {
	if change.IsDeleted {
		return fmt.Sprintf("%s/%s deleted", change.Entity, change.Key)
	}
	return fmt.Sprintf("%s/%s=%s", change.Entity, change.Key, change.Row)
}

func describeRecords(t *testing.T, after *wire.FeedPosition, response *wire.Response) (lines []string) {
	t.Helper()
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
	for record, err := range feed.DecodeBlocks(response.GetFeed().Blocks, after.LeafIndex) {
		require.NoError(t, err)
		line := fmt.Sprintf("%s(%s%s)", record.Kind, record.Result, record.RejectionCode)
		for _, change := range record.Changes {
			line += " " + describeChange(change)
		}
		lines = append(lines, line)
	}
	return lines
}

func (g *testGroup) readFeed(after *wire.FeedPosition) []string {
	return describeRecords(g.cluster.t, after, g.getLeader().call(newFeedRead(after, 0)))
}

func TestEachPartitionsFeedHasItsOwnShareOfATransaction(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	starts := []*wire.FeedPosition{c.groups[0].enableFeed(), c.groups[1].enableFeed(), c.groups[2].enableFeed()}
	command := c.newCommand("add:a/1:a put:b/1:a:x delete:c/1:a", "a/1", "b/1", "c/1")
	c.call(command)
	c.call(command)
	c.call(c.newCommand("put:a/2:a:y put:b/1:a:z", "a/2", "b/1", "a/3"))
	c.RunFor(time.Second)
	require.Equal(t, []string{"participant() account:a/1/a=1", "decision()", "command() account:a/2/a=y"}, c.groups[0].readFeed(starts[0]))
	require.Equal(t, []string{"participant() account:b/1/a=x", "participant() account:b/1/a=z"}, c.groups[1].readFeed(starts[1]))
	require.Equal(t, []string{"command(1) account:c/1/a deleted"}, c.groups[2].readFeed(starts[2]))
}

func TestFeedOmitsAnEntryUntilAMajorityHasComputedIt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	start := g.enableFeed()
	g.isStalled = true
	c.start(c.newCommand("put:a/1:a:truncated", "a/1"))
	require.True(t, g.getLeader().call(newFeedRead(start, 100)).GetFeed().IsCaughtUp)
	g.elect(2, false)
	c.RunFor(time.Second)

	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	c.start(c.newCommand("put:a/1:a:unconfirmed", "a/1"))
	c.RunFor(100 * time.Millisecond)
	read := g.getLeader().start(newFeedRead(start, 0))
	c.RunFor(300 * time.Millisecond)
	require.Nil(t, read.Response)
	c.getReplicaDelays = getDefaultDelays
	require.Equal(t, []string{"command() account:a/1/a=unconfirmed"}, describeRecords(t, start, read.waitForResponse()))
}

func TestDeposedLeaderReportsNeitherAnEndNorALostCursor(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	start, deposed := g.enableFeed(), g.getLeader()
	deposed.isIsolated = true
	g.elect(2, true)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	for _, position := range []*wire.FeedPosition{start, g.locateFeed(true).GetFeed().Position} {
		require.Equal(t, wire.Code_CODE_NOT_LEADER, deposed.call(newFeedRead(position, 0)).Code)
	}
}

func TestCursorFromALostSuffixIsRefusedAfterTheNewHistoryHasPassedIt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	kept, entryCount := g.enableFeed(), len(g.log)
	c.call(c.newCommand("put:a/1:a:lost", "a/1"))
	lost := g.locateFeed(true).GetFeed().Position
	g.rollBack(entryCount)
	g.beginEpoch(2)
	c.RunFor(3 * time.Second)
	c.call(c.newCommand("put:a/1:a:new", "a/1"))
	require.Equal(t, wire.Code_CODE_CURSOR_LOST, g.getLeader().call(newFeedRead(lost, 0)).Code)
	require.Equal(t, []string{"epoch()", "command() account:a/1/a=new"}, g.readFeed(kept))
}

func TestDisablingTheFeedInvalidatesItsCursors(t *testing.T) {
	g := newTestCluster(t, 1, 1, 3).groups[0]
	require.Equal(t, wire.Code_CODE_NOT_FOUND, g.locateFeed(false).Code)
	start := g.enableFeed()
	require.Equal(t, start.LeafIndex, g.enableFeed().LeafIndex)
	g.runFeedAction(wire.EffectAction_EFFECT_ACTION_DISABLE_FEED)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, g.getLeader().call(newFeedRead(start, 0)).Code)
	require.Empty(t, g.readFeed(g.enableFeed()))
	require.Equal(t, wire.Code_CODE_CURSOR_LOST, g.getLeader().call(newFeedRead(start, 0)).Code)
}

func TestCorruptChangeBlockRebuildsTheReplica(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	start, leader := g.enableFeed(), g.getLeader()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader.flipStoredBit("Lc", 8)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, leader.call(newFeedRead(start, 0)).Code)
	require.Contains(t, leader.rebuildReason, "checksums")
	g.elect(2, true)
	require.Equal(t, []string{"command(1) account:a/1/a=1"}, g.readFeed(start))
}

type testSnapshot struct {
	store     *kvtest.Store
	openCount *int
}

func (s testSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.store.Scan(start, end, visit)
	return nil
}

func (s testSnapshot) Close() { *s.openCount-- }

// allowExports gives each page one row, and returns the count of open snapshots.
func (r *testReplica) allowExports() *int {
	openCount := new(int)
	r.feedReader.FeedPageBytes = 1
	r.feedReader.Exports = &changefeed.ExportSource{Loop: r.loop, NewSnapshot: func() (changefeed.Snapshot, uint64, error) {
		*openCount++
		return testSnapshot{append(r.earlierStores, r.store)[0].Clone(), openCount}, uint64(r.appliedIndex), nil
	}}
	r.feedReader.Exports.CompareState = func(onPosition func(), done func(uint64, error)) {
		onPosition()
		done(0, nil)
	}
	return openCount
}

func (r *testReplica) beginExport() *wire.Response {
	begin := &wire.BeginExportRequest{Tables: []*wire.ExportedTable{{EntityType: "account", Name: "rows"}}}
	return r.call(wrapFeedRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_BeginExport{BeginExport: begin}}))
}

func (r *testReplica) readNextPage(previous *wire.Response) (response *wire.Response, rows []string) {
	read := &wire.FeedRequest_ReadExport{ReadExport: previous.GetFeed().NextPage}
	response = r.call(wrapFeedRequest(&wire.FeedRequest{Operation: read}))
	for row, err := range feed.DecodeRows(response.GetFeed().GetRows()) {
		require.NoError(r.group.cluster.t, err)
		rows = append(rows, describeChange(row))
	}
	return response, rows
}

func TestExportHasTheCommittedRowsOfOnePositionAndOutlivesLeadership(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	holder := g.getLeader()
	openCount := holder.allowExports()
	g.enableFeed()
	c.call(c.newCommand("put:a/1:a:1 put:a/1:b:1 put:a/1:c:1", "a/1"))
	g.isStalled = true
	c.start(c.newCommand("put:a/1:a:2 delete:a/1:c", "a/1"))
	c.RunFor(view.BusyTickInterval)
	first := holder.beginExport()
	g.status.CurrentNodes = []group.NodeID{2, 3}
	g.elect(2, true)

	var allRows []string
	page := first
	for page.GetFeed().NextPage != nil {
		_, rows := holder.readNextPage(page)
		next, repeatedRows := holder.readNextPage(page)
		require.Equal(t, rows, repeatedRows)
		page, allRows = next, append(allRows, rows...)
	}
	require.Equal(t, []string{"account:a/1/a=1", "account:a/1/b=1", "account:a/1/c=1"}, allRows)
	require.Equal(t, []string{"command() account:a/1/a=2 account:a/1/c deleted"}, g.readFeed(page.GetFeed().Position))
	for _, replica := range []*testReplica{holder, g.getLeader()} {
		response, _ := replica.readNextPage(first)
		require.Equal(t, wire.Code_CODE_CURSOR_LOST, response.Code)
	}
	c.RunFor(changefeed.ExportIdleTimeout + time.Second)
	require.Zero(t, *openCount)
}

func TestOnlyUnfinishedExportsCountTowardTheLimit(t *testing.T) {
	leader := newTestCluster(t, 1, 1, 3).groups[0].getLeader()
	openCount := leader.allowExports()
	for range 2 * changefeed.MaxExportCount {
		leader.readNextPage(leader.beginExport())
	}
	for range changefeed.MaxExportCount {
		require.Equal(t, wire.Code_CODE_OK, leader.beginExport().Code)
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, leader.beginExport().Code)
	require.Equal(t, changefeed.MaxExportCount, *openCount)
}

func TestExportReturnsNoCorruptRow(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	leader.allowExports()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader.flipStoredBit(rowKey, 0)
	response, _ := leader.readNextPage(leader.beginExport())
	require.Equal(t, wire.Code_CODE_NOT_LEADER, response.Code)
	require.Contains(t, leader.rebuildReason, "checksums")
}

func TestExportWaitsForAComparison(t *testing.T) {
	for _, comparisonErr := range []error{nil, view.ErrStopped} {
		c := newTestCluster(t, 1, 1, 3)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		leader := c.groups[0].getLeader()
		leader.allowExports()
		var finishComparison func(uint64, error)
		leader.feedReader.Exports.CompareState = func(onPosition func(), done func(uint64, error)) {
			leader.loop.Post(onPosition)
			finishComparison = done
		}
		page, rows := leader.readNextPage(leader.beginExport())
		require.Empty(t, rows)
		finishComparison(0, comparisonErr)
		page, rows = leader.readNextPage(page)
		require.Equal(t, comparisonErr == nil, len(rows) == 1)
		require.Equal(t, comparisonErr != nil, page.Code == wire.Code_CODE_UNAVAILABLE)
	}
}

func TestExportReportsAFailedComparisonAndRepeatsIt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader := c.groups[0].getLeader()
	openCount, comparisonErr := leader.allowExports(), errors.New("no majority")
	leader.feedReader.Exports.CompareState = func(onPosition func(), done func(uint64, error)) {
		onPosition()
		done(0, comparisonErr)
	}
	var first *wire.Response
	for range changefeed.MaxExportCount + 1 {
		first = leader.beginExport()
		response, _ := leader.readNextPage(first)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
		require.Contains(t, response.Message, "no majority")
	}
	c.RunFor(view.BusyTickInterval)
	require.Zero(t, *openCount)

	comparisonErr = nil
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader.readNextPage(first)
	_, rows := leader.readNextPage(first)
	require.Equal(t, []string{"account:a/1/a=2"}, rows)
}
