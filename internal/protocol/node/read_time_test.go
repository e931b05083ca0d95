package node_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const slowClockOffset = -200 * time.Millisecond

// timeQueries has the entities of each query. All but the last return their time.
var timeQueries = [][]string{{"home"}, {"remote"}, {"remote", "home"}, {"home"}}

const (
	queryFirstPartition = iota
	querySecondPartition
	queryBothPartitions
	queryWithoutTime
)

type timeModule struct{ emptyModule }

func (m timeModule) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return m, nil
}

func (timeModule) Invoke(invocation *execution.Invocation, _ execution.Host) (execution.Outcome, error) {
	if invocation.HandlerIndex == queryWithoutTime {
		return execution.Outcome{}, nil
	}
	const timeTag = 1<<3 | 1
	return execution.Outcome{Result: binary.LittleEndian.AppendUint64([]byte{timeTag}, uint64(invocation.UnixNanos)), HasReadTime: true}, nil
}

// startTimeCluster returns a cluster whose partitions share no node. Nodes 4 to 6 host the second, and node 7 none.
func startTimeCluster(t *testing.T) *testCluster {
	cluster := newClusterConfig()
	cluster.Nodes = append(cluster.Nodes, config.Peer{ID: 6}, config.Peer{ID: 7})
	cluster.PartitionReplicas, cluster.Placement.NamedGroups["remote"] = [][]group.NodeID{{1, 2, 3}, {4, 5, 6}}, 1
	cluster.ProtocolVersion = version.Fifth
	c := (&testCluster{t: t, scheduler: simloop.NewScheduler(1), config: cluster, loader: timeModule{}, hasRestartMarkers: true}).startMachines()
	manifest := &wire.Manifest{Module: "time", EntityTypes: []*wire.EntityType{{Name: "account"}}}
	for index, entityIDs := range timeQueries {
		handler := &wire.Handler{Name: fmt.Sprint("read_", index), Kind: wire.HandlerKind_HANDLER_KIND_QUERY}
		for _, id := range entityIDs {
			handler.Entities = append(handler.Entities, &wire.EntityDeclaration{EntityType: "account", IdTemplate: id})
		}
		manifest.Handlers = append(manifest.Handlers, handler)
	}
	deployment := c.newDeployment()
	deployment.GetDeploy().CompressedArtifact = execution.CompressArtifact(&wire.Artifact{Wasm: c.generateID(), Manifest: wire.Marshal(manifest)})
	c.machines[3].requireSuccess(deployment)
	c.scheduler.RunFor(5 * time.Second)
	return c
}

// readTime returns the time that a query has seen, or 0, and its latency.
func (c *testCluster) readTime(queryIndex int, isSessionRead bool) (unixNanos int64, latency time.Duration) {
	startTime := c.scheduler.GetElapsed()
	response := c.machines[7].requireSuccess(&wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{
		Module: "time", Handler: fmt.Sprint("read_", queryIndex), Home: "account:" + timeQueries[queryIndex][0], SessionConsistency: isSessionRead,
	}}})
	if len(response.Result) > 0 {
		unixNanos = int64(binary.LittleEndian.Uint64(response.Result[1:]))
	}
	return unixNanos, c.scheduler.GetElapsed() - startTime
}

func (c *testCluster) slowDownSecondPartition() {
	for _, m := range c.machines[4:7] {
		m.process.WallOffset = slowClockOffset
	}
}

func TestStrongReadOfAnotherPartitionHasNoEarlierTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isStepAfterRead, dropsConfirmations bool }{
		"skew": {}, "lost confirmations": {dropsConfirmations: true}, "step back": {isStepAfterRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTimeCluster(t)
			c.isDropped = func(_ group.NodeID, message network.Message) bool {
				return test.dropsConfirmations && message.Kind == network.KindTimeConfirmation
			}
			if !test.isStepAfterRead {
				c.slowDownSecondPartition()
			}
			first, _ := c.readTime(queryFirstPartition, false)
			c.slowDownSecondPartition()
			second, _ := c.readTime(querySecondPartition, false)
			require.GreaterOrEqual(t, second, first)
		})
	}
}

func TestOnlyAStrongReadOfTheTimeWaitsForTheSlowestClock(t *testing.T) {
	t.Parallel()
	const roundTripsTime = 30 * time.Millisecond
	c := startTimeCluster(t)
	requireDelay := func(expected time.Duration, queryIndex int, isSessionRead bool) {
		t.Helper()
		_, latency := c.readTime(queryIndex, isSessionRead)
		require.GreaterOrEqual(t, latency, expected)
		require.Less(t, latency, expected+roundTripsTime)
	}
	requireDelay(0, queryFirstPartition, false)

	c.slowDownSecondPartition()
	requireDelay(-slowClockOffset, queryFirstPartition, false)
	requireDelay(-slowClockOffset, queryBothPartitions, false)

	c.machines[6].killProcess()
	requireDelay(request.MaxClockLead, queryFirstPartition, false)
	requireDelay(0, queryFirstPartition, true)
	requireDelay(0, queryWithoutTime, false)
}
