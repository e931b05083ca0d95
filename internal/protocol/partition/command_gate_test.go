package partition

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// createChangedDeployment returns the requests that stage and activate a version.
func createChangedDeployment(t *testing.T, change func(*wire.Manifest)) (stage, activation *wire.Request) {
	artifact, manifest := coretest.NewExpiringArtifact(1), &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	change(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	return &wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}},
		&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}}
}

func requireNotesTable(manifest *wire.Manifest) {
	tables := &manifest.EntityTypes[0].Tables
	*tables, manifest.Required = append(*tables, &wire.Table{Name: "notes"}), []string{"table account/notes"}
}

const gateMessage = "commands wait until the lost decisions are listed"

// requireClosedGate sends commands for entityID during 30 s.
func (c matchedCluster) requireClosedGate(entityID string) {
	c.t.Helper()
	for range 600 {
		c.RunFor(50 * time.Millisecond)
		require.Equal(c.t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("put:"+entityID+":row:1", entityID)).Code)
	}
	require.Contains(c.t, c.call(c.newCommand("put:"+entityID+":row:1", entityID)).Message, gateMessage)
}

// admitCommands commits the step with which matching opens the gate of partition 0, unless that is open.
func (c *testCluster) admitCommands() {
	c.t.Helper()
	leader := c.groups[0].getLeader()
	if !leader.paymentHolds.IsGateClosed() {
		return
	}
	unixNanos, _ := leader.view.ReadTrustedClock()
	step := &wire.MatchingStep{Step: &wire.MatchingStep_AdmitCommands{AdmitCommands: leader.machine.GetLineage().GetEpoch()}}
	operation := &wire.EffectOperation{OperationId: coretest.MakeID(unixNanos, 0), Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: coretest.Gateway, Matching: step}
	response := leader.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
	require.Zero(c.t, response.Code, response.Message)
}

// acknowledgeDecision closes the open decisions with keyPrefix, of which there must be one.
func (c matchedCluster) acknowledgeDecision(gateway, keyPrefix string) {
	c.t.Helper()
	acknowledgement := &wire.LostPaymentAcknowledgement{Overrides: true}
	for _, record := range c.listLostPayments(gateway) {
		if strings.HasPrefix(record.Key, keyPrefix) && record.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
			acknowledgement.Keys = append(acknowledgement.Keys, record.Key)
		}
	}
	require.NotEmpty(c.t, acknowledgement.Keys)
	response := c.sendOperation(&wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: gateway,
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: acknowledgement}},
	})
	require.Zero(c.t, response.Code, response.Message)
	c.RunFor(3 * time.Second)
}

// loseRequiringDeployment begins no epoch. It returns the requests of the lost deployment, and a command that the history has kept.
func (c matchedCluster) loseRequiringDeployment() (deployment []*wire.Request, kept *wire.Request) {
	kept = c.newCommand("add:a/1:a", "a/1")
	c.requireResult("1", c.call(kept.CloneVT()))
	c.RunFor(5 * time.Second)
	keptEntryCount := len(c.group.log)
	stage, activation := createChangedDeployment(c.t, requireNotesTable)
	require.Zero(c.t, c.call(stage.CloneVT()).Code)
	require.Zero(c.t, c.call(activation.CloneVT()).Code)
	c.RunFor(5 * time.Second)
	c.group.rollBack(keptEntryCount)
	return []*wire.Request{stage, activation}, kept
}

func TestLostDeploymentStopsCommandsUntilItIsRepeated(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fifth, version.Supported.Newest} {
		c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, protocolVersion))}
		c.config.Gateways[0].ListURL = "simulated"
		c.startMatcher()
		deployment, kept := c.loseRequiringDeployment()
		c.group.beginEpoch(2)
		c.requireClosedGate("a/1")
		c.requireResult("1", c.call(kept))
		c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
		require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "a lost deployment is open")
		for _, request := range deployment {
			require.Zero(t, c.call(request).Code)
		}
		c.RunFor(20 * time.Second)
		c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
		require.True(t, c.group.getLeader().IsHoldingPayments())
	}
}

func TestGateOpensBeforeTheStatementArrives(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.loseArchivedCommand()
	c.group.acceptDataLosses()
	c.group.beginEpoch(2)
	c.requireClosedGate("a/1")
	c.startMatcher()
	c.RunFor(3 * time.Second)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	require.True(t, c.group.getLeader().paymentHolds.ListPaymentHolds()[0].NeedsStatement)
}

func TestColdStartWithoutALossNeedsNoMatchingForCommands(t *testing.T) {
	for _, hasGateway := range []bool{true, false} {
		c := matchedCluster{newArchivedCluster(t)}
		if !hasGateway {
			c.config.Gateways = nil
		}
		c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
		c.group.restartInEpoch(2)
		c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
		require.Equal(t, hasGateway, c.group.getLeader().IsHoldingPayments())
	}
}

func TestAcknowledgementOpensTheGateUntilAColdStartOfTheHold(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseRequiringDeployment()
	for epochID := uint64(2); epochID <= 3; epochID++ {
		c.group.beginEpoch(epochID)
		c.requireClosedGate("a/1")
		c.acknowledgeDecision(coretest.Gateway, "deploy:")
		c.requireResult(fmt.Sprint(epochID), c.call(c.newCommand("add:a/1:a", "a/1")))
	}
	c.RunFor(30 * time.Second)
	c.releaseManualHold()
	c.group.restartInEpoch(4)
	c.requireResult("4", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestLostDeploymentStopsCommandsWithoutAGateway(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways = nil
	c.startMatcher()
	c.loseRequiringDeployment()
	c.group.beginEpoch(2)
	c.requireClosedGate("a/1")
	c.acknowledgeDecision(config.PlaceholderGateway, "deploy:")
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	require.NoError(t, c.callMatcher(config.PlaceholderGateway, (*matching.Matcher).ReleaseManualHold))
	require.False(t, c.group.getLeader().IsHoldingPayments())
	c.group.restartInEpoch(3)
	c.requireResult("3", c.call(c.newCommand("add:a/1:a", "a/1")))
	require.False(t, c.group.getLeader().IsHoldingPayments())
}

func TestUnreadableHistoryStopsCommandsUntilItIsAcknowledged(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.loseRequiringDeployment()
	c.group.beginEpoch(2)
	c.RunFor(10 * time.Second)
	names, err := c.store.List(t.Context(), "ledger/00000/0000000000000001/")
	require.NoError(t, err)
	keptIndex := c.group.getLeader().view.GetMachine().GetLineage().ListEpochs()[1].ArchivedIndex
	for _, name := range names {
		if path.Base(name) >= fmt.Sprintf("%016x", keptIndex) {
			require.NoError(t, c.store.WriteEncoded(t.Context(), name, []byte("damaged")))
		}
	}
	c.startMatcher()
	c.requireClosedGate("a/1")
	c.acknowledgeDecision(coretest.Gateway, "unreadable:")
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestNewArchiveStopsCommandsUntilItsLossIsAcknowledged(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := c.removeAppliedResolutionFromArchive()
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseNewArchive}
	c.loseHistory(entryCount)
	c.requireClosedGate("a/1")
	c.acknowledgeDecision(coretest.Gateway, "unreadable:archive")
	require.NotNil(t, c.call(c.newCommand("put:a/1:row:1", "a/1")).Receipt)
	require.True(t, c.group.getLeader().IsHoldingPayments())
}

func TestEmptyMountPointOpensNoGate(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.loseRequiringDeployment()
	c.group.beginEpoch(2)
	c.RunFor(10 * time.Second)
	c.archive.Client = ledger.NewArchiveAt(blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil }))
	c.startMatcher()
	c.requireClosedGate("a/1")
}

// Only node 1 reads the archive, so its successor has skipped the comparison, as a new process does.
func TestGateStaysClosedUnderALeaderThatCannotReadTheArchive(t *testing.T) {
	c := matchedCluster{attachArchive(t, newTestCluster(t, 1, 1, 3))}
	c.loseRequiringDeployment()
	c.group.beginEpoch(2)
	c.RunFor(10 * time.Second)
	c.archiveErr = errors.New("outage")
	c.group.replicas[1].setArchive(c.archive)
	c.group.elect(2, true)
	c.requireClosedGate("a/1")
}

// Partition 0 has lost an activation. Its peers had not archived theirs, so their own comparisons show no loss.
func TestAcceptedLossClosesTheGateOfEachPeerThatHadAColdStart(t *testing.T) {
	c := matchedCluster{newGatedCluster(t, version.Supported.Newest).archivedCluster}
	c.loseRequiringDeployment()
	c.groups[1].beginEpoch(2)
	c.group.beginEpoch(2)
	c.requireClosedGate("b/1")
	require.NotNil(t, c.call(c.newCommand("add:c/1:a", "c/1")).Receipt, "partition 2 has lost nothing")

	c.startMatcher()
	c.RunFor(5 * time.Second)
	c.requireClosedGate("c/1")
	c.acknowledgeDecision(coretest.Gateway, "deploy:")
	for _, entityID := range []string{"a/1", "b/1", "c/1"} {
		require.NotNil(t, c.call(c.newCommand("add:"+entityID+":a", entityID)).Receipt)
	}
}

func TestLostDecisionsAreCountedApartFromLostPayments(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(func() {
		c.call(c.newCommand("emit:a/1:first emit:a/1:second", "a/1"))
		c.RunFor(5 * time.Second)
		c.pauseEffects()
	})
	c.RunFor(time.Minute)
	state := c.getOutbox().Matching
	require.EqualValues(t, 2, state.UnacknowledgedCount-state.UnacknowledgedDecisionCount)
	decisionCount := state.UnacknowledgedDecisionCount
	c.acknowledgeDecision(coretest.Gateway, "pause:")
	require.Equal(t, decisionCount-1, c.getOutbox().Matching.UnacknowledgedDecisionCount)
}

func TestNewLeaderTakesCommandsDuringAHoldAndAnArchiveOutage(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := matchedCluster{attachArchive(t, newTestCluster(t, 1, 1, 3))}
		for _, replica := range c.group.replicas {
			replica.setArchive(c.archive)
		}
		c.config.IsRestored = isRestored
		c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
		c.group.beginEpoch(2)
		c.RunFor(10 * time.Second)
		c.archiveErr = errors.New("outage")
		c.group.elect(2, true)
		c.RunFor(time.Second)
		require.True(t, c.group.getLeader().IsHoldingPayments())
		c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	}
}

// The fifth release ends the comparison while a lost deployment is open, and an operator can then ask for the release.
func TestUpgradeAfterTheComparisonKeepsTheGateClosed(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fifth, version.Supported.Newest} {
		for _, lastStage := range []wire.ManualHoldStage{wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING} {
			t.Run(fmt.Sprintf("protocol %d, %v", protocolVersion, lastStage), func(t *testing.T) {
				c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 3, protocolVersion))}
				for _, replica := range c.group.replicas {
					replica.setArchive(c.archive)
				}
				c.config.Gateways[0].ListURL = "simulated"
				c.startMatcher()
				deployment, _ := c.loseRequiringDeployment()
				c.group.beginEpoch(2)
				c.RunFor(30 * time.Second)
				for stage := wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE; stage <= lastStage; stage++ {
					hold := &wire.ManualHold{Stage: stage, Epoch: 2}
					response := c.sendOperation(&wire.EffectOperation{
						Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: coretest.Gateway,
						Matching: &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: &wire.ManualHoldChange{Hold: hold}}},
					})
					require.Zero(t, response.Code, response.Message)
				}
				c.requireClosedGate("a/1")
				for _, request := range deployment {
					require.Zero(t, c.call(request).Code)
				}
				c.RunFor(5 * time.Second)
				c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
				c.group.elect(2, true)
				c.RunFor(5 * time.Second)
				c.requireResult("3", c.call(c.newCommand("add:a/1:a", "a/1")))
			})
		}
	}
}

func TestColdStartAcrossAnAcceptedGapStopsCommands(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseRequiringDeployment()
	names, err := c.store.List(t.Context(), "ledger/00000/")
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, c.store.Delete(t.Context(), name))
	}
	c.group.beginEpoch(2)
	c.RunFor(10 * time.Second)
	require.Nil(t, c.call(c.newCommand("put:a/1:row:1", "a/1")).Receipt)
	archivedIndex := c.group.replicas[0].machine.GetLedger().GetArchiveState().ArchivedIndex
	require.NoError(t, ledger.NewArchiveAt(c.store).AcceptGap(t.Context(), 0, archivedIndex))
	c.RunFor(time.Minute)
	require.Contains(t, c.group.getLeader().paymentHolds.ListPaymentHolds()[0].Causes, string(config.HoldCauseAcceptedLoss))
	require.Nil(t, c.call(c.newCommand("put:a/1:row:1", "a/1")).Receipt, "the version that the lost deployment bars has run a command")
	c.acknowledgeDecision(coretest.Gateway, "unreadable:archive")
	require.NotNil(t, c.call(c.newCommand("put:a/1:row:1", "a/1")).Receipt)
}
