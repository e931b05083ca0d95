package core

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	startUnixNanos = 1_798_761_600 * int64(time.Second)
	retention      = time.Hour
)

// testCluster runs one Machine for each partition, and lets the test carry their channel batches.
type testCluster struct {
	// dedupRetention replaces retention unless it is 0.
	dedupRetention time.Duration

	t          require.TestingT
	placement  placement.Table
	partitions []*testPartition
	unixNanos  int64
	lastSerial uint64
	// protocolVersion is written into each entry.
	protocolVersion uint32
	// callers are written into each entry.
	callers [][]byte
	// observedLeaves are those of all entries.
	observedLeaves []state.ObservedLeaf
	// mayVisitRows is written into each entry.
	mayVisitRows bool
	// checksInvariants makes each entry read the whole store.
	checksInvariants bool
}

type testPartition struct {
	*Machine
	store *kvtest.Store
	log   []group.Entry
	// elapsed is the monotonic time since the last entry.
	elapsed     time.Duration
	completions map[uint64]state.Result
}

// newTestCluster puts the entities "a/...", "b/..." and so on, on partitions, and deploys version v1.
func newTestCluster(t require.TestingT, partitions ...group.ID) *testCluster {
	return newTestClusterAtVersion(t, version.Supported.Newest, partitions...)
}

func newTestClusterAtVersion(t require.TestingT, protocolVersion uint32, partitions ...group.ID) *testCluster {
	c := &testCluster{t: t, placement: coretest.NewPlacement(len(partitions), partitions...), unixNanos: startUnixNanos}
	c.protocolVersion = protocolVersion
	for index := range partitions {
		c.partitions = append(c.partitions, &testPartition{store: kvtest.NewStore(), completions: map[uint64]state.Result{}})
		c.reopen(group.ID(index))
		c.applyEntry(group.ID(index), group.Entry{Epoch: &group.Epoch{ID: 1, FirstIndex: 1, UnixNanos: c.unixNanos, Genesis: true}})
	}
	c.deploy("v1", 1)
	return c
}

func (c *testCluster) openMachine(id group.ID, store *kvtest.Store, appliedIndex uint64) *Machine {
	machine, err := Open(Config{Partition: id, Placement: &c.placement, Store: store, Loader: coretest.Loader{}}, appliedIndex)
	require.NoError(c.t, err)
	return machine
}

func (c *testCluster) reopen(id group.ID) {
	partition := c.partitions[id]
	partition.Machine = c.openMachine(id, partition.store, uint64(len(partition.log)))
}

// backUp returns a function that restores the present state of a partition, and begins epochID.
func (c *testCluster) backUp(id group.ID) func(epochID uint64) {
	partition := c.partitions[id]
	store, entryCount := partition.store.Clone(), len(partition.log)
	return func(epochID uint64) {
		partition.store, partition.log = store.Clone(), partition.log[:entryCount]
		c.reopen(id)
		c.applyEntry(id, group.Entry{Epoch: &group.Epoch{ID: epochID, FirstIndex: uint64(entryCount + 1), UnixNanos: c.unixNanos}})
		c.advanceTime(2 * time.Second)
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	c.unixNanos += int64(duration)
	for _, partition := range c.partitions {
		partition.elapsed += duration
	}
}

func (c *testCluster) deploy(version string, controlIndex uint64) {
	stage, activation := coretest.NewDeployment(version, controlIndex)
	for index := range c.partitions {
		results := c.applyItems(group.ID(index),
			&corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}},
			&corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
		require.Equal(c.t, []state.Result{{}, {}}, results)
	}
}

func (c *testCluster) applyEntry(id group.ID, entry group.Entry) []state.Result {
	partition := c.partitions[id]
	entry.Index = uint64(len(partition.log) + 1)
	partition.log = append(partition.log, entry)
	applied, err := partition.Apply(entry)
	require.NoError(c.t, err)
	if c.checksInvariants {
		require.NoError(c.t, partition.checkInvariants(partition.store))
	}
	c.observedLeaves = append(c.observedLeaves, applied.ObservedLeaves...)
	for _, completion := range applied.Completions {
		require.NotContains(c.t, partition.completions, completion.Attempt, "attempt ended twice")
		partition.completions[completion.Attempt] = completion.Result
	}
	return append([]state.Result(nil), applied.Results...)
}

func (c *testCluster) applyItems(id group.ID, items ...*corepb.Item) []state.Result {
	c.advanceTime(time.Microsecond)
	partition := c.partitions[id]
	entry := &corepb.Entry{
		Version: c.protocolVersion, UnixNanos: c.unixNanos, ElapsedNanos: int64(partition.elapsed), DedupRetentionNanos: int64(cmp.Or(c.dedupRetention, retention)),
		Seed: binary.BigEndian.AppendUint64(nil, uint64(c.unixNanos)), Items: items, Callers: c.callers, MayVisitRows: c.mayVisitRows,
	}
	partition.elapsed = 0
	return c.applyEntry(id, group.Entry{Data: wire.Marshal(entry)})
}

func (c *testCluster) makeID() []byte {
	c.lastSerial++
	return coretest.MakeID(c.unixNanos, c.lastSerial)
}

func (c *testCluster) newCommand(script string, entityIDs ...string) *wire.Command {
	return coretest.NewCommand(c.makeID(), script, entityIDs...)
}

func makeCommandItem(command *wire.Command) *corepb.Item {
	return &corepb.Item{Operation: &corepb.Item_Command{Command: command}}
}

// submit applies command on its home, and delivers no message.
func (c *testCluster) submit(command *wire.Command) state.Result {
	return c.applyItems(c.placement.GetPartition(command.Home), makeCommandItem(command))[0]
}

// getFinalResult follows result through the attempts that have ended on the partition of home.
func (c *testCluster) getFinalResult(home string, result state.Result) state.Result {
	for {
		next, found := c.partitions[c.placement.GetPartition(home)].completions[result.PendingAttempt]
		if !found {
			return result
		}
		result = next
	}
}

// execute submits command and delivers every message.
func (c *testCluster) execute(command *wire.Command) state.Result {
	result := c.submit(command)
	c.deliverAll()
	return c.getFinalResult(command.Home, result)
}

// run executes a new command, which must commit, and returns its result or its rejection code.
func (c *testCluster) run(script string, entityIDs ...string) string {
	return c.formatResult(c.execute(c.newCommand(script, entityIDs...)))
}

func (c *testCluster) formatResult(result state.Result) string {
	require.NotNil(c.t, result.Record, "%+v", result)
	return string(result.Record.Result) + result.Record.Rejection.GetCode()
}

// buildBatch returns every unacknowledged message from sender to receiver.
func (c *testCluster) buildBatch(sender, receiver group.ID) *corepb.ChannelBatch {
	return c.partitions[sender].BuildChannelBatch(receiver, 0, math.MaxUint64, math.MaxInt).CloneVT()
}

func (c *testCluster) applyBatch(receiver group.ID, batch *corepb.ChannelBatch) {
	c.applyItems(receiver, &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch}})
}

func (c *testCluster) deliver(sender, receiver group.ID) {
	c.applyBatch(receiver, c.buildBatch(sender, receiver))
}

// deliverAll delivers messages and acknowledgements, and awaits scheduled runs, until none is left.
func (c *testCluster) deliverAll() {
	for delivered := true; delivered; {
		delivered = false
		for senderIndex, sender := range c.partitions {
			for receiverIndex, receiver := range c.partitions {
				channel := sender.channels.GetChannel(group.ID(receiverIndex))
				if channel.GetSent().GetSequence() > channel.GetAcknowledged().GetSequence() && !sender.channels.IsHalted() && !receiver.channels.IsHalted() {
					c.deliver(group.ID(senderIndex), group.ID(receiverIndex))
					c.deliver(group.ID(receiverIndex), group.ID(senderIndex))
					delivered = true
				}
			}
		}
		delivered = delivered || c.awaitScheduledRun()
	}
}

// awaitScheduledRun applies an entry after the time of one scheduled run, and reports whether there was one.
func (c *testCluster) awaitScheduledRun() bool {
	for index, partition := range c.partitions {
		if unixNanos, isScheduled := partition.waiters.FindNextSchedule(partition.metadata.LogUnixNanos, math.MaxInt64); isScheduled {
			c.advanceTime(time.Duration(max(unixNanos-c.unixNanos, 0)))
			c.applyItems(group.ID(index))
			return true
		}
	}
	return false
}

// requireIdle requires that no lock, attempt or message is left, and that no partition has halted.
func (c *testCluster) requireIdle() {
	for _, partition := range c.partitions {
		status := partition.GetStatus()
		require.Empty(c.t, status.HaltReason)
		require.Zero(c.t, status.LockCount+status.PendingAttemptCount)
		require.Empty(c.t, readPairs(partition.store, state.HoldPrefix, state.HoldPrefix+1))
		require.Empty(c.t, readPairs(partition.store, state.MessagePrefix, state.MessagePrefix+1))
	}
}

func readPairs(store *kvtest.Store, startPrefix, endPrefix byte) map[string]string {
	pairs := map[string]string{}
	store.Scan([]byte{startPrefix}, []byte{endPrefix}, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	})
	return pairs
}
