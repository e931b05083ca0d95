package partition

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// loseMajority leaves only survivor running, with log and without a leader.
func (g *testGroup) loseMajority(survivor *testReplica, log []group.Entry) {
	g.status.Leader, g.isStalled, survivor.isolatedLog = 0, true, log
	for _, replica := range g.replicas {
		replica.isIsolated = true
		if replica.UpdateStatus(g.status); replica != survivor {
			replica.dropMachine()
		}
	}
}

// commitDependentIntent makes an intent of partition 0 depend on entries of partition 1 that are not archived.
func (c *gatedCluster) commitDependentIntent() {
	c.isFailing[1] = true
	c.commitCommand("put:b/1:a:original", "b/1")
	c.commitCommand("add:b/2:a emit:a/1:claim", "b/2", "a/1")
	c.requireCallCount(0)
	c.isFailing[1] = false
}

// replayArchive returns the tree size after the archived entries of partition.
func (c *gatedCluster) replayArchive(partition group.ID) uint64 {
	machine, err := core.Open(core.Config{Partition: partition, Placement: &c.config.Placement, Store: kvtest.NewStore(), Loader: coretest.Loader{}}, 0)
	require.NoError(c.t, err)
	for entry, err := range ledger.NewArchiveAt(c.store).ReadEntries(c.t.Context(), partition, 0, ledger.Position{}) {
		require.NoError(c.t, err)
		_, err = replay.Apply(machine, entry)
		require.NoError(c.t, err)
	}
	return machine.GetTree().GetSize()
}

func TestSurvivorArchivesTheReleasedTail(t *testing.T) {
	for name, test := range map[string]struct {
		survivorIndex int
		missesCommits bool
	}{"deposed leader": {0, false}, "follower": {1, false}, "follower that missed the commits": {1, true}} {
		t.Run(name, func(t *testing.T) {
			c := newGatedCluster(t, version.Supported.Newest)
			g := c.groups[1]
			survivor := g.replicas[test.survivorIndex]
			survivor.isIsolated, c.isFailing[1] = test.missesCommits, true
			for range auditlog.MaxSegmentLeafCount/200 + 1 { // The tail needs two segments.
				for range 199 {
					c.start(c.newCommand("add:b/3:a", "b/3"))
				}
				c.commitCommand("add:b/3:a", "b/3")
			}
			c.commitDependentIntent()
			treeSize, committed := g.getLeader().machine.GetTree().GetSize(), survivor.outputs.Committed
			g.loseMajority(survivor, g.log)
			c.requireCallCount(1)
			require.Equal(t, treeSize, c.replayArchive(1))
			require.Equal(t, committed.AuditRoot, survivor.machine.GetTree().GetRoot())

			writeCount := c.writeCounts[1]
			c.commitCommand("emit:a/1:next", "a/1")
			c.requireCallCount(2)
			require.Equal(t, writeCount, c.writeCounts[1])
		})
	}
}

func TestSurvivorWithoutTheReleasedTailArchivesNothing(t *testing.T) {
	for name, changeEntry := range map[string]func(entry *group.Entry){
		"missing entries": nil,
		"another term": func(entry *group.Entry) {
			entry.Data = slices.Concat(entry.Data, wire.Marshal(&corepb.Entry{Term: 1}))
		},
		"another root": func(entry *group.Entry) {
			entry.Data = bytes.ReplaceAll(entry.Data, []byte("original"), []byte("diverged"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newGatedCluster(t, version.Supported.Newest)
			g, writeCount := c.groups[1], c.writeCounts[1]
			survivor := g.replicas[1]
			survivor.isIsolated = true
			c.commitDependentIntent()
			log := slices.Clone(g.log[:survivor.appliedIndex])
			for _, entry := range g.log[len(log):] {
				if changeEntry != nil {
					changeEntry(&entry)
					log = append(log, entry)
				}
			}
			g.loseMajority(survivor, log)
			c.requireCallCount(0)
			c.requireAwaited(1)
			require.Equal(t, writeCount, c.writeCounts[1])
		})
	}
}

func TestSurvivorAsksForTheCausesOfItsOwnTail(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.groups[1].replicas[1].isIsolated, c.groups[2].replicas[1].isIsolated, c.isFailing[2] = true, true, true
	c.commitCommand("add:c/1:a add:b/1:b", "c/1", "b/1")
	c.commitDependentIntent()
	c.isFailing[2] = false
	for _, g := range c.groups[1:] {
		g.loseMajority(g.replicas[1], g.log)
	}
	c.requireCallCount(1)
}

func TestRestartedFollowerPublishesWhatItsLogHasMarked(t *testing.T) {
	c := newGatedCluster(t, version.Supported.Newest)
	c.commitCommand("add:b/1:a add:a/1:a", "b/1", "a/1")
	c.RunFor(settleTime)
	survivor := c.groups[1].replicas[1]
	c.groups[1].loseMajority(survivor, nil)
	require.NoError(t, survivor.Restore(uint64(survivor.appliedIndex)))
	*c.frontier = *checkpoint.NewFrontier(len(c.groups))
	c.groups[2].elect(2, true)
	c.commitCommand("emit:a/1:claim", "a/1")
	c.requireCallCount(1)
}
