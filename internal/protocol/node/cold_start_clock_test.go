package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// rebootAll runs the cluster for 10 s after a power loss, with every clock wrong by clockError.
func (c *testCluster) rebootAll(clockError time.Duration) {
	for _, m := range c.machines[1:] {
		m.killProcess()
		m.startProcess()
		m.process.WallOffset = clockError
	}
	c.scheduler.RunFor(10 * time.Second)
}

// loseCommand restores all disks to a minute before an acknowledged command, and boots them with clockError.
func (c *testCluster) loseCommand(clockError time.Duration) *wire.Request {
	c.machines[1].requireSuccess(c.newCommand())
	c.scheduler.RunFor(time.Minute)
	oldDisks := map[*machine]*simdisk.Disk{}
	for _, m := range c.machines[1:] {
		oldDisks[m] = m.disk.Clone()
	}
	c.scheduler.RunFor(time.Minute)
	lost := c.newCommand()
	c.machines[1].requireSuccess(lost.CloneVT())
	for m, disk := range oldDisks {
		m.disk = disk
	}
	c.rebootAll(clockError)
	return lost
}

// retryLostCommand corrects and confirms the clocks after loseCommand, and returns the code of a retry.
func retryLostCommand(t *testing.T, clockError time.Duration) wire.Code {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	lost := c.loseCommand(clockError)
	for _, m := range c.machines[1:] {
		m.process.WallOffset = 0
		require.NoError(t, m.ConfirmClock())
	}
	c.scheduler.RunFor(10 * time.Second)
	c.machines[1].requireSuccess(c.newCommand())
	return c.machines[1].sendRequest(lost).Code
}

func TestColdStartBeforeTheLogTimeRefusesALostCommand(t *testing.T) {
	require.Equal(t, wire.Code_CODE_TOO_OLD, retryLostCommand(t, -8*time.Hour))
}

func TestFutureLogTimeOfOnePartitionDoesNotBlockAColdStart(t *testing.T) {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	leader := c.machines[1]
	leader.process.WallOffset = time.Hour
	require.NoError(t, leader.ConfirmClock())
	leader.requireSuccess(c.newCommand())
	leader.process.WallOffset = 0
	require.NoError(t, leader.ConfirmClock())
	c.scheduler.RunFor(time.Minute)
	require.Greater(t, int64(leader.getLogTime()), c.scheduler.GetUnixNanos())

	c.rebootAll(0)
	query := &wire.Query{Module: "empty", Handler: "read", Home: "account:home"}
	leader.requireSuccess(&wire.Request{Operation: &wire.Request_Query{Query: query}})
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, leader.sendRequest(c.newCommand()).Code)
}

func TestCorrectionOfSlowClocksRaisesTheFence(t *testing.T) {
	require.Equal(t, wire.Code_CODE_TOO_OLD, retryLostCommand(t, -time.Minute))
}

func TestLimitSlowClocksThatAreNeverCorrectedAdmitASecondRun(t *testing.T) {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	lost := c.loseCommand(-time.Minute)
	c.scheduler.RunFor(time.Minute)
	code := c.machines[1].sendRequest(lost).Code
	knownbug.ExpectLimit(t, "K4", func() error {
		if code == wire.Code_CODE_OK {
			return fmt.Errorf("the retry of a lost command got %s, expected %s", code, wire.Code_CODE_TOO_OLD)
		}
		return nil
	})
}

func TestLimitCommonFastClockStaysInTheFence(t *testing.T) {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	c.rebootAll(8 * time.Hour)
	c.rebootAll(0)
	knownbug.ExpectLimit(t, "K4", func() error {
		if response := c.machines[1].sendRequest(c.newCommand()); response.Code != wire.Code_CODE_OK {
			return fmt.Errorf("a command got %s after every clock was corrected: %s", response.Code, response.Message)
		}
		return nil
	})
}
