package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func requireSameRecord(t *testing.T, expected, actual state.Result) {
	t.Helper()
	require.NotNil(t, actual.Record, "%+v", actual)
	require.True(t, actual.Replayed)
	require.Equal(t, wire.Marshal(expected.Record), wire.Marshal(actual.Record))
}

func TestRetryReturnsTheFirstReceipt(t *testing.T) {
	c := newTestCluster(t, 0)
	command := c.newCommand("add:a/1:a", "a/1")
	results := c.applyItems(0, makeCommandItem(command), makeCommandItem(command), makeCommandItem(c.newCommand("add:a/1:a", "a/1")))
	requireSameRecord(t, results[0], results[1])
	c.reopen(0)
	requireSameRecord(t, results[0], c.submit(command))
	require.Equal(t, "2", c.run("get:a/1:a", "a/1"))

	receipt := results[0].Record.Receipt
	receipt.CommandId = command.Id
	proof, err := c.partitions[0].GetTree().Prove(receipt.LeafIndex, receipt.TreeSize)
	require.NoError(t, err)
	require.NoError(t, audit.VerifyProof(proof, receipt))
}

func TestRejectionIsRecordedAndDiscardsChanges(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a add:b/1:a emit:b/1:k fail:a/1", "a/1", "b/1")
	first := c.execute(command)
	require.Equal(t, "rejected", c.formatResult(first))
	requireSameRecord(t, first, c.submit(command))
	require.Equal(t, "- -", c.run("get:a/1:a get:b/1:a", "a/1", "b/1"))
	require.Empty(t, c.partitions[1].outboxes.ListOutboxes())
}

func TestIDWithAnotherRequestConflicts(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a", "a/1", "b/1")
	other := coretest.NewCommand(command.Id, "add:a/1:b", "a/1", "b/1")
	c.submit(command)
	require.Equal(t, wire.Code_CODE_ID_CONFLICT, c.submit(other).Code, "while the attempt is undecided")
	c.deliverAll()
	require.Equal(t, wire.Code_CODE_ID_CONFLICT, c.submit(other).Code)
	require.Equal(t, "1", c.formatResult(c.submit(coretest.NewCommand(command.Id, "add:a/2:a", "a/2"))), "an ID is scoped to its home")
}

func TestIDWithAnotherHomeConflicts(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a", "a/1")
	require.Equal(t, "1", c.formatResult(c.submit(command)))
	result := c.submit(coretest.NewCommand(command.Id, "add:b/1:a", "b/1"))
	knownbug.ExpectFailure(t, "same_id_other_home_runs_again", func() error {
		if result.Code != wire.Code_CODE_ID_CONFLICT {
			return fmt.Errorf("the second request has code %v, expected a conflict", result.Code)
		}
		return nil
	})
}

func TestInvalidCommandsAreRefused(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	for name, testCase := range map[string]struct {
		change       func(*wire.Command)
		expectedCode wire.Code
	}{
		"short ID":          {func(command *wire.Command) { command.Id = command.Id[:4] }, wire.Code_CODE_INVALID_REQUEST},
		"UUIDv4":            {func(command *wire.Command) { command.Id[6] = 0x40 }, wire.Code_CODE_INVALID_REQUEST},
		"other home":        {func(command *wire.Command) { command.Home = "account:a/2" }, wire.Code_CODE_INVALID_REQUEST},
		"remote home":       {func(command *wire.Command) { command.Home = "account:b/1" }, wire.Code_CODE_INVALID_REQUEST},
		"malformed payload": {func(command *wire.Command) { command.Payload = []byte{0xFF} }, wire.Code_CODE_INVALID_REQUEST},
		"unknown module":    {func(command *wire.Command) { command.Module = "other" }, wire.Code_CODE_NOT_FOUND},
		"callback":          {func(command *wire.Command) { command.Handler = "record" }, wire.Code_CODE_NOT_FOUND},
		"query":             {func(command *wire.Command) { command.Handler = "read1" }, wire.Code_CODE_NOT_FOUND},
	} {
		command := c.newCommand("add:a/1:a", "a/1")
		testCase.change(command)
		require.Equal(t, testCase.expectedCode, c.applyItems(0, makeCommandItem(command))[0].Code, name)
	}
	require.False(t, c.partitions[0].dedup.HasDedupRecords())
}

func TestCollectedIDIsTooOld(t *testing.T) {
	c := newTestCluster(t, 0)
	command := c.newCommand("add:a/1:a", "a/1")
	first := c.submit(command)
	c.advanceTime(retention - time.Second)
	requireSameRecord(t, first, c.submit(command))
	c.advanceTime(time.Minute)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.submit(command).Code)
	require.Empty(t, readPairs(c.partitions[0].store, state.DedupPrefix, state.DedupPrefix+1))
	require.False(t, c.partitions[0].dedup.HasDedupRecords())

	c.unixNanos -= int64(retention)
	c.reopen(0)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.submit(command).Code, "after the clock has stepped back")
}

func TestClockJumpDoesNotExpireIDs(t *testing.T) {
	c := newTestCluster(t, 0)
	command := c.newCommand("add:a/1:a", "a/1")
	first := c.submit(command)
	c.unixNanos += int64(100 * retention)
	requireSameRecord(t, first, c.submit(command))
	c.unixNanos -= int64(100 * retention)
	require.Equal(t, "2", c.run("add:a/1:a", "a/1"))
}

func TestUndecidedAttemptOutlivesTheFloor(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	first := c.submit(command)
	c.advanceTime(2 * retention)
	require.Equal(t, state.Result{PendingAttempt: first.PendingAttempt, Replayed: true}, c.submit(command))
	c.deliverAll()
	require.Equal(t, "1 1", c.formatResult(c.getFinalResult(command.Home, first)))
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.submit(command).Code)
	require.False(t, c.partitions[0].dedup.HasDedupRecords())
}

func TestIDAheadOfTheClockIsRetryable(t *testing.T) {
	c := newTestCluster(t, 0)
	command := coretest.NewCommand(coretest.MakeID(c.unixNanos+int64(1500*time.Millisecond), 1), "add:a/1:a", "a/1")
	require.Equal(t, wire.Code_CODE_CLOCK_SKEW, c.submit(command).Code)
	c.advanceTime(time.Second)
	require.Equal(t, "1", c.formatResult(c.submit(command)))
}

func TestFenceRefusesCommandsThatMayHaveBeenLost(t *testing.T) {
	c := newTestCluster(t, 0)
	kept := c.newCommand("add:a/1:a", "a/1")
	first := c.submit(kept)
	restore := c.backUp(0)
	lost := coretest.NewCommand(coretest.MakeID(c.unixNanos+int64(time.Second), 9), "add:a/1:a", "a/1")
	require.Equal(t, "2", c.formatResult(c.submit(lost)))
	restore(2)
	requireSameRecord(t, first, c.submit(kept))
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.submit(lost).Code)
	require.Equal(t, "2", c.run("add:a/1:a", "a/1"))
}

func TestDeciderFenceEndsAnAttemptAsTooOld(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	pending := c.submit(command)
	c.backUp(1)(2)
	c.deliverAll()
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.getFinalResult(command.Home, pending).Code)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.submit(command).Code)
	require.Equal(t, "1 1", c.run("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.requireIdle()
}

func TestDeploymentKeepsReceiptsAndPinsAttempts(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	finished, undecided := c.newCommand("version:a/1", "a/1"), c.newCommand("get:b/1:a get:a/1:undeclared version:a/1", "a/1", "b/1")
	first, pending := c.submit(finished), c.submit(undecided)
	c.deploy("v2", 3)
	c.deploy("v0", 2)
	c.deliverAll()
	requireSameRecord(t, first, c.submit(finished))
	require.Equal(t, "- - v1", c.formatResult(c.getFinalResult(undecided.Home, pending)))
	require.Equal(t, "v2", c.run("version:a/1", "a/1", "b/1"), "a delayed activation changes nothing")
}
