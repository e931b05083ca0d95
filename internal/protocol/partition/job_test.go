package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// newJobCluster has four rows, and a job that pays for one each second. It has no Matcher.
func newJobCluster(t *testing.T) matchedCluster {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
	artifact, manifest := coretest.NewArtifact(coretest.JobVersionPrefix), &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	coretest.AddJobs(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	c.call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}})
	c.call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}})
	c.call(c.newCommand("rank:a/1:k0:2: rank:a/1:k1:2: rank:a/1:k2:2: rank:a/1:k3:2: start:table:j:emit.$id.$run$key:1", "a/1"))
	return c
}

func (c matchedCluster) getJob() *wire.JobStatus {
	return c.call(&wire.Request{Operation: &wire.Request_ListJobs{ListJobs: &wire.ListJobsRequest{}}}).GetJobs().Jobs[0]
}

func TestIdleLeaderProposesOnlyTheStepsThatAreDue(t *testing.T) {
	c := newJobCluster(t)
	c.RunFor(time.Minute)
	require.NotZero(t, c.getJob().Run.EndUnixNanos)
	require.Equal(t, 4, c.countPayments())
	require.Less(t, len(c.group.log), 100, "a step at each tick would take 200 entries")
}

func TestNoRowIsVisitedDuringAPaymentHold(t *testing.T) {
	c := newJobCluster(t)
	c.RunFor(1500 * time.Millisecond)
	c.loseHistory(len(c.group.log))
	entryCount := len(c.group.log)
	c.RunFor(time.Minute)
	require.Equal(t, "payments are held", c.getJob().WaitingReason)
	require.EqualValues(t, 2, c.getJob().Run.Counts.VisitedCount)
	require.Less(t, len(c.group.log), entryCount+100, "the leader proposes no steps meanwhile")

	c.startMatcher()
	c.RunFor(time.Minute)
	require.EqualValues(t, 4, c.getJob().Run.Counts.VisitedCount)
	require.Equal(t, 4, c.countPayments())
}

func TestLostCancellationKeepsTheHoldAndTheJobWaiting(t *testing.T) {
	c := newJobCluster(t)
	c.startMatcher()
	c.RunFor(800 * time.Millisecond)
	entryCount := len(c.group.log)
	cancel := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, Key: "script/table/j/"}
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(cancel).Code)
	c.RunFor(5 * time.Second)
	c.loseHistory(entryCount)
	c.RunFor(time.Minute)
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	c.RunFor(time.Minute)

	lost := c.listLostPayments(coretest.Gateway)
	require.Len(t, lost, 1)
	require.Contains(t, lost[0].Detail, "quorate jobs pause")
	require.EqualValues(t, 1, c.getJob().Run.Counts.VisitedCount)
	require.Equal(t, 1, c.countPayments())
}

// cancelJobWithoutGateway cancels the job after one visit. entryCount is the length of the log before that.
func cancelJobWithoutGateway(t *testing.T) (c matchedCluster, entryCount int) {
	c = newJobCluster(t)
	c.config.Gateways = nil
	c.RunFor(800 * time.Millisecond)
	entryCount = len(c.group.log)
	cancel := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, Key: "script/table/j/"}
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(cancel).Code)
	c.RunFor(5 * time.Second)
	require.EqualValues(t, 1, c.getJob().Run.Counts.VisitedCount)
	return c, entryCount
}

func TestCancellationThatIsLostWithTheArchiveStopsTheJobWithoutAGateway(t *testing.T) {
	c, entryCount := cancelJobWithoutGateway(t)
	c.config.HoldCauses, c.config.ProtocolVersion = []config.HoldCause{config.HoldCauseNewArchive}, version.Supported.Newest
	c.group.getLeader().setArchive(nil)
	c.loseHistory(entryCount)
	require.EqualValues(t, 1, c.getJob().Run.Counts.VisitedCount)
}

func TestLostCancellationStopsTheJobWithoutAGateway(t *testing.T) {
	// Without a cause in the config, an operator has accepted the loss.
	for _, causes := range [][]config.HoldCause{{config.HoldCauseEarlierCut}, nil} {
		verifyLostCancellationStopsTheJob(t, causes)
	}
}

func verifyLostCancellationStopsTheJob(t *testing.T, causes []config.HoldCause) {
	c, entryCount := cancelJobWithoutGateway(t)
	c.config.HoldCauses, c.config.ProtocolVersion = causes, version.Supported.Newest
	c.loseHistory(entryCount)
	require.EqualValues(t, 1, c.getJob().Run.Counts.VisitedCount)

	c.startMatcher()
	c.RunFor(time.Minute)
	require.NoError(t, c.callMatcher(config.PlaceholderGateway, (*matching.Matcher).ReleaseManualHold))
	c.RunFor(time.Minute)
	lost := c.listLostPayments(config.PlaceholderGateway)
	require.Len(t, lost, 1)
	require.Contains(t, lost[0].Detail, "quorate jobs pause")
	require.EqualValues(t, 1, c.getJob().Run.Counts.VisitedCount)
}

func TestLostResumptionOfAJobKeepsTheHold(t *testing.T) {
	c := newJobCluster(t)
	c.startMatcher()
	c.RunFor(800 * time.Millisecond)
	operate := func(action wire.EffectAction) {
		require.Equal(t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{Action: action, Key: "script/table/j/"}).Code)
	}
	operate(wire.EffectAction_EFFECT_ACTION_PAUSE_JOB)
	entryCount := len(c.group.log)
	operate(wire.EffectAction_EFFECT_ACTION_RESUME_JOB)
	c.loseHistory(entryCount)
	c.RunFor(time.Minute)
	require.True(t, c.getJob().IsPaused)
	c.requireBlockedRelease("resume_job:script/table/j/", "quorate jobs resume")
}

func TestLostCancellationByAHandlerKeepsTheHold(t *testing.T) {
	c := newJobCluster(t)
	c.startMatcher()
	c.RunFor(800 * time.Millisecond)
	entryCount := len(c.group.log)
	c.call(c.newCommand("stop:table:j", "a/1"))
	c.RunFor(5 * time.Second)
	require.Nil(t, c.group.getLeader().machine.GetSends().FindUnloggedCancellations(0))
	c.loseHistory(entryCount)
	c.requireBlockedRelease("cancel_job:script/table/j/", "quorate jobs pause")
	require.Equal(t, 1, c.countPayments())
}
