package partition

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/node/indexquery"
)

const scanScript = "index:by_tag:::10 "

// cutCluster has two partitions with an empty index, and the coordinator of a node that is linkDelay from their leaders.
type cutCluster struct {
	*testCluster
	coordinator *indexquery.Coordinator
	linkDelay   time.Duration
}

func newCutCluster(t *testing.T) *cutCluster {
	c := &cutCluster{testCluster: newTestCluster(t, 1, 2, 3)}
	c.deployArtifact(coretest.NewIndexedArtifact("by_tag=tags"), 2)
	c.RunFor(3 * time.Second)
	c.coordinator = &indexquery.Coordinator{
		Loop: c.NewProcess().NewLoop("router"), PartitionCount: len(c.groups),
		Route: func(message *wire.Request, respond func(*wire.Response)) {
			c.Schedule(c.linkDelay, func() {
				c.groups[message.Group].getLeader().Handle(message, func(response *wire.Response) {
					c.Schedule(c.linkDelay, func() { respond(response) })
				})
			})
		},
	}
	return c
}

func (c *cutCluster) deployArtifact(artifact *wire.Artifact, controlIndex uint64) {
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: controlIndex}
	for _, g := range c.groups {
		require.Equal(c.t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}).Code)
		require.Equal(c.t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}).Code)
	}
}

func (c *cutCluster) deployOtherModule() {
	other, manifest := coretest.NewArtifact("other"), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(other.Manifest))
	manifest.Module = "other" // Only a module beside another is charged for long runs.
	other.Manifest = wire.Marshal(manifest)
	c.deployArtifact(other, 3)
}

// runScan runs a strong query with its home on partition 0, which scans the index and then runs script.
func (c *cutCluster) runScan(script string) *wire.Response {
	call := &pendingCall{cluster: c.testCluster}
	c.coordinator.HandleQuery(newQuery(scanScript+script, "a/1"), func(response *wire.Response) { call.Response = response })
	return call.waitForResponse()
}

// formatRemoteReads returns a script of readCount undeclared reads on partition 1.
func formatRemoteReads(readCount int) string {
	steps := make([]string, readCount)
	for index := range steps {
		steps[index] = fmt.Sprintf("get:b/1:%d", index)
	}
	return strings.Join(steps, " ")
}

func TestScanDoesNotPrecedeAnEarlierStrongReadOfItsEntity(t *testing.T) {
	c := newCutCluster(t)
	c.groups[0].getLeader().setClock(slowClockOffset, true)
	readUnixNanos := parseRunTime(t, c.call(newQuery(timeScript, "b/1")))
	response := c.runScan("get:b/1:a " + timeScript)
	response.Result = bytes.TrimPrefix(response.Result, []byte("- "))
	scanUnixNanos := parseRunTime(t, response)
	require.GreaterOrEqual(t, scanUnixNanos, readUnixNanos)
	require.GreaterOrEqual(t, parseRunTime(t, c.call(newQuery(timeScript, "a/1"))), scanUnixNanos)
}

func TestScanWaitsOnceForTheSkewOfTheClocks(t *testing.T) {
	c := newCutCluster(t)
	c.groups[0].getLeader().setClock(slowClockOffset, true)
	startTime := c.GetElapsed()
	response := c.runScan(formatRemoteReads(30))
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
	require.Less(t, c.GetElapsed()-startTime, -2*slowClockOffset)
	token, err := session.Decode(response.SessionToken)
	require.NoError(t, err)
	require.NotEmpty(t, token.GetPositions(1))
}

func TestRetryOfASlowScanBeginsWithItsDiscoveredReads(t *testing.T) {
	const linkDelay, maxTryCount = 15 * time.Millisecond, 5
	c := newCutCluster(t)
	c.linkDelay, c.getReplicaDelays = linkDelay, func(group.NodeID, group.ID) []time.Duration { return []time.Duration{linkDelay} }
	response := c.runScan(formatRemoteReads(64))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
	for tryCount := 1; tryCount < maxTryCount && response.Code != wire.Code_CODE_OK; tryCount++ {
		response = c.runScan(formatRemoteReads(64))
	}
	c.requireResult(strings.Repeat("- ", 63)+"-", response)

	// The retry has only the keys of the earlier reads.
	require.Equal(t, wire.Code_CODE_OK, c.call(c.newCommand("put:b/1:0:new", "b/1")).Code)
	c.requireResult("new"+strings.Repeat(" -", 63), c.runScan(formatRemoteReads(64)))
}

func TestScanIsNotThrottledByItsOwnEarlierRuns(t *testing.T) {
	c := newCutCluster(t)
	c.deployOtherModule()
	script := "burn " + formatRemoteReads(30)
	c.requireResult(strings.Repeat("- ", 29)+"-", c.runScan(script))
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.runScan(script).Code, "the runs must be charged")
}

func TestFirstLongRunOfAScanIsThrottledAsANewRequest(t *testing.T) {
	c := newCutCluster(t)
	c.deployOtherModule()
	script, code := "get:b/1:0 burn", wire.Code_CODE_OK
	// Each run owes 184 ms, and a version is throttled beyond 1 s.
	for runCount := 0; runCount < 20 && code == wire.Code_CODE_OK; runCount++ {
		code = c.runScan(script).Code
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, code)
	c.requireResult("-", c.runScan("get:b/1:0"))
}
