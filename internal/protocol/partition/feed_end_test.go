package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func TestParticipantsFeedEndsAfterItsShareOfAnAcknowledgedCommand(t *testing.T) {
	for _, isOutcomeAppended := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, 3)
		participant := c.groups[1]
		start, leader := participant.enableFeed(), participant.getLeader()
		leader.allowExports()
		command := c.start(c.newCommand("add:a/1:a put:b/1:a:x add:c/1:a", "a/1", "b/1", "c/1"))
		c.blockMessagesTo(2)
		c.RunFor(100 * time.Millisecond)
		if c.blockMessagesTo(1); isOutcomeAppended {
			c.getDelays, participant.commitInterval = getDefaultDelays, time.Second
		}
		c.requireResult("1 1", command.waitForResponse())

		begin := &wire.BeginExportRequest{Tables: []*wire.ExportedTable{{EntityType: "account", Name: "rows"}}}
		export := leader.start(wrapFeedRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_BeginExport{BeginExport: begin}}))
		locate := &wire.FeedRequest_Locate{Locate: &wire.LocateFeedRequest{IsEnd: true}}
		end, read := leader.start(wrapFeedRequest(&wire.FeedRequest{Operation: locate})), leader.start(newFeedRead(start, 0))
		c.RunFor(50 * time.Millisecond)
		c.getDelays, participant.commitInterval = getDefaultDelays, time.Millisecond
		require.Equal(t, []string{"participant() account:b/1/a=x"}, describeRecords(t, start, read.waitForResponse()))
		require.Equal(t, start.LeafIndex+1, end.waitForResponse().GetFeed().GetPosition().GetLeafIndex())
		_, rows := leader.readNextPage(export.waitForResponse())
		require.Equal(t, []string{"account:b/1/a=x"}, rows)
	}
}

func TestEndCursorsSurviveTheLossOfEntriesWithoutLeaves(t *testing.T) {
	for commandCount := range 2 {
		c := newTestCluster(t, 1, 1, 3)
		g := c.groups[0]
		g.enableFeed()
		for range commandCount {
			c.call(c.newCommand("add:a/1:a", "a/1"))
		}
		leader, entryCount := g.getLeader(), len(g.log)
		leader.allowExports()
		leader.Propose(g.status.Term, wire.Marshal(&corepb.Entry{Version: c.protocolVersion}))
		c.RunFor(time.Second)
		page, _ := leader.readNextPage(leader.beginExport())
		end := g.locateFeed(true)
		g.rollBack(entryCount)
		g.beginEpoch(2)
		c.RunFor(3 * time.Second)
		require.Equal(t, []string{"epoch()"}, g.readFeed(page.GetFeed().Position))
		require.Equal(t, []string{"epoch()"}, g.readFeed(end.GetFeed().Position))
	}
}

func TestNewLeaderTakesNoHolderForFailed(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.getLeader().allowExports()
	first := g.getLeader().beginExport()
	g.elect(2, true)
	c.RunFor(10 * time.Millisecond)
	response, _ := g.getLeader().readNextPage(first)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code, response.Message)
}
