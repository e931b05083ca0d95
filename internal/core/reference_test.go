package core

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// addReferenceTables makes partition 0 their owner.
func (c *testCluster) addReferenceTables() *testCluster {
	c.placement.NamedGroups[schema.ReferenceEntityID] = 0
	c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
		addTargets(manifest)
		coretest.AddReferenceTables(manifest)
	})
	return c
}

func (c *testCluster) newPublishCommand(script string) *wire.Command {
	return coretest.NewPublishCommand(c.makeID(), script)
}

func (c *testCluster) publishScript(script string) string {
	return c.formatResult(c.execute(c.newPublishCommand(script)))
}

// readLocalFee runs a command on the partition of entityID, and delivers no message.
func (c *testCluster) readLocalFee(entityID string) string {
	return c.formatResult(c.submit(c.newCommand("get:@fees:k", entityID)))
}

func (c *testCluster) readReferenceVersion(result state.Result) uint64 {
	receipt := result.Record.Receipt
	proof, err := c.partitions[receipt.Partition].GetTree().Prove(receipt.LeafIndex, receipt.TreeSize)
	require.NoError(c.t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(c.t, err)
	return leaf.ReferenceVersion
}

func TestReferenceUpdateWaitsForEveryPartitionAndBlocksNoCommand(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2).addReferenceTables()
	require.Equal(t, "old", c.publishScript("put:@fees:k:old get:@fees:k"))
	update := c.newPublishCommand("put:@fees:k:new")
	pending := c.submit(update)
	c.deliver(0, 1)
	c.deliver(1, 0)
	require.Equal(t, "old old", c.readLocalFee("a/1")+" "+c.readLocalFee("b/1"), "partition 2 has not staged the update")
	require.Equal(t, state.Result{PendingAttempt: pending.PendingAttempt, Replayed: true}, c.submit(update))
	require.True(t, c.submit(c.newPublishCommand("put:@fees:k:new")).Conflict)

	for _, link := range [][2]group.ID{{0, 2}, {2, 0}, {0, 1}, {1, 0}} {
		c.reopen(link[1])
		c.deliver(link[0], link[1])
	}
	require.Equal(t, "new old", c.readLocalFee("b/1")+" "+c.readLocalFee("c/1"))
	require.Nil(t, c.getFinalResult(update.Home, pending).Record, "partition 2 has not activated the update")

	c.deliverAll()
	committed := c.getFinalResult(update.Home, pending)
	require.Equal(t, "new", c.readLocalFee("c/1"))
	require.EqualValues(t, 2, c.readReferenceVersion(committed))
	require.Equal(t, committed.Record.Receipt.LeafIndex, c.submit(update).Record.Receipt.LeafIndex)
	c.requireIdle()
}

func TestLeafNamesTheReferenceVersionThatWasRead(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2).addReferenceTables()
	c.publishScript("put:@fees:k:1 put:@rates:a:2 put:@rates:b:3")
	c.publishScript("delete:@rates:a")
	require.EqualValues(t, 2, c.readReferenceVersion(c.submit(c.newPublishCommand("put:@fees:k:1"))), "no row changes")
	require.Equal(t, "rejected", c.publishScript("put:@fees:k:2 fail:a"))
	require.Equal(t, "1 b=3", c.run("get:@fees:k scan:@rates:::10", "b/1", "c/1"))
	for script, expected := range map[string]uint64{"get:@fees:absent": 2, "get:@fees:k fail:a": 2, "get:b/1:a": 0} {
		require.Equal(t, expected, c.readReferenceVersion(c.execute(c.newCommand(script, "b/1"))), script)
		require.Equal(t, expected, c.readReferenceVersion(c.execute(c.newCommand(script, "b/1", "c/1"))), script)
	}
}

// Each command copies the fee to its entities. A query or an entity must never show a later fee than a later query reads.
func TestReferenceVersionsNeverGoBackwards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, 0, 1, 2, 3).addReferenceTables()
		c.publishScript("put:@fees:k:0")
		type operation struct {
			home   string
			result state.Result
			minFee int
		}
		var operations []operation
		observedFee, drawID := 0, rapid.SampledFrom([]string{"a/1", "b/1", "c/1", "d/1"})
		for range 300 {
			firstID, secondID := drawID.Draw(t, "firstID"), drawID.Draw(t, "secondID")
			script := fmt.Sprintf("get:@fees:k get:%s:a get:%s:a", firstID, secondID)
			first, second := c.placement.GetPartition(":"+firstID), c.placement.GetPartition(":"+secondID)
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action == 9:
				c.submit(c.newPublishCommand("add:@fees:k"))
			case action == 8:
				command := c.newCommand(fmt.Sprintf("%s copy:@fees:k:%s copy:@fees:k:%s", script, firstID, secondID),
					firstID, secondID)
				operations = append(operations, operation{command.Home, c.submit(command), 0})
			case action == 7:
				query := coretest.NewQuery(script, firstID, secondID)
				result := c.applyItems(first, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})[0]
				operations = append(operations, operation{query.Home, result, observedFee})
			case first != second:
				c.deliver(first, second)
			}
			for _, started := range operations {
				if record := c.getFinalResult(started.home, started.result).Record; record != nil {
					var fee, firstFee, secondFee int
					_, err := fmt.Sscan(strings.ReplaceAll(string(record.Result), "-", "0"), &fee, &firstFee, &secondFee)
					require.NoError(t, err)
					require.GreaterOrEqual(t, fee, max(started.minFee, firstFee, secondFee))
					observedFee = max(observedFee, fee)
				}
			}
		}
		c.deliverAll()
		c.requireIdle()
	})
}

func TestReferenceTableRules(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	require.Equal(t, "handler_error", c.run("put:@fees:k:1", "a/1"))
	require.Equal(t, "handler_error", c.publishScript("put:@fees:k:1 get:a/1:a"))
	require.Equal(t, strings.Repeat(" -", 100)[1:], c.run(strings.Repeat("get:@fees:k ", 100), "a/1", "b/1"))

	const rowsPerCommand = 8
	fillRows := func(commandIndex int) string {
		var script strings.Builder
		for index := range rowsPerCommand {
			fmt.Fprintf(&script, "fill:@fees:%04d:%d ", commandIndex*rowsPerCommand+index,
				limits.MaxValueBytes-4-limits.ReferenceRowOverheadBytes)
		}
		return c.publishScript(script.String())
	}
	for index := range limits.MaxReferenceTableBytes / limits.MaxValueBytes / rowsPerCommand {
		require.Empty(t, fillRows(index))
	}
	require.Equal(t, "handler_error", c.publishScript("put:@fees:k:1"))
	require.Empty(t, c.publishScript("put:@rates:k:1"))
	require.Empty(t, c.publishScript("put:@fees:k:1 delete:@fees:0000"))
	c.requireIdle()
}

func TestLargeReferenceUpdateIsSentToFewPeersAtATime(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2, 3, 4, 5).addReferenceTables()
	var script strings.Builder
	for index := range 7 {
		fmt.Fprintf(&script, "fill:@rates:%d:%d ", index, limits.MaxValueBytes)
	}
	c.submit(c.newPublishCommand(script.String() + "put:@fees:k:1"))
	require.Len(t, readPairs(c.partitions[0].store, state.MessagePrefix, state.MessagePrefix+1), 2)
	c.deliverAll()
	require.Equal(t, "1", c.readLocalFee("f/1"))
	c.requireIdle()
}

func TestSendOfAReferenceUpdateFollowsItsPublication(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2).addReferenceTables()
	c.submit(c.newPublishCommand("put:@fees:k:1 send:b/1:script:copy.@fees.k.b/1"))
	c.runSendsFor(time.Second)
	c.runSendsFor(time.Second)
	require.Equal(t, "1", c.run("get:b/1:a", "b/1"))
	c.requireNoSends()
}

func TestReferenceUpdateOnOnePartitionTakesEffectWithinItsEntry(t *testing.T) {
	c := newTestCluster(t, 0).addReferenceTables()
	c.partitions[0].runner.Workers = goroutineWorkers(3)
	var items []*corepb.Item
	for index := range 3 {
		items = append(items, makeCommandItem(c.newCommand("get:@fees:absent", "a/"+strconv.Itoa(index))),
			makeCommandItem(c.newCommand("get:@fees:absent", "a/other"+strconv.Itoa(index))),
			makeCommandItem(c.newPublishCommand("add:@fees:k")))
	}
	for index, result := range c.applyItems(0, items...) {
		require.EqualValues(t, (index+1)/3, c.readReferenceVersion(c.getFinalResult("account:a", result)))
	}
	c.requireIdle()
}

func TestReferenceUpdateReachesAPartitionThatHasNotLoggedTheUpgrade(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0, 1).addReferenceTables()
	c.protocolVersion = version.Second
	c.applyItems(0)
	c.protocolVersion = version.First
	require.Empty(t, c.publishScript("put:@fees:k:1"))
	require.Equal(t, "1", c.readLocalFee("b/1"))
}

func TestPartitionThatLosesAReferenceUpdateHalts(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	restoreBackup := c.backUp(1)
	c.publishScript("put:@fees:k:1")
	restoreBackup(2)
	c.deliver(0, 1)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.submit(c.newCommand("get:@fees:k", "b/1")).Code)
}

func TestCorruptReferenceRowIsDetected(t *testing.T) {
	for _, byteIndex := range []int{0, state.ChecksumHeaderBytes + 1} {
		c := newTestCluster(t, 0, 1).addReferenceTables()
		c.publishScript("put:@fees:k:1")
		reader, key := c.partitions[1], state.AppendReferenceKey(nil, []byte("fees"), []byte("k"))
		stored := []byte(string(reader.store.Get(key)))
		stored[byteIndex] ^= 2
		reader.store.Set(key, stored)
		reader.RunQuery(coretest.NewQuery("get:@fees:k", "b/1"), nil, 0, audit.Hash{})
		require.ErrorIs(t, reader.Err(), state.ErrCorruptValue)
	}
}

func TestSentCommandsUpdateAReferenceTableOnceEach(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2).addReferenceTables()
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) {
		addTargets(manifest)
		coretest.AddReferenceTables(manifest)
		index := slices.IndexFunc(manifest.Handlers, func(handler *wire.Handler) bool { return handler.Name == "run2" })
		manifest.Handlers[index].Entities = manifest.Handlers[1].Entities
	})
	c.submit(c.newCommand(strings.Repeat("send:unused+unused:script:add.@fees.k ", 3), "b/1"))
	for range 6 {
		c.runSendsFor(time.Second)
	}
	require.Equal(t, "3", c.readLocalFee("c/1"))
	require.EqualValues(t, 3, c.partitions[0].GetStatus().Sends.ExecutedCount)
	c.requireNoSends()
}

// A command reads the index, unless the table is too large for one, and a query reads the store.
func TestReferenceIndexEqualsTheStoreAndIsShared(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	c.partitions[1].runner.Workers = goroutineWorkers(3)
	var puts, deletes, fills, gets strings.Builder
	for index := range 500 {
		fmt.Fprintf(&puts, "put:@fees:%d:%d put:@rates:%[2]d:%[1]d ", index, 2*index)
		fmt.Fprintf(&deletes, "delete:@fees:%d ", 3*index)
		fmt.Fprintf(&fills, "fill:@fees:large%d:%d ", index, runner.MaxIndexedBytes/500)
		fmt.Fprintf(&gets, "get:@fees:%d get:@rates:%[1]d get:@fees: ", index)
	}
	for _, script := range []string{puts.String(), deletes.String() + "put:@fees::empty", fills.String()} {
		require.Empty(t, c.publishScript(script))
		expected, _ := c.partitions[1].RunQuery(coretest.NewQuery(gets.String(), "b/1"), nil, 0, audit.Hash{})
		createItem := func(entityID string) *corepb.Item { return makeCommandItem(c.newCommand(gets.String(), entityID)) }
		results := c.applyItems(1, createItem("b/1"), createItem("b/2"), createItem("b/3"))
		for _, result := range append(results, c.applyItems(0, createItem("a/1"))...) {
			require.Equal(t, c.formatResult(expected), c.formatResult(result))
		}
	}
}

func TestCalleeReadsItsOwnReferenceTables(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.deployArtifact(c.buildArtifact("i1", func(manifest *wire.Manifest) {
		manifest.Module = "inner"
		coretest.AddImports(manifest)
		coretest.AddReferenceTables(manifest)
	}))
	c.deployArtifact(c.buildCaller("script", "s1", "inner"))
	update := c.newPublishCommand("put:@fees:k:7")
	update.Module = "inner"
	require.Empty(t, c.formatResult(c.execute(update)))
	for script, expected := range map[string]string{"get:@fees:k": "7", "get:@fees:k fail:a": "rejected"} {
		result := c.execute(c.newCommand(formatCall("inner/run1", script), "a/1", "b/1"))
		require.Equal(t, expected, c.formatResult(result))
		require.EqualValues(t, 1, c.readReferenceVersion(result))
	}
	c.requireBrokenRule("not in the module's manifest", "get:@fees:k")
}
