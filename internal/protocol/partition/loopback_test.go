package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// activateChangedManifest deploys the test module, after changeManifest, on every partition.
func (c *testCluster) activateChangedManifest(changeManifest func(*wire.Manifest)) {
	artifact, manifest := coretest.NewArtifact("changed"), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	changeManifest(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	c.lastSerial++
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2, ControlIndex: c.lastSerial}
	for _, g := range c.groups {
		c.requireResult("", g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}))
		c.requireResult("", g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}))
	}
}

// activateCallee deploys a module whose command run1 has the last entity lastEntityID.
func (c *testCluster) activateCallee(lastEntityID string) {
	c.activateChangedManifest(func(manifest *wire.Manifest) {
		manifest.Module = "callee"
		coretest.AddImports(manifest)
		run1 := manifest.Handlers[2]
		run1.Entities = append(run1.Entities, &wire.EntityDeclaration{EntityType: "account", IdTemplate: lastEntityID})
	})
}

// beginLoopbackAttempt returns once partition 0 has executed the entry that sends a prepare to itself.
func (c *testCluster) beginLoopbackAttempt() {
	c.activateCallee("b/total")
	c.activateChangedManifest(func(manifest *wire.Manifest) {
		manifest.Module = "caller"
		coretest.AddImports(manifest, "callee")
		manifest.Handlers[2].Calls = []*wire.CallDeclaration{{
			ImportName: "callee/run1", EntityCount: 1, Arguments: []*wire.CallArgument{{FieldPath: "id0", Template: "{id0}"}},
		}}
	})
	c.activateChangedManifest(func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "caller") })
	// The first run throttles its decider, so the restart with the home's row returns to the queue.
	c.requireResult("", c.call(c.newCommand("send:a/2:caller:burn,add.a/2.undeclared", "a/1")))
	c.RunFor(20 * time.Millisecond)
	home := c.groups[0].getLeader()
	c.activateCallee("a/total")
	require.True(c.t, c.RunUntil(time.Second, func() bool { return home.machine.GetChannels().GetChannel(0) != nil }))
}

func (c *testCluster) requireLoopbackSendRanOnce() {
	c.RunFor(time.Second)
	c.requireResult("1", c.call(newQuery("get:a/2:undeclared", "a/2")))
	machine := c.groups[0].getLeader().machine
	require.Zero(c.t, machine.GetStatus().PendingAttemptCount)
	require.Equal(c.t, uint64(1), machine.GetChannels().GetChannel(0).GetAcknowledged().GetSequence())
	require.Empty(c.t, c.faults)
}

func TestThrottledSendRunsAfterItsCalleeMovesToTheHome(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Second, version.Third} {
		c := newTestClusterAtVersion(t, 1, 2, 3, protocolVersion)
		c.beginLoopbackAttempt()
		c.requireLoopbackSendRanOnce()
	}
}

func TestStoredLoopbackPrepareIsDeliveredByTheNextLeader(t *testing.T) {
	for _, isColdStart := range []bool{false, true} {
		c := newTestClusterAtVersion(t, 1, 2, 3, version.Second)
		c.beginLoopbackAttempt()
		g := c.groups[0]
		require.Zero(t, g.getLeader().machine.GetChannels().GetChannel(0).GetReceived().GetSequence())
		if g.elect(2, true); isColdStart {
			g.beginEpoch(2)
			c.RunFor(2 * time.Second)
		}
		c.requireLoopbackSendRanOnce()
	}
}
