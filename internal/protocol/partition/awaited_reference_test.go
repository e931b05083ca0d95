package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

func (c *testCluster) deployReferenceTables() {
	artifact, manifest := coretest.NewArtifact("v2"), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	coretest.AddReferenceTables(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: 2}
	for _, g := range c.groups {
		require.Equal(c.t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}).Code)
		require.Equal(c.t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}).Code)
	}
}

// Each cold start has the logs of one moment between the decision of a change and its receipt.
func TestColdStartOnOldDisksServesNoReferenceVersionBeforeAKeptReceipt(t *testing.T) {
	const stepDuration = 500 * time.Microsecond
	cutCount := 0
	for delay := time.Duration(0); ; delay += stepDuration {
		c := newTestCluster(t, 1, 3, 3)
		c.deployReferenceTables()
		publishScript := func(script string) *pendingCall {
			request := c.newCommand(script, "a/1")
			request.Operation = &wire.Request_Command{Command: coretest.NewPublishCommand(request.GetCommand().Id, script)}
			return c.start(request)
		}
		require.Equal(t, wire.Code_CODE_OK, publishScript("put:@fees:k:old").waitForResponse().Code)
		c.RunFor(time.Second)
		update := publishScript("put:@fees:k:new")
		if c.RunFor(delay); update.Response != nil {
			break
		}
		var entryCounts []int
		for _, g := range c.groups {
			entryCounts = append(entryCounts, len(g.log))
		}
		if receipt := update.waitForResponse().Receipt; receipt.LogIndex > uint64(entryCounts[receipt.Partition]) {
			continue
		}
		cutCount++
		for index, g := range c.groups {
			g.rollBack(entryCounts[index])
			g.beginEpoch(2)
			g.commitInterval = 300 * time.Millisecond // The publication then outlasts the fence.
		}
		var reads []*pendingCall
		for range 60 {
			for _, entityID := range []string{"a/1", "b/1", "c/1"} {
				reads = append(reads, c.start(c.newCommand("get:@fees:k", entityID)), c.start(newQuery("get:@fees:k", entityID)))
			}
			c.RunFor(100 * time.Millisecond)
		}
		for index, read := range reads {
			if response := read.waitForResponse(); response.Code == wire.Code_CODE_OK || index >= len(reads)-6 {
				c.requireResult("new", response)
			}
		}
	}
	require.GreaterOrEqual(t, cutCount, 4)
}
