package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func TestQueryReturnsNoLostOrRevertedRow(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		c := newTestCluster(t, 1, 1, 5)
		g := c.groups[0]
		leader, follower := g.getLeader(), g.replicas[1]
		c.call(c.newCommand("add:a/1:a", "a/1"))
		oldValue := bytes.Clone(leader.store.Get([]byte(rowKey)))
		token := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
		c.RunFor(view.BusyTickInterval)
		// The two replicas agree with each other.
		for _, replica := range []*testReplica{leader, follower} {
			if replica.store.Delete([]byte(rowKey)); isReverted {
				replica.store.Set([]byte(rowKey), oldValue)
			}
		}
		c.requireResult("2", g.replicas[2].call(newSessionQuery(token, "get:a/1:a", "a/1")))
		leader.mayRebuild, follower.mayRebuild = true, true
		require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
		require.Equal(t, wire.Code_CODE_NOT_LEADER, leader.call(newQuery("get:a/1:a", "a/1")).Code)
		require.Contains(t, follower.rebuildReason, "diverged from nodes [n3 n4 n5]")
		require.Contains(t, leader.rebuildReason, "diverged from nodes [n3 n4 n5]")
		g.elect(3, true)
		c.requireResult("2", c.call(newQuery("get:a/1:a", "a/1")))
	}
}

func TestReceiptLookupDeniesNoRecordThatItsReplicaHasLost(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader, command := c.groups[0].getLeader(), c.newCommand("add:a/1:a", "a/1")
	c.call(command)
	c.RunFor(view.BusyTickInterval)
	lookup := &wire.Request{Operation: &wire.Request_FindReceipt{
		FindReceipt: &wire.ReceiptRequest{CommandId: command.GetCommand().Id, Home: command.GetCommand().Home},
	}}
	require.NotNil(t, leader.call(lookup).Receipt)
	leader.store.DeleteRange([]byte("d"), []byte("e"))
	leader.mayRebuild = true
	require.Equal(t, wire.Code_CODE_NOT_LEADER, leader.call(lookup).Code)
}

func TestQueryIsRefusedWhileNoMajorityAgrees(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	c.isLinkCut = func(from, to group.NodeID) bool { return from == 3 || to == 3 }
	require.Equal(t, wire.Code_CODE_NOT_LEADER, g.replicas[2].call(newSessionQuery(nil, "get:a/1:a", "a/1")).Code)
	c.requireResult("1", g.replicas[1].call(newSessionQuery(nil, "get:a/1:a", "a/1")))
	g.getLeader().store.Delete([]byte(rowKey))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(newQuery("get:a/1:a", "a/1")).Code)
}

func TestReadCheckSurvivesLostMessagesAndLogsNothing(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	c.isLinkCut = func(_, _ group.NodeID) bool { return true }
	entryCount := len(c.groups[0].log)
	read := c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(time.Millisecond)
	c.isClockUntrusted = true // The query has run, and no entry can be proposed.
	c.RunFor(view.BusyTickInterval)
	require.Nil(t, read.Response)
	c.isLinkCut = nil
	c.requireResult("1", read.waitForResponse())
	require.Len(t, c.groups[0].log, entryCount)
}

func TestLaggingFollowerIsNotOutvotedByLaterWrites(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	follower := c.groups[0].replicas[2]
	c.call(c.newCommand("add:a/1:a add:a/1:b", "a/1"))
	c.RunFor(view.BusyTickInterval)
	follower.isIsolated = true
	c.call(c.newCommand("add:a/1:a", "a/1"))
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(nil, "get:a/1:a", "a/1")).Code)
	unchanged := follower.call(newSessionQuery(nil, "get:a/1:b", "a/1"))
	c.requireResult("1", unchanged)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(unchanged.SessionToken, "get:a/1:b", "a/1")).Code,
		"the token does not cover the state that confirmed the read")
}

func TestWitnessReadsAnUncommittedEntryOnlyForTheLeaderThatProposedIt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.isStalled = true
	c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	witness, replyCount := g.replicas[1], 0
	c.getReplicaDelays = func(from group.NodeID, _ group.ID) []time.Duration {
		if from == witness.config.NodeID {
			replyCount++
		}
		return nil
	}
	countReplies := func(index, term uint64) int {
		replyCount = 0
		check := &corepb.ReadCheckRequest{Epoch: 1, Index: index, Term: term, ReadSet: &corepb.ReadSet{}}
		witness.Receive(1, wire.Marshal(&corepb.PeerMessage{ReadCheckRequest: check}))
		c.RunFor(time.Millisecond)
		return replyCount
	}
	index := uint64(len(g.log) + 1)
	require.Zero(t, countReplies(index, 0), "a session read")
	require.Zero(t, countReplies(index, g.status.Term+1), "another entry at that index")
	require.Zero(t, countReplies(index+1, g.status.Term), "a later entry")
	require.Equal(t, 1, countReplies(index, g.status.Term))
}

func TestQueryOfAnUncommittedEntryIsNotAnsweredIfThatIsLost(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.isStalled = true
	c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	query := c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	require.Nil(t, query.Response)
	g.elect(2, false)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, query.waitForResponse().Code)
}

// replyRecorder keeps the replies to read checks that it sends.
type replyRecorder struct {
	network.Network
	replies []*corepb.ReadCheckReply
}

func (r *replyRecorder) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	if decoded := (&corepb.PeerMessage{}); decoded.UnmarshalVT(message.Payload) == nil && decoded.ReadCheckReply != nil {
		r.replies = append(r.replies, decoded.ReadCheckReply)
	}
	return r.Network.Send(to, lane, message)
}

func TestWaitingCheckIsAnsweredFromARestoredStateBeforeTheNextEntry(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	leader, witness := g.getLeader(), g.replicas[1]
	witness.isIsolated = true
	c.call(c.newCommand("add:a/1:a", "a/1"))
	recorder := &replyRecorder{Network: witness.view.Network}
	witness.view.Network = recorder
	reads := &corepb.ReadSet{Reads: []*corepb.Read{{Key: []byte(rowKey)}}}
	expectedDigest := state.RepeatReads(leader.store, reads)
	witness.readWitness.ReceiveRequest(1, &corepb.ReadCheckRequest{Epoch: 1, Index: uint64(len(g.log)), ReadSet: reads})
	require.Empty(t, recorder.replies)

	*witness.store, witness.appliedIndex = *leader.store.Clone(), len(g.log)
	require.NoError(t, witness.Restore(uint64(len(g.log))))
	// As on a node, the writes of Apply reach the committed rows at once.
	witness.config.CommittedStore = witness.store
	c.call(c.newCommand("add:a/1:a", "a/1"))
	witness.applyCommitted()
	require.Len(t, recorder.replies, 1)
	require.Equal(t, expectedDigest, recorder.replies[0].Digest)
}
