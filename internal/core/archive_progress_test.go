package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestEntryWithoutItemsRequiresArchivingIfItSendsAMessage(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.protocolVersion = version.Fourth
	sender := c.partitions[0]
	c.run("send:b/1:receiver:add.b/1.a", "a/1") // The send is blocked, and is tried again later.
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	for _, expectsMessage := range []bool{true, false} {
		sentSequence, treeSize := sender.GetChannels().SummarizeChannel(1).SentSequence, sender.GetTree().GetSize()
		c.advanceTime(time.Minute)
		c.applyItems(0)
		summary := sender.Summarize()
		require.Equal(t, treeSize, summary.TreeSize)
		require.Equal(t, expectsMessage, sender.GetChannels().SummarizeChannel(1).SentSequence > sentSequence)
		require.Equal(t, expectsMessage, summary.Archive.RequiredIndex == summary.Position.Index)
	}
}
