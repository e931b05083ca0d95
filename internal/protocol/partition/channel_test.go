package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// requireIdle requires that the replicas agree, and that no lock, message or request is left.
func (c *testCluster) requireIdle() {
	for _, g := range c.groups {
		leader := g.getLeader()
		status := leader.machine.GetStatus()
		require.Empty(c.t, status.HaltReason)
		require.Zero(c.t, status.LockCount+status.PendingAttemptCount)
		for peer := range group.ID(len(c.groups)) {
			channel := leader.machine.GetChannels().GetChannel(peer)
			require.Equal(c.t, channel.GetSent().GetSequence(), channel.GetAcknowledged().GetSequence())
		}
		for _, replica := range g.replicas {
			require.Equal(c.t, status.AuditRoot, replica.machine.GetTree().GetRoot())
			require.Zero(c.t, replica.requests.Flow.GetUnansweredCount())
			require.False(c.t, replica.outcomes.HasWaitingRequests())
			require.Zero(c.t, replica.requests.Flow.GetUnansweredBytes())
		}
	}
}

// injectRandomFault changes the leader of a partition, sometimes without telling the old one, or stalls it.
func (c *testCluster) injectRandomFault() {
	random := c.GetRandom()
	g := c.groups[random.IntN(len(c.groups))]
	if random.IntN(4) == 0 {
		g.isStalled = true
		return
	}
	next := group.NodeID(1 + random.IntN(len(g.replicas)))
	for index, replica := range g.replicas {
		replica.isIsolated = group.NodeID(index+1) != next && replica.leader != nil && random.IntN(2) == 0
	}
	g.elect(next, random.IntN(2) == 0)
}

// TestTransactionsUnderLeaderChanges also drops, delays, repeats and reorders
// messages. Each command writes its own row on three partitions, so its fate can be read.
func TestTransactionsUnderLeaderChanges(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed, 3, 3)
			random := c.GetRandom()
			c.getDelays = func(group.NodeID, group.ID) []time.Duration {
				delays := []time.Duration{time.Duration(random.IntN(2e6)), time.Duration(random.IntN(500e6))}
				return [][]time.Duration{nil, delays, delays[1:], delays[:1], delays[:1], delays[:1], delays[:1], delays[:1]}[random.IntN(8)]
			}
			var calls []*pendingCall
			var checks []*wire.Request
			for index := range 150 {
				entityIDs := []string{fmt.Sprint("a/", random.IntN(20)), fmt.Sprint("b/", random.IntN(20)), fmt.Sprint("c/", random.IntN(20))}
				random.Shuffle(3, func(i, j int) { entityIDs[i], entityIDs[j] = entityIDs[j], entityIDs[i] })
				formatScript := func(verb string) string {
					return fmt.Sprintf("%[1]s:%[3]s:%[2]d %[1]s:%[4]s:%[2]d %[1]s:%[5]s:%[2]d", verb, index, entityIDs[0], entityIDs[1], entityIDs[2])
				}
				calls = append(calls, c.start(c.newCommand(formatScript("add"), entityIDs[:1+random.IntN(3)]...)))
				checks = append(checks, newQuery(formatScript("get"), entityIDs...))
				c.RunFor(time.Duration(random.IntN(60e6)))
				if random.IntN(4) == 0 {
					c.injectRandomFault()
					c.RunFor(time.Duration(random.IntN(10e6)))
				}
			}
			c.getDelays = getDefaultDelays
			for _, g := range c.groups {
				for _, replica := range g.replicas {
					replica.isIsolated = false
				}
				if g.updateReplicas(); g.isStalled {
					g.elect(1, true)
				}
			}
			c.RunFor(3 * time.Second)
			c.requireIdle()
			requireMatchingRows(c, calls, checks)
		})
	}
}

// requireMatchingRows compares each command's answer with the rows that its query reads.
func requireMatchingRows(c *testCluster, calls []*pendingCall, queries []*wire.Request) {
	committedCount := 0
	for index, call := range calls {
		rows := string(c.call(queries[index]).Result)
		switch call.Code {
		case wire.Code_CODE_OK:
			committedCount++
			require.Equal(c.t, "1 1 1", rows)
		case wire.Code_CODE_OUTCOME_UNKNOWN:
			require.Contains(c.t, []string{"1 1 1", "- - -"}, rows)
		default:
			require.Equal(c.t, "- - -", rows, call.Message)
		}
	}
	require.Positive(c.t, committedCount)
}

func TestBusyPartitionDeletesAcknowledgedMessages(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	// Nothing travels from partition 1 to the home, so no message carries its acknowledgement.
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1", "b/1", "c/1")))
	for range 3000 {
		c.start(c.newCommand("add:a/2:a", "a/2"))
		c.RunFor(500 * time.Microsecond)
	}
	channels := c.groups[0].getLeader().machine.GetChannels()
	require.EqualValues(t, 1, channels.GetChannel(1).GetAcknowledged().GetSequence())
}

func TestRollbackOfEitherEndHaltsBothWithoutTraffic(t *testing.T) {
	for restoredID := range 2 {
		c := newTestCluster(t, 1, 3, 3)
		restored := c.groups[restoredID]
		entryCount := len(restored.log)
		c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
		restored.rollBack(entryCount)
		restored.beginEpoch(2)
		c.RunFor(time.Second)
		for _, entityID := range []string{"a/1", "b/1"} {
			require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(newQuery("get:"+entityID+":a", entityID)).Code)
			require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:"+entityID+":a", entityID)).Code)
		}
		c.requireResult("1", c.call(c.newCommand("add:c/1:a", "c/1")))
	}
}

func TestColdStartWithoutLossFinishesTransactions(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.blockMessagesTo(0)
	command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	c.start(command)
	c.RunFor(10 * time.Millisecond)
	c.getDelays = getDefaultDelays
	for _, g := range c.groups {
		g.rollBack(len(g.log))
		g.beginEpoch(2)
	}
	c.RunFor(2 * time.Second)
	c.requireIdle()
	c.requireResult("1 1", c.call(command))
}

func TestMismatchIsProposedAgainAfterApplyHasDismissedOne(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	decider := c.groups[1].getLeader()
	receiveBatch := func(batch *corepb.ChannelBatch) {
		decider.Receive(1, wire.Marshal(&corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: 1}))
		c.RunFor(time.Second)
	}
	c.groups[1].commitInterval = 10 * time.Millisecond
	c.start(c.newCommand("add:b/1:a", "a/1", "b/1"))
	c.RunFor(5 * time.Millisecond)
	// The proposed attempt moves the cursor past this hash before apply compares it.
	receiveBatch(&corepb.ChannelBatch{SenderEpoch: 1, Start: &corepb.ChannelCursor{Hash: []byte("other")}})
	require.False(t, decider.machine.GetChannels().IsHalted())
	receiveBatch(&corepb.ChannelBatch{SenderEpoch: 1, AcknowledgedSequence: 2})
	require.True(t, decider.machine.GetChannels().IsHalted())
}

func TestLeaderLogsNoMessageFromAClockFarAhead(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	for _, replica := range c.groups[1].replicas {
		replica.setClockReader(func() (int64, bool) { return c.GetUnixNanos() + int64(time.Second), true })
	}
	call := c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(450 * time.Millisecond)
	require.Equal(t, uint64(1), c.groups[0].getLeader().machine.GetStatus().LockCount)
	c.RunFor(time.Second)
	require.Equal(t, wire.Code_CODE_OK, call.Code)
}
