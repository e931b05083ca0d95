package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestFullSendQueueRefusesOnlyCommandsThatAddToIt(t *testing.T) {
	// The timer is queued on partition 0: the only partition, the home, or the decider.
	for _, partitions := range [][]group.ID{{0, 0}, {0, 1}} {
		for _, entityIDs := range [][]string{{"a/1", "b/1"}, {"b/1", "a/1"}} {
			c := newSendingCluster(t, partitions...)
			queue := sendqueue.ChangeSendQueue(c.partitions[0].metadata)
			queue.QueuedBytes += sendqueue.MaxQueuedSendBytesForClients
			command := c.newCommand("add:b/1:b timer:a/1:key:100:add.a/1.fired", entityIDs...)
			require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(command).Code)
			require.Equal(t, "1 1", c.run("add:a/1:a add:b/1:b", entityIDs...))

			queue.QueuedBytes -= sendqueue.MaxQueuedSendBytesForClients
			require.Equal(t, "2", c.formatResult(c.execute(command)))
			require.Positive(t, queue.QueuedBytes)
			c.runSendsFor(time.Second)
			require.Equal(t, "1", c.run("get:a/1:fired", "a/1"))
			require.Zero(t, queue.QueuedBytes)
		}
	}
}

func TestSentCommandsHaveAHigherQueueLimit(t *testing.T) {
	machine := newSendingCluster(t, 0).partitions[0]
	sent := &wire.Command{Id: make([]byte, state.CommandIDBytes)}
	sent.Id[6] = state.SentIDVersion << 4
	sendqueue.ChangeSendQueue(machine.metadata).QueuedBytes = sendqueue.MaxQueuedSendBytes - 1
	require.False(t, machine.sends.IsSendQueueFull(sent, sent.Module))
	sendqueue.ChangeSendQueue(machine.metadata).QueuedBytes++
	require.True(t, machine.sends.IsSendQueueFull(sent, sent.Module))
}

func TestDiscardDropsOnlyEarlierBlockedSendsToItsTarget(t *testing.T) {
	c := newSendingCluster(t, 0)
	discard := func(target string) wire.Code {
		return c.applyItems(0, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: &wire.EffectOperation{
			OperationId: c.makeID(), Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: target,
		}}})[0].Code
	}
	getCounts := func() [2]uint64 {
		c.runSendsFor(time.Minute)
		queue := c.partitions[0].GetStatus().Sends
		return [2]uint64{queue.BlockedCount, queue.DiscardedCount}
	}
	require.Equal(t, wire.Code_CODE_OK, discard("receiver/run1"))
	c.run("send:a/2:receiver:add.a/2.discarded", "a/1")
	require.Equal(t, wire.Code_CODE_OK, discard("receiver/run2"))
	require.Equal(t, [2]uint64{1, 0}, getCounts())

	require.Equal(t, wire.Code_CODE_OK, discard("receiver/run1"))
	c.advanceTime(time.Millisecond)
	c.run("send:a/2:receiver:add.a/2.kept", "a/1")
	c.reopen(0)
	require.Equal(t, [2]uint64{1, 1}, getCounts())
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	require.Equal(t, [2]uint64{0, 1}, getCounts())
	require.Equal(t, "- 1", c.run("get:a/2:discarded get:a/2:kept", "a/2"))
	c.requireNoSends()
}

func TestFullShareOfAHomeLimitsThePartitionsThatForwardToIt(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	queue := sendqueue.ChangeSendQueue(c.partitions[0].metadata)
	queue.QueuedBytes += sendqueue.MaxQueuedSendBytesForClients
	const script = "send:a/1:script:add.a/1.a"
	c.run(script, "b/1")
	c.reopen(1)
	refused := c.newCommand(script, "b/1")
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(refused).Code)
	require.Equal(t, "1", c.run("add:b/1:a", "b/1"))
	c.run("send:c/1:script:add.c/1.a", "c/1")

	sent := &wire.Command{Id: state.MakeSentID(audit.Hash{}, c.unixNanos)}
	require.Empty(t, c.partitions[1].sends.AppendFullHomes(nil, sent, "script"))
	queue.QueuedBytes += sendqueue.MaxQueuedSendBytes - sendqueue.MaxQueuedSendBytesForClients
	c.runSendsFor(0)
	require.Equal(t, []uint32{0}, c.partitions[1].sends.AppendFullHomes(nil, sent, "script"))
	require.Empty(t, c.partitions[1].sends.AppendFullHomes(nil, sent, "other"))

	queue.QueuedBytes -= sendqueue.MaxQueuedSendBytes
	c.runSendsFor(0)
	c.formatResult(c.execute(refused))
	require.Equal(t, "2", c.run("get:a/1:a", "a/1"))
	require.Empty(t, append(c.partitions[0].metadata.ReportedBacklogs, c.partitions[1].metadata.PeerBacklogs...))
}

func TestFullShareOfAHomeLimitsOnlyTheSendsToIt(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	sendqueue.ChangeSendQueue(c.partitions[0].metadata).QueuedBytes += sendqueue.MaxQueuedSendBytesForClients
	c.run("send:a/1:script:add.a/1.a", "b/1")
	// Partition 1 knows of the full home. It is the only partition, the home, or the decider.
	for _, entityIDs := range [][]string{{"b/1"}, {"b/1", "c/1"}, {"c/1", "b/1"}} {
		c.run("send:c/1:script:add.c/1.a send:b/2:script:add.b/2.a timer:b/1:key:0:add.b/1.a", entityIDs...)
		require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(c.newCommand("send:a/1:script:add.a/1.a", entityIDs...)).Code)
	}
	c.runSendsFor(time.Second)
	require.Equal(t, "1 3 3", c.run("get:a/1:a get:c/1:a get:b/2:a", "a/1"))
}
