package node_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
)

// startTwoPartitionCluster has five replicas, and a module with the commands "single" and "cross" and the query "read".
func startTwoPartitionCluster(t *testing.T, protocolVersion uint32, dedupRetention time.Duration) *testCluster {
	c := startConfiguredCluster(t, 1, &config.Cluster{
		ID: "test", ProtocolVersion: protocolVersion, DisableBalancing: true, DedupRetention: config.Duration(dedupRetention),
		Nodes:             []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}},
		Placement:         placement.Table{RootPartitionCount: 2, NamedGroups: map[string]group.ID{"home": 0, "other": 1}},
		PartitionReplicas: [][]group.NodeID{{1, 2, 3, 4, 5}, {2, 1, 3, 4, 5}}, ControlReplicas: []group.NodeID{5, 1, 2},
	})
	c.deployTwoPartitionModule()
	return c
}

func (c *testCluster) deployTwoPartitionModule() {
	home := &wire.EntityDeclaration{EntityType: "account", IdTemplate: "home"}
	other := &wire.EntityDeclaration{EntityType: "account", IdTemplate: "other"}
	artifact := execution.CompressArtifact(&wire.Artifact{Wasm: c.generateID(), Manifest: wire.Marshal(&wire.Manifest{
		Module: "empty", EntityTypes: []*wire.EntityType{{Name: "account"}},
		Handlers: []*wire.Handler{
			{Name: "single", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Entities: []*wire.EntityDeclaration{home}},
			{Name: "cross", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Entities: []*wire.EntityDeclaration{home, other}},
			{Name: "read", Kind: wire.HandlerKind_HANDLER_KIND_QUERY, Entities: []*wire.EntityDeclaration{home}},
		},
	})})
	c.machines[1].requireSuccess(&wire.Request{Operation: &wire.Request_Deploy{
		Deploy: &wire.DeployRequest{OperationId: c.generateID(), CompressedArtifact: artifact},
	}})
}

// countRoundTrips returns the median number of round trips between nodes for each handler.
func countRoundTrips(t *testing.T, protocolVersion uint32) map[string]float64 {
	const oneWayDelay, requestCount = 20 * time.Millisecond, 21
	c := startTwoPartitionCluster(t, protocolVersion, time.Hour)
	leader := c.machines[1]
	c.addedDelay = oneWayDelay - time.Millisecond
	c.scheduler.RunFor(5 * time.Second)

	counts := map[string]float64{}
	for _, handler := range []string{"single", "cross", "read"} {
		var samples []float64
		for range requestCount {
			request := c.newCommand()
			if request.GetCommand().Handler = handler; handler == "read" {
				request.Operation = &wire.Request_Query{Query: &wire.Query{Module: "empty", Handler: handler, Home: "account:home"}}
			}
			startTime := c.scheduler.GetElapsed()
			leader.requireSuccess(request)
			// Syncs and timers take less than a one-way delay together.
			samples = append(samples, math.Floor(float64(c.scheduler.GetElapsed()-startTime)/float64(oneWayDelay))/2)
			c.scheduler.RunFor(7 * oneWayDelay)
		}
		slices.Sort(samples)
		counts[handler] = samples[requestCount/2]
	}
	return counts
}

func TestClaimTakesOneRoundTripAndThreeAcrossPartitions(t *testing.T) {
	require.Equal(t, map[string]float64{"single": 1, "cross": 3, "read": 1}, countRoundTrips(t, version.Supported.Newest))
}
