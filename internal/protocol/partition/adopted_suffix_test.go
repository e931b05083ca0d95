package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/session"
)

// forkLog deposes a leader that has uncommitted entries. It returns a
// function that rolls every replica back to that leader's log, and begins epoch 2.
func (g *testGroup) forkLog() (adoptSuffix func()) {
	c := g.cluster
	g.isStalled = true
	for range 4 {
		c.start(c.newCommand("put:a/1:a:adopted", "a/1"))
		c.RunFor(100 * time.Millisecond)
	}
	deposedLog := slices.Concat(g.log, g.uncommitted)
	g.elect(2, false)
	return func() {
		require.GreaterOrEqual(c.t, len(deposedLog), len(g.log), "the adopted suffix must cover every lost index")
		g.log = deposedLog
		g.restartInEpoch(2)
	}
}

func (g *testGroup) restartInEpoch(epochID uint64) {
	g.rollBack(len(g.log))
	g.beginEpoch(epochID)
	g.cluster.RunFor(3 * time.Second)
}

// listCursors returns those of the feed's end, of an export, and of each record after start, parsed from their text.
func (g *testGroup) listCursors(start *wire.FeedPosition) (cursors []*wire.FeedPosition) {
	addCursor := func(position feed.Position) {
		parsed, err := feed.ParseCursor(string(feed.AppendCursor(nil, 0, position)), 0)
		require.NoError(g.cluster.t, err)
		cursors = append(cursors, feed.EncodePosition(parsed))
	}
	addCursor(feed.DecodePosition(g.locateFeed(true).GetFeed().Position))
	g.getLeader().allowExports()
	page := g.getLeader().beginExport()
	for page.GetFeed().GetNextPage() != nil {
		page, _ = g.getLeader().readNextPage(page)
	}
	require.NotNil(g.cluster.t, page.GetFeed().GetPosition(), page.Message)
	addCursor(feed.DecodePosition(page.GetFeed().Position))
	blocks := g.getLeader().call(newFeedRead(start, 0)).GetFeed().Blocks
	for record, err := range feed.DecodeBlocks(blocks, start.LeafIndex) {
		require.NoError(g.cluster.t, err)
		addCursor(record.GetPosition())
	}
	return cursors
}

func TestCursorIsRefusedIfAColdStartAdoptsAnotherEntryAtItsIndex(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	start := g.enableFeed()
	adoptSuffix := g.forkLog()
	c.call(c.newCommand("put:a/1:a:lost", "a/1"))
	cursors := g.listCursors(start)
	require.Len(t, cursors, 3)
	adoptSuffix()
	for _, cursor := range cursors {
		require.Equal(t, wire.Code_CODE_CURSOR_LOST, g.getLeader().call(newFeedRead(cursor, 0)).Code, cursor)
	}
	require.Equal(t, "command() account:a/1/a=adopted", g.readFeed(start)[0])
	for _, cursor := range g.listCursors(start) {
		require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(newFeedRead(cursor, 0)).Code, cursor)
	}
}

func TestSessionIsLostIfAColdStartAdoptsAnotherEntryAtItsIndex(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	keptToken := c.call(c.newCommand("put:a/1:a:kept", "a/1")).SessionToken
	adoptSuffix := g.forkLog()
	lostToken := c.call(c.newCommand("put:a/1:a:lost", "a/1")).SessionToken
	adoptSuffix()
	for _, replica := range g.replicas {
		require.Equal(t, wire.Code_CODE_SESSION_LOST, replica.call(newSessionQuery(lostToken, "get:a/1:a", "a/1")).Code)
		c.requireResult("adopted", replica.call(newSessionQuery(keptToken, "get:a/1:a", "a/1")))
	}
}

func TestLosslessColdStartsKeepTheSessionsAndCursorsOfEveryTerm(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	start := g.enableFeed()
	var tokens [][]byte
	var cursors []*wire.FeedPosition
	for epochID := uint64(2); epochID <= 3; epochID++ {
		for _, node := range g.status.Voters {
			g.elect(node, true)
			for _, request := range []*wire.Request{newQuery("get:a/1:a", "a/1"), c.newCommand("add:a/1:a", "a/1")} {
				tokens = append(tokens, c.call(request).SessionToken)
				cursors = append(cursors, g.listCursors(start)...)
			}
		}
		g.restartInEpoch(epochID)
	}
	for _, token := range tokens {
		require.NotEmpty(t, token)
		c.requireResult("6", c.call(newSessionQuery(token, "get:a/1:a", "a/1")))
	}
	for _, cursor := range cursors {
		require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(newFeedRead(cursor, 0)).Code, cursor)
	}
}

func TestTokensOfEachTermOutliveAColdStartThatLosesNothing(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	var tokens [][]byte
	getNextTerm := func() uint32 {
		tokens = append(tokens, c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken)
		vector, err := session.Decode(tokens[len(tokens)-1])
		require.NoError(t, err)
		term, _ := session.UnpackIndex(vector[0].Index)
		return term
	}
	firstTerm := getNextTerm()
	require.NotZero(t, firstTerm)
	g.elect(2, true)
	require.Equal(t, firstTerm+1, getNextTerm())

	g.restartInEpoch(2)
	for _, token := range tokens {
		c.requireResult("2", c.call(newSessionQuery(token, "get:a/1:a", "a/1")))
	}
}
