package partition

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// rollBack is installOldDisks with an operator who accepts every loss that halts a replica.
func (g *testGroup) rollBack(entryCount int) {
	g.installOldDisks(entryCount)
	g.acceptDataLosses()
}

func (g *testGroup) acceptDataLosses() {
	g.cluster.Schedule(10*time.Millisecond, g.acceptDataLosses)
	for _, replica := range g.replicas {
		if replica.GetColdStartCheck().IsBehindArchive() {
			replica.GetColdStartCheck().AcceptDataLoss()
		}
	}
}

// loseArchivedCommand begins no epoch.
func (c *archivedCluster) loseArchivedCommand() {
	entryCount := len(c.group.log)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.RunFor(5 * time.Second)
	c.group.installOldDisks(entryCount)
}

func (c *archivedCluster) requireArchivedEpoch(expectedID uint64) {
	lineage, err := ledger.NewArchiveAt(c.store).ReadLineage(c.t.Context(), 0, 0)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedID, lineage.GetEpochID())
}

// requireHaltBehindArchive returns the reason.
func (c *archivedCluster) requireHaltBehindArchive() string {
	c.RunFor(10 * time.Second)
	for _, request := range []*wire.Request{c.newCommand("add:a/1:a", "a/1"), newQuery("get:a/1:a", "a/1")} {
		require.Contains(c.t, c.call(request).Message, "--accept-data-loss")
	}
	require.False(c.t, c.group.getLeader().IsReady())
	c.requireArchivedEpoch(1)
	return c.group.getLeader().GetMachineStatus().HaltReason
}

func (c *archivedCluster) requireServiceAfterLoss(epochID uint64) {
	c.RunFor(10 * time.Second)
	require.Contains(c.t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, gateMessage)
	c.admitCommands()
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.RunFor(5 * time.Second)
	c.requireArchivedEpoch(epochID)
	acceptedID, err := ledger.NewArchiveAt(c.store).FindAcceptedLoss(c.t.Context(), 0, c.group.getLeader().machine.GetLineage().ListEpochs())
	require.NoError(c.t, err)
	require.Equal(c.t, epochID, acceptedID)
}

func (c *archivedCluster) requireRefusalsFor(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		c.RunFor(interval)
		require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
		require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, c.call(newQuery("get:a/1:a", "a/1")).Code)
	}
}

func TestColdStartBehindTheArchiveHaltsUntilTheLossIsAccepted(t *testing.T) {
	c := attachArchive(t, newTestCluster(t, 1, 2, 1))
	c.loseArchivedCommand()
	for epochID := uint64(2); epochID <= 3; epochID++ {
		c.group.beginEpoch(epochID)
		require.NotContains(t, c.requireHaltBehindArchive(), "a restore discards")
	}
	require.LessOrEqual(t, c.groups[1].getLeader().machine.GetChannels().GetChannel(0).GetPeerEpoch(), uint64(1),
		"a restore would discard the peer's entries after a batch of the halted epoch")
	c.group.getLeader().GetColdStartCheck().AcceptDataLoss()
	c.requireServiceAfterLoss(3)
}

func TestColdStartAcknowledgesNothingBeforeASlowArchiveAnswers(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseArchivedCommand()
	c.latency = 4 * time.Second
	c.group.beginEpoch(2)
	c.requireRefusalsFor(5 * time.Second)
}

func TestColdStartOnOldDisksAnswersNothingDuringAnArchiveOutage(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseArchivedCommand()
	c.archiveErr = errors.New("outage")
	c.group.beginEpoch(2)
	c.requireRefusalsFor(time.Minute)
	require.True(t, c.group.getLeader().GetArchiving().IsArchiveStalled(), "a replica with access should lead")
	c.archiveErr = nil
	require.NotContains(t, c.requireHaltBehindArchive(), "a restore discards")
	require.Empty(t, c.gateway.Log.Calls)
}

func TestColdStartOnCurrentDisksServesOnceTheArchiveReturns(t *testing.T) {
	c := newArchivedCluster(t)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.archiveErr = errors.New("outage")
	c.group.beginEpoch(2)
	c.requireRefusalsFor(10 * time.Second)
	c.archiveErr = nil
	c.RunFor(2 * time.Second)
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestColdStartHaltsIfItAdoptsOtherEntriesAtArchivedIndexes(t *testing.T) {
	c := newArchivedCluster(t)
	c.RunFor(5 * time.Second)
	g := c.group
	g.isStalled = true
	c.start(c.newCommand("put:a/1:a:adopted", "a/1"))
	c.RunFor(100 * time.Millisecond)
	deposedLog := slices.Concat(g.log, g.uncommitted)
	g.elect(1, false)
	require.NotNil(t, c.call(c.newCommand("put:a/1:a:lost", "a/1")).Receipt)
	c.RunFor(3 * time.Second)
	for len(deposedLog) < len(g.log) {
		deposedLog = append(deposedLog, group.Entry{Index: uint64(len(deposedLog) + 1), Term: deposedLog[len(deposedLog)-1].Term})
	}
	g.log = deposedLog
	g.installOldDisks(len(g.log))
	g.beginEpoch(2)
	c.requireHaltBehindArchive()
}

func TestEpochBelowAnArchivedOneIsLeftBeforeItsLossIsAccepted(t *testing.T) {
	c := newArchivedCluster(t)
	entryCount := len(c.group.log)
	c.group.beginEpoch(9)
	c.RunFor(5 * time.Second)
	c.group.rollBack(entryCount)
	c.group.beginEpoch(2)
	c.RunFor(5 * time.Second)
	require.True(t, c.group.getLeader().GetColdStartCheck().IsBehindArchive())
	require.EqualValues(t, 9, c.group.getLeader().leftEpoch)
	c.group.beginEpoch(10)
	c.requireServiceAfterLoss(10)
}

func TestColdStartSeesASegmentThatArrivesWithinTheSendLease(t *testing.T) {
	c := newArchivedCluster(t)
	c.RunFor(5 * time.Second)
	entryCount := len(c.group.log)
	c.archiveErr = errors.New("timeout")
	c.call(c.newCommand("add:a/1:a", "a/1"))
	segment, err := c.group.getLeader().machine.GetLedger().ReadSegment()
	require.NoError(t, err)
	c.RunFor(100 * time.Millisecond)
	c.group.installOldDisks(entryCount)
	c.archiveErr = nil
	c.group.beginEpoch(2)
	c.requireRefusalsFor(1900 * time.Millisecond)
	require.NoError(t, c.archive.Client.WriteSegment(t.Context(), segment, c.config))
	c.requireHaltBehindArchive()
}

func TestColdStartThatKeepsAnUnmarkedSegmentDoesNotHalt(t *testing.T) {
	c := newArchivedCluster(t)
	c.RunFor(5 * time.Second)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	segment, err := c.group.getLeader().machine.GetLedger().ReadSegment()
	require.NoError(t, errors.Join(err, c.archive.Client.WriteSegment(t.Context(), segment, c.config)))
	c.group.beginEpoch(2)
	c.RunFor(5 * time.Second)
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.requireArchivedEpoch(2)
}

func TestForcedColdStartRecordsItsLossWithoutASecondConsent(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseArchivedCommand()
	c.group.beginTerm(1, &group.Epoch{ID: 2, FirstIndex: uint64(len(c.group.log) + 1), UnixNanos: c.GetUnixNanos(), Forced: true})
	c.requireServiceAfterLoss(2)
}

func TestColdStartLogsTheIndexOfAGapThatFollowsAnOutage(t *testing.T) {
	c, log := matchedCluster{newArchivedCluster(t)}, &strings.Builder{}
	rollBackArchive := c.copyArchive()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(time.Minute)
	rollBackArchive()
	c.archiveErr, c.group.getLeader().view.Logger = errors.New("outage"), slog.New(slog.NewTextHandler(log, nil))
	c.group.beginEpoch(2)
	c.RunFor(5 * time.Second)
	c.archiveErr = nil
	c.RunFor(5 * time.Second)
	require.Equal(t, 1, strings.Count(log.String(), "expected partition 0 up to log index"))
}
