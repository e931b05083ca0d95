package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

// readReceiptLeaf requires that the receipt in result has a proof, whose leaf binds command and its answer.
func (c *testCluster) readReceiptLeaf(command *wire.Command, result state.Result) *audit.Leaf {
	require.NotNil(c.t, result.Record, "%+v", result)
	receipt := result.Record.Receipt.CloneVT()
	receipt.CommandId = command.Id
	proof, err := c.partitions[receipt.Partition].GetTree().Prove(receipt.LeafIndex, receipt.TreeSize)
	require.NoError(c.t, err)
	require.NoError(c.t, audit.VerifyProof(proof, receipt))
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(c.t, err)
	require.Equal(c.t, audit.KindCommand, leaf.Kind)
	require.True(c.t, auditlog.IsCommandOfLeaf(command, leaf))
	require.Equal(c.t, new(audit.Digester).DigestResult(leaf, result.Record.Result, result.Record.Rejection), leaf.ResultDigest)
	return leaf
}

// backUpPartitions returns a function that restores the present state of every partition.
func (c *testCluster) backUpPartitions() func(epochID uint64) {
	var restores []func(uint64)
	for id := range group.ID(len(c.partitions)) {
		restores = append(restores, c.backUp(id))
	}
	return func(epochID uint64) {
		for id, restore := range restores {
			restore(epochID)
			clear(c.partitions[id].completions)
		}
	}
}

// backUpAll is backUpPartitions with epoch 2. Its function also compares the channels, and delivers their messages.
func (c *testCluster) backUpAll() func() {
	restorePartitions := c.backUpPartitions()
	return func() {
		restorePartitions(2)
		for index := range 4 * len(c.partitions) * len(c.partitions) {
			c.deliverOnLink(index)
		}
	}
}

// deliverOnLink numbers the ordered pairs of partitions cyclically.
func (c *testCluster) deliverOnLink(index int) {
	count := len(c.partitions)
	if sender, receiver := group.ID(index/count%count), group.ID(index%count); sender != receiver {
		c.deliver(sender, receiver)
	}
}

func TestRetryAfterEveryCutReturnsTheFirstReceiptOrTooOld(t *testing.T) {
	newTransaction := func(script string, entityIDs ...string) func(*testing.T) (*testCluster, *wire.Command) {
		return func(t *testing.T) (*testCluster, *wire.Command) {
			c := newCallingCluster(t, 0, 1, 2, 3)
			return c.testCluster, c.newCommand(script, entityIDs...)
		}
	}
	for name, setUp := range map[string]func(*testing.T) (*testCluster, *wire.Command){
		"two partitions":  newTransaction("add:a/1:a add:b/1:a", "a/1", "b/1"),
		"four partitions": newTransaction("add:a/1:a add:b/1:a add:c/1:a add:d/1:a", "b/1", "a/1", "d/1", "c/1"),
		"home decides":    newTransaction("add:a/1:a add:b/1:a", "a/1", "b/1", "a/2"),
		"restart":         newTransaction("add:a/1:a add:c/1:a", "a/1", "b/1"),
		"rejection":       newTransaction("add:a/1:a fail:a", "a/1", "b/1", "c/1"),
		"called module":   newTransaction("add:b/1:a"+formatCall("inner/run1", "add:a/1:a"), "a/1", "b/1"),
		"reference table": func(t *testing.T) (*testCluster, *wire.Command) {
			c := newTestCluster(t, 0, 1, 2).addReferenceTables()
			return c, c.newPublishCommand("put:@fees:k:new get:@fees:k")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for deliveryCount, isAnswered := 0, false; !isAnswered; deliveryCount++ {
				c, command := setUp(t)
				pending := c.submit(command)
				for index := range deliveryCount {
					c.deliverOnLink(index)
				}
				isAnswered = c.getFinalResult(command.Home, pending).Record != nil
				restore := c.backUpAll()
				c.deliverAll()
				first := c.getFinalResult(command.Home, pending)
				require.Equal(t, name == "called module", len(c.readReceiptLeaf(command, first).CalleeCodeHashes) > 0)
				require.Equal(t, name == "rejection", first.Record.Rejection != nil)

				restore()
				c.deliverAll()
				retried, receipt := c.submit(command), first.Record.Receipt
				if receipt.LogIndex < c.partitions[receipt.Partition].lineage.ListEpochs()[1].FirstIndex {
					require.Equal(t, wire.Marshal(first.Record), wire.Marshal(retried.Record), "cut after %d deliveries", deliveryCount)
					c.readReceiptLeaf(command, retried)
				} else {
					require.Equal(t, wire.Code_CODE_TOO_OLD, retried.Code, "cut after %d deliveries", deliveryCount)
					require.Equal(t, "1 1", c.run("add:a/1:a add:b/1:a", "a/1", "b/1"))
				}
				c.requireIdle()
			}
		})
	}
}

func TestReceiptHasTheTreeAtTheEndOfTheDecidingEntry(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	commands := []*wire.Command{
		c.newCommand("add:b/1:a", "a/1", "b/1"), c.newCommand("get:a/2:undeclared", "a/2", "b/1"), c.newCommand("add:b/1:a", "a/3", "b/1"),
	}
	for _, command := range commands {
		c.submit(command)
	}
	prepares := &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: c.buildBatch(0, 1)}}
	local := c.applyItems(1, prepares, makeCommandItem(c.newCommand("add:b/2:a", "b/2")))[1].Record.Receipt
	runUnixNanos := c.unixNanos
	require.NotNil(t, c.submit(c.newCommand("add:b/2:a", "b/2")).Record)

	completions, sender := c.partitions[0].ListDecidedCompletions(c.buildBatch(1, 0))
	require.Equal(t, runUnixNanos, sender.RunUnixNanos)
	require.Len(t, completions, 2, "the second command restarts")
	c.deliverAll()
	for index, completion := range completions {
		record := completion.Result.Record
		require.Equal(t, []any{local.LogIndex, local.TreeSize, local.AuditRoot}, []any{record.Receipt.LogIndex, record.Receipt.TreeSize, record.Receipt.AuditRoot})
		require.Equal(t, commands[2*index].Id, completion.Result.RequestID[:])
		stored := c.submit(commands[2*index]).Record
		stored.RequestHash = nil
		require.Equal(t, wire.Marshal(stored), wire.Marshal(record))
	}
}

func TestReceiptNamesTheDeciderOnlyIfBothEndsHaveProtocolFour(t *testing.T) {
	for _, versions := range [][2]uint32{{3, 3}, {3, 4}, {4, 3}, {4, 4}} {
		c := newTestClusterAtVersion(t, version.Third, 0, 1, 2)
		command := c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")
		c.protocolVersion = versions[0]
		pending := c.submit(command)
		c.protocolVersion = version.Third
		c.deliver(0, 1)
		c.protocolVersion = versions[1]
		c.deliver(1, 2)
		c.protocolVersion = version.Fourth
		c.deliverAll()
		result := c.getFinalResult(command.Home, pending)
		require.Equal(t, "1 1 1", c.formatResult(result))
		leaf := c.readReceiptLeaf(command, result)
		if versions == [2]uint32{4, 4} {
			require.EqualValues(t, 2, leaf.Partition)
			continue
		}
		require.Equal(t, []uint16{0, 2}, []uint16{leaf.Partition, leaf.Decision.Partition}, versions)
		decision := c.readLeafAt(2, leaf.Decision.LeafIndex)
		require.Equal(t, audit.KindDecision, decision.Kind)
		require.Equal(t, command.Id, decision.CommandID[:])
	}
}

func (c *testCluster) readLeafAt(id group.ID, leafIndex uint64) *audit.Leaf {
	proof, err := c.partitions[id].GetTree().Prove(leafIndex, leafIndex+1)
	require.NoError(c.t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(c.t, err)
	return leaf
}

func TestHomeSequenceOrdersTheCommandsOfAnEntity(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	for range 20 {
		c.run("add:b/1:a", "b/1")
	}
	var sequences []uint64
	for _, lastEntityID := range []string{"a/2", "b/1", "c/1", "a/2", "b/1"} {
		record := c.execute(c.newCommand("add:a/1:a", "a/1", lastEntityID)).Record
		if sequences = append(sequences, record.HomeSequence); lastEntityID == "a/2" {
			require.Zero(t, record.HomeSequence)
			sequences[len(sequences)-1] = record.Receipt.LeafIndex
		}
	}
	require.IsIncreasing(t, sequences)
}

func TestParticipantsRecognizeASessionWhoseDecisionIsLost(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	c.submit(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1", "c/1"))
	c.deliver(0, 1)
	restore, kept := c.backUpAll(), c.partitions[1].Summarize().GetPositions().Merge(c.partitions[2].Summarize().GetPositions())
	c.deliver(1, 2)
	_, sender := c.partitions[0].ListDecidedCompletions(c.buildBatch(2, 0))
	lost := sender.GetPositions()
	require.Equal(t, kept[:2], lost[:2], "the token covers both prepares, which the restore keeps")
	restore()
	ahead := slices.Concat(kept, session.Vector{{Partition: 2, Epoch: 2, Index: 1 << 20}})
	for id := range group.ID(2) {
		c.reopen(id)
		require.Equal(t, lineage.SessionLost, c.partitions[id].lineage.CheckSession(lost))
		require.Equal(t, lineage.SessionReached, c.partitions[id].lineage.CheckSession(ahead))
	}
}
