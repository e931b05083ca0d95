package partition

// Each test executes an entry, lets something be computed from it, and then truncates it.

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// executeWithoutCommit returns once every replica has executed message's entry, and the leader has their digests.
func (c *testCluster) executeWithoutCommit(g *testGroup, message *wire.Request) *pendingCall {
	g.isStalled = true
	call := g.getLeader().start(message)
	c.RunFor(5 * view.BusyTickInterval)
	require.NotEmpty(c.t, g.getLeader().outputs.Uncommitted)
	require.Nil(c.t, call.Response, "an uncommitted entry was answered")
	return call
}

func TestReceiptNeedsNoRoundAfterTheCommit(t *testing.T) {
	c := newTestCluster(t, 1, 1, 5)
	startTime := c.GetElapsed()
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	require.Equal(t, c.groups[0].commitInterval, c.GetElapsed()-startTime)
}

func TestTruncatedEntryLeavesNoTrace(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	g := c.groups[0]
	paying := c.executeWithoutCommit(g, c.newCommand("add:a/1:a emit:a/1:claim", "a/1"))
	crossing := c.executeWithoutCommit(g, c.newCommand("add:a/2:a add:b/1:a", "a/2", "b/1"))
	g.elect(2, false)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, paying.waitForResponse().Code)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, crossing.waitForResponse().Code)
	c.RunFor(2 * time.Second)
	require.Empty(t, c.gateway.Log.Calls)
	c.requireResult("- - -", c.call(newQuery("get:a/1:a get:a/2:a get:b/1:a", "a/1", "a/2", "b/1")))
}

func TestChannelBatchCarriesNoUncommittedCursor(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	decider := c.groups[1]
	decider.isStalled = true
	call := c.start(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	// The home resends, and so asks for the decider's cursors; then it logs what was acknowledged.
	c.RunFor(2 * view.IdleTickInterval)
	require.NotEmpty(t, decider.getLeader().outputs.Uncommitted)
	decider.elect(2, false)
	c.requireResult("1 1", call.waitForResponse())
	c.RunFor(2 * time.Second)
	c.requireIdle()
}

func TestUncommittedReservationPermitsNoCall(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader().leader
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(time.Second)
	c.groups[0].isStalled = true
	leader.effects.ProposeReservation(coretest.Gateway, 1000)
	c.RunFor(view.BusyTickInterval)
	require.EqualValues(t, 1000, leader.machine.GetOutboxes().ListOutboxes()[0].ReservedSequence)
	require.Less(t, leader.effects.GetReservedSequence(coretest.Gateway), uint64(1000))
}

func TestRolledBackProposalIsNotRefusedWhileItMayCommit(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	call := c.executeWithoutCommit(g, c.newCommand("add:a/1:a", "a/1"))
	deposed := g.getLeader()
	*deposed.store, deposed.earlierStores = *deposed.earlierStores[0], nil
	require.NoError(t, deposed.RollBack(uint64(deposed.appliedIndex)))
	c.RunFor(5 * view.BusyTickInterval)
	require.Nil(t, call.Response)
	g.elect(2, true)
	c.requireResult("1", call.waitForResponse())
}

func TestReadsReturnNoUncommittedWrite(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	command := c.newCommand("add:a/1:a", "a/1")
	c.executeWithoutCommit(g, command)
	findReceipt := &wire.ReceiptRequest{CommandId: command.GetCommand().Id, Home: command.GetCommand().Home}
	reads := []*pendingCall{
		c.start(newQuery("get:a/1:a", "a/1")),
		g.getLeader().start(newSessionQuery(nil, "get:a/1:a", "a/1")),
		g.replicas[2].start(newSessionQuery(nil, "get:a/1:a", "a/1")),
		g.getLeader().start(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: findReceipt}}),
	}
	c.RunFor(5 * view.BusyTickInterval)
	g.elect(2, false)
	for index, read := range reads {
		require.Equal(t, wire.Code_CODE_NOT_LEADER, read.waitForResponse().Code, "read %d", index)
	}
}

func TestStrongReadSharesTheRoundOfALaterEntryOnly(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.commitInterval = 10 * time.Millisecond
	deposed := g.getLeader()
	c.start(c.newCommand("add:a/2:a", "a/2"))
	read := c.start(newQuery("get:a/1:a", "a/1"))
	c.requireResult("-", read.waitForResponse())
	require.Zero(t, deposed.readIndexCount)

	// The leader is paused with an entry in flight, and later finds that entry's commit in its socket.
	c.start(c.newCommand("add:a/2:a", "a/2"))
	c.RunFor(time.Millisecond)
	deposed.isIsolated = true
	g.elect(2, true)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	read = deposed.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(0)
	deposed.CommitExecuted()
	require.Equal(t, wire.Code_CODE_NOT_LEADER, read.waitForResponse().Code)
}

func TestAgreementOnATruncatedEntryDoesNotConfirmItsReplacement(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	c.executeWithoutCommit(g, c.newCommand("add:a/2:a", "a/2"))
	c.executeWithoutCommit(g, c.newCommand("add:a/2:a", "a/2"))
	g.elect(1, false)
	g.getLeader().corruptRow("a/1")
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
}

func TestSessionTokenNamesTheEntryOfItsCommand(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].commitInterval = 10 * time.Millisecond
	first := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(time.Millisecond)
	c.start(c.newCommand("add:a/1:a", "a/1"))
	positions, err := session.Decode(first.waitForResponse().SessionToken)
	require.NoError(t, err)
	_, logIndex := session.UnpackIndex(positions[0].Index)
	require.Equal(t, first.Receipt.LogIndex, logIndex)
}

func TestStatusRootAndStageRequestsSeeCommittedStateOnly(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	getStatus := &wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
	expected := g.getLeader().call(getStatus).GetPartitionStatus()
	c.executeWithoutCommit(g, c.newCommand("add:a/1:a emit:a/1:claim", "a/1"))
	status := g.getLeader().call(getStatus).GetPartitionStatus()
	status.Load = expected.Load // It measures work, not state.
	require.Equal(t, wire.Marshal(expected), wire.Marshal(status))
	root := g.replicas[1].call(&wire.Request{Operation: &wire.Request_Root{Root: &wire.RootRequest{}}}).GetRoot()
	require.Equal(t, expected.AuditRoot, root.AuditRoot)

	stage, _ := coretest.NewDeployment("v2", 2)
	request := &wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}
	c.executeWithoutCommit(g, request)
	repeated := c.executeWithoutCommit(g, request)
	g.elect(2, false)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, repeated.waitForResponse().Code)
}

func TestUncommittedMismatchIsNotReportedAsAHalt(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	g, logOutput := c.groups[1], &bytes.Buffer{}
	deposed := g.getLeader()
	deposed.view.Logger = slog.New(slog.NewTextHandler(logOutput, nil))
	// The peer acknowledges a message that only this leader's successor has sent.
	batch := &corepb.ChannelBatch{SenderEpoch: 1, Received: &corepb.ChannelCursor{Sequence: 1}}
	payload := wire.Marshal(&corepb.PeerMessage{ChannelBatch: batch, ReceiverEpoch: 1})
	g.isStalled = true
	deposed.Receive(1, payload)
	c.RunFor(view.BusyTickInterval)
	require.True(t, deposed.machine.GetChannels().IsHalted())
	for _, request := range []*wire.Request{newQuery("get:b/1:a", "b/1"), c.newCommand("add:b/1:a", "b/1")} {
		response := deposed.call(request)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
		require.NotContains(t, response.Message, "restore")
	}
	g.elect(1, false)
	c.requireResult("1", c.call(c.newCommand("add:b/1:a", "b/1")))
	require.Empty(t, logOutput.String())

	deposed.Receive(1, payload)
	c.RunFor(view.BusyTickInterval)
	require.Contains(t, logOutput.String(), "partition halted")
	require.Contains(t, deposed.call(newQuery("get:b/1:a", "b/1")).Message, "restore")
}

func TestEffectTraceCountsCommittedLeavesOnly(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	trace := &wire.Request{Operation: &wire.Request_TraceEffects{TraceEffects: &wire.TraceEffectsRequest{LeafIndex: 100}}}
	expected := g.getLeader().call(trace)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, expected.Code)
	c.executeWithoutCommit(g, c.newCommand("add:a/1:a", "a/1"))
	require.Equal(t, expected.Message, g.getLeader().call(trace).Message)
}
