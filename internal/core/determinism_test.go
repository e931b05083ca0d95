package core

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

const partitionCount = 4

var (
	entityIDGenerator  = rapid.SampledFrom([]string{"a/1", "a/2", "b/1", "b/2", "c/1", "d/1"})
	partitionGenerator = rapid.Map(rapid.IntRange(0, partitionCount-1), func(index int) group.ID { return group.ID(index) })
	placementGenerator = rapid.SliceOfN(partitionGenerator, partitionCount, partitionCount)
)

func drawStep(t *rapid.T) string {
	entityID, key := entityIDGenerator.Draw(t, "entity"), rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "key")
	switch verb := rapid.SampledFrom([]string{"get", "add", "add", "put", "put", "delete", "scan", "follow", "emit"}).Draw(t, "verb"); verb {
	case "put":
		return fmt.Sprintf("put:%s:%s:%s", entityID, key, entityIDGenerator.Draw(t, "value"))
	case "scan":
		return fmt.Sprintf("scan:%s:%s::%d", entityID, key, rapid.IntRange(1, 3).Draw(t, "limit"))
	default:
		return fmt.Sprintf("%s:%s:%s", verb, entityID, key)
	}
}

func drawRequest(t *rapid.T) (script string, entityIDs []string) {
	return strings.Join(rapid.SliceOfN(rapid.Custom(drawStep), 1, 6).Draw(t, "steps"), " "), rapid.SliceOfN(entityIDGenerator, 1, 4).Draw(t, "declared")
}

// readRows returns the rows of every partition, which include the emitted effect keys.
func (c *testCluster) readRows() map[string]string {
	rows := map[string]string{}
	for _, partition := range c.partitions {
		maps.Copy(rows, readPairs(partition.store, state.RowPrefix, state.RowPrefix+1))
	}
	return rows
}

// requireReplayMatches replays each log on a Machine that is reopened before every entry.
func (c *testCluster) requireReplayMatches() {
	for index, partition := range c.partitions {
		store := kvtest.NewStore()
		var machine *Machine
		for _, entry := range partition.log {
			machine = c.openMachine(group.ID(index), store, entry.Index-1)
			_, err := machine.Apply(entry)
			require.NoError(c.t, err)
		}
		require.Equal(c.t, partition.GetTree().GetRoot(), machine.GetTree().GetRoot())
		require.Equal(c.t, readPairs(partition.store, 0, 0xFF), readPairs(store, 0, 0xFF))
	}
}

func TestPlacementNeverChangesResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reference, c := newTestCluster(t, 0, 0, 0, 0), newTestCluster(t, placementGenerator.Draw(t, "placement")...)
		for range rapid.IntRange(1, 12).Draw(t, "commandCount") {
			script, entityIDs := drawRequest(t)
			require.Equal(t, reference.run(script, entityIDs...), c.run(script, entityIDs...))
		}
		require.Equal(t, reference.readRows(), c.readRows())
		c.requireIdle()
	})
}

// TestInterleavedTransactions retries commands and delays, repeats and reorders
// batches. Each command increments counters, so a lost, repeated or partial run shows in their sums.
func TestInterleavedTransactions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, placementGenerator.Draw(t, "placement")...)
		var commands []*wire.Command
		var sendBatches []func()
		expectedCounts := map[string]int{}
		for range rapid.IntRange(20, 120).Draw(t, "stepCount") {
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action < 2 || len(commands) == 0:
				script := fmt.Sprintf("emit:%s:%d", entityIDGenerator.Draw(t, "payee"), len(commands))
				for _, entityID := range rapid.SliceOfN(entityIDGenerator, 1, 3).Draw(t, "counters") {
					script += " add:" + entityID + ":a"
					expectedCounts[entityID]++
				}
				commands = append(commands, c.newCommand(script, rapid.SliceOfN(entityIDGenerator, 1, 3).Draw(t, "declared")...))
				c.submit(commands[len(commands)-1])
			case action == 2:
				c.submit(rapid.SampledFrom(commands).Draw(t, "retried"))
			case action == 3 && len(sendBatches) > 0:
				sendBatches[rapid.IntRange(0, len(sendBatches)-1).Draw(t, "repeated")]()
			case action == 4:
				id := partitionGenerator.Draw(t, "executor")
				for _, intent := range c.listIntents(id, true) {
					c.reportResult(id, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
				}
				c.advanceTime(100 * time.Millisecond)
			default:
				sendBatches = append(sendBatches, sendRandomBatches(t, c)...)
			}
		}
		c.deliverAll()
		for _, command := range commands {
			require.Nil(t, c.execute(command).Record.Rejection)
		}
		for entityID, expectedCount := range expectedCounts {
			require.Equal(t, fmt.Sprint(expectedCount), c.run("get:"+entityID+":a", entityID))
		}
		c.requireIdle()
		c.requireReplayMatches()
	})
}

// sendRandomBatches builds a batch with any part of each channel of one sender, and delivers most of them.
func sendRandomBatches(t *rapid.T, c *testCluster) (sendBatches []func()) {
	sender := partitionGenerator.Draw(t, "sender")
	for receiver := range group.ID(partitionCount) {
		channel := c.partitions[sender].channels.GetChannel(receiver)
		if channel == nil {
			continue
		}
		sequenceGenerator := rapid.Uint64Range(0, channel.Sent.Sequence)
		batch := c.partitions[sender].BuildChannelBatch(receiver, sequenceGenerator.Draw(t, "after"), channel.Sent.Sequence, rapid.IntRange(0, 999).Draw(t, "bytes"))
		if rapid.IntRange(0, 5).Draw(t, "form") == 5 {
			batch = &corepb.ChannelBatch{Sender: batch.Sender, SenderEpoch: batch.SenderEpoch, Received: batch.Received}
		}
		sendBatches = append(sendBatches, func() { c.applyBatch(receiver, batch) })
		if rapid.IntRange(0, 3).Draw(t, "delayed") < 3 {
			c.applyBatch(receiver, batch)
		}
	}
	return sendBatches
}

// TestFormatIsPinned fails if the same log gives another root or stored state.
// After a release, such a change needs a new Version that still replays old entries.
func TestFormatIsPinned(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0, 1, 2)
	c.run("put:a/1:family:c/1 add:a/1:a", "a/1")
	c.run("follow:a/1:family add:b/1:a delete:a/1:a emit:b/1:claim", "a/1", "b/1")
	c.run("add:a/1:a fail:a/1", "a/1")
	c.reportResult(1, c.listIntents(1, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.applyItems(1, c.newOperation(wire.EffectAction_EFFECT_ACTION_PAUSE, nil))
	c.backUp(2)(2)
	c.submit(c.newCommand("add:a/1:a", "a/1", "b/1"))

	var digests []string
	for _, partition := range c.partitions {
		// The ledger is left out of the state: its artifact depends on the compressor's version.
		partition.store.Scan([]byte{state.ActivePrefix}, []byte{0xFF}, func(key, value []byte) bool {
			partition.scratch.Digester.AddBytes(key).AddBytes(value)
			return true
		})
		digests = append(digests, fmt.Sprintf("root %.12x state %.12x", partition.GetTree().GetRoot(), partition.scratch.Digester.Sum()))
	}
	require.Equal(t, []string{
		"root 79a19104b94129694ed6570c state c52f9e087b5aa3007ccba1ed",
		"root 04ea62ad1c16868e9aa6acbb state 54b112d80f3c034f6b4948aa",
		"root da54c6a349717db639f80085 state 3c093804e55f317838848223",
	}, digests)
}
