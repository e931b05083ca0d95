package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// unlimitedMemory is a runner.Memory that always has a permit, and reports each run to its OutputWindow as a node does.
type unlimitedMemory struct{ *flow.OutputWindow }

func (unlimitedMemory) TryAcquirePermit() bool { return true }
func (unlimitedMemory) AcquirePermit() error   { return nil }
func (unlimitedMemory) RecordLargeRun()        {}
func (unlimitedMemory) ChargeOutput(int)       {}

// countRefusalsAfterRun runs one command that writes 12 rows of rowBytes. It then offers the same handler
// 20 small commands at once, so that no small run has yet lowered the estimate, and counts those that are refused.
func countRefusalsAfterRun(t *testing.T, rowBytes int) (refusedCount int) {
	c, outputs := newTestCluster(t, 1, 1, 1), &flow.OutputWindow{}
	g := c.groups[0]
	leader := g.getLeader()
	leader.config.Memory, leader.requests.Outputs = unlimitedMemory{outputs}, outputs
	require.NoError(t, leader.Restore(uint64(leader.appliedIndex)))
	g.elect(1, true)
	c.RunFor(time.Second)
	var steps []string
	for index := range 12 {
		steps = append(steps, fmt.Sprintf("fill:a/2:%d:%d", index, rowBytes))
	}
	response := c.call(c.newCommand(strings.Join(steps, " "), "a/2"))
	c.requireResult("", response)
	require.Nil(t, response.Rejection)
	var calls []*pendingCall
	for range 20 {
		calls = append(calls, c.start(c.newCommand("add:a/1:a", "a/1")))
	}
	for _, call := range calls {
		if call.waitForResponse().Code != wire.Code_CODE_OK {
			require.Equal(t, wire.Code_CODE_OVERLOADED, call.Code, call.Message)
			require.Contains(t, call.Message, "large writes")
			refusedCount++
		}
	}
	return refusedCount
}

func TestSmallCommandsAreAdmittedAfterALargeRunOfTheirHandler(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRefusalsAfterRun(t, 10))
	refusedCount := countRefusalsAfterRun(t, 250_000)
	knownbug.ExpectFailure(t, "large_run_refuses_small_commands", func() error {
		if refusedCount > 0 {
			return fmt.Errorf("%d small commands were overloaded after one run that wrote 3 MB, expected none", refusedCount)
		}
		return nil
	})
}
