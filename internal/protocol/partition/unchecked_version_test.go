package partition

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/versiongate"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// createChangedDeployment returns the requests that stage and activate a version. Like those of an earlier release, they name no protocol.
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

// loseRequiringDeployment returns the requests of the lost deployment, and a command that the history has kept.
func loseRequiringDeployment(t *testing.T) (c matchedCluster, deployment []*wire.Request, kept *wire.Request) {
	c = newMatchedCluster(t)
	kept = c.newCommand("add:a/1:a", "a/1")
	c.requireResult("1", c.call(kept.CloneVT()))
	c.waitUntilStable()
	keptEntryCount := len(c.group.log)
	stage, activation := createChangedDeployment(t, requireNotesTable)
	require.Zero(t, c.call(stage.CloneVT()).Code)
	require.Zero(t, c.call(activation.CloneVT()).Code)
	c.waitUntilStable()
	c.group.rollBack(keptEntryCount)
	c.group.beginEpoch(2)
	for range 600 {
		c.RunFor(50 * time.Millisecond)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("put:a/1:row:1", "a/1")).Code)
	}
	require.Contains(t, c.call(c.newCommand("put:a/1:row:1", "a/1")).Message, `lacks "table account/notes"`)
	require.True(t, slices.ContainsFunc(c.listLostPayments("bank"), func(record *wire.LostPayment) bool {
		return record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION && record.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
	}))
	return c, []*wire.Request{stage, activation}, kept
}

func TestVersionThatALostDeploymentBarsTakesNoCommand(t *testing.T) {
	c, deployment, kept := loseRequiringDeployment(t)
	c.requireResult("1", c.call(kept))
	c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
	for _, request := range deployment {
		require.Zero(t, c.call(request).Code)
	}
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestBarOfALostDeploymentOutlastsAColdStartAndEndsWithTheRelease(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	c.group.beginEpoch(3)
	c.RunFor(30 * time.Second)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
	c.releaseManualHold()
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.group.beginEpoch(4)
	c.RunFor(3 * time.Second)
	c.requireResult("3", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestBarCoversTheModulesThatCallOrSendToIt(t *testing.T) {
	c, _, kept := loseRequiringDeployment(t)
	deployModule := func(name string, addReferences func(*wire.Manifest)) *wire.Response {
		c.activateChangedManifest(func(manifest *wire.Manifest) {
			manifest.Module = name
			addReferences(manifest)
		})
		command := c.newCommand("add:a/1:a", "a/1")
		command.GetCommand().Module = name
		return c.call(command)
	}
	require.NotNil(t, deployModule("unrelated", func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "unrelated") }).Receipt)
	for _, response := range []*wire.Response{
		deployModule("caller", func(manifest *wire.Manifest) { coretest.AddImports(manifest, kept.GetCommand().Module) }),
		deployModule("sender", func(manifest *wire.Manifest) { coretest.AddTargets(manifest, kept.GetCommand().Module) }),
		deployModule("indirect", func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "caller") }),
	} {
		require.Contains(t, response.Message, "Module.Required")
	}
}

func TestEmptyMountPointLiftsNoBar(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	mounted := c.archive.Client
	c.archive.Client = ledger.NewArchiveAt(blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil }))
	// A new process has an empty gate.
	gate := c.group.getLeader().readiness.Versions
	*gate = versiongate.Gate{Replica: gate.Replica, ColdStart: gate.ColdStart}
	c.RunFor(30 * time.Second)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	c.archive.Client = mounted
	c.RunFor(10 * time.Second)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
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

// unreadableLossClient lists the archive, and cannot read its discarded segments.
type unreadableLossClient struct{ checkpoint.ArchiveClient }

func (unreadableLossClient) ListLostDeployments(context.Context, ledger.End, int64) ([]ledger.LostDecision, error) {
	return nil, ledger.ErrUnreadableLoss
}

func TestBarReturnsOnceItsSegmentIsReadable(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	readable := c.archive.Client
	c.archive.Client = unreadableLossClient{readable}
	gate := c.group.getLeader().readiness.Versions
	*gate = versiongate.Gate{Replica: gate.Replica, ColdStart: gate.ColdStart}
	c.RunFor(10 * time.Second)
	c.archive.Client = readable
	c.RunFor(20 * time.Second)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
}

// restartWithoutLostSegments damages or deletes the discarded segments, and gives the leader the empty gate of a new process.
func (c matchedCluster) restartWithoutLostSegments(isDamaged bool) {
	names, err := c.store.List(c.t.Context(), "ledger/00000/0000000000000001/")
	require.NoError(c.t, err)
	keptIndex := c.group.getLeader().view.GetMachine().GetLineage().ListEpochs()[1].ArchivedIndex
	for _, name := range names {
		if path.Base(name) < fmt.Sprintf("%016x", keptIndex) {
			continue
		}
		if isDamaged {
			require.NoError(c.t, c.store.WriteEncoded(c.t.Context(), name, []byte("damaged")))
		} else {
			require.NoError(c.t, c.store.Delete(c.t.Context(), name))
		}
	}
	gate := c.group.getLeader().readiness.Versions
	*gate = versiongate.Gate{Replica: gate.Replica, ColdStart: gate.ColdStart}
	c.RunFor(10 * time.Second)
}

// A partition without the segments is in the state of one that had not archived the deployment, while another had.
func TestLostDeploymentBarsWithoutThePartitionsOwnSegment(t *testing.T) {
	for _, isDamaged := range []bool{true, false} {
		c, _, _ := loseRequiringDeployment(t)
		c.restartWithoutLostSegments(isDamaged)
		require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
	}
}

func TestDeploymentThatTheFourthReleaseHasArchivedBarsWithoutItsSegment(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	names, err := c.store.List(t.Context(), "ledger/versions/")
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.NoError(t, c.store.Delete(t.Context(), names[0]))
	c.restartWithoutLostSegments(true)
	knownbug.ExpectFailure(t, "unreadable_deployment_bars_nothing", func() error {
		if c.call(c.newCommand("add:a/1:a", "a/1")).Receipt != nil {
			return errors.New("the barred version has committed a command")
		}
		return nil
	})
}

// scriptedLossClient returns one element of results for each search, as if the other segments were unreadable, and then none.
type scriptedLossClient struct {
	checkpoint.ArchiveClient
	results [][]ledger.LostDecision
}

func (c *scriptedLossClient) ListLostDeployments(context.Context, ledger.End, int64) (deployments []ledger.LostDecision, _ error) {
	if len(c.results) > 0 {
		deployments, c.results = c.results[0], c.results[1:]
	}
	return deployments, ledger.ErrUnreadableLoss
}

func TestPartialReadsKeepTheUnionOfTheirBars(t *testing.T) {
	c, _, kept := loseRequiringDeployment(t)
	bar := []ledger.LostDecision{{Target: "01", Module: kept.GetCommand().Module, Required: []string{"table account/notes"}}}
	otherBars := []ledger.LostDecision{{Target: "02", Module: "second", Required: bar[0].Required}, {Target: "03", Module: "third", Required: bar[0].Required}}
	for _, results := range [][][]ledger.LostDecision{{nil, nil, bar, otherBars}, {nil, nil, otherBars, bar}, {bar}} {
		c.archive.Client = &scriptedLossClient{c.archive.Client, results}
		gate := c.group.getLeader().readiness.Versions
		*gate = versiongate.Gate{Replica: gate.Replica, ColdStart: gate.ColdStart}
		c.RunFor(20 * time.Second)
		require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
	}
}

// recordActivationOfPeer stages a version with Module.Required, and adds the record of another partition that has activated it.
func (c matchedCluster) recordActivationOfPeer() {
	stage, activation := createChangedDeployment(c.t, requireNotesTable)
	require.Zero(c.t, c.call(stage).Code)
	c.waitUntilStable()
	c.RunFor(5 * time.Second)
	record := &wire.ModuleVersion{CodeHash: activation.GetActivateModule().CodeHash, DeployedUnixNanos: c.GetUnixNanos()}
	require.NoError(c.t, c.store.Write(c.t.Context(), fmt.Sprintf("ledger/versions/%016x-%x", record.DeployedUnixNanos+int64(time.Minute), record.CodeHash), wire.Marshal(record)))
	c.RunFor(5 * time.Second)
}

// acceptLossOfCommand keeps one command, loses the next, and continues in epochID.
func (c matchedCluster) acceptLossOfCommand(epochID uint64) {
	require.NotNil(c.t, c.call(c.newCommand("add:a/2:a", "a/2")).Receipt)
	c.waitUntilStable()
	c.loseArchivedCommand()
	c.group.acceptDataLosses()
	c.group.beginEpoch(epochID)
	c.RunFor(30 * time.Second)
}

// The record is that of another partition, which has lost the activation. This one has only staged the version, and has logged for longer.
func TestRecordBeforeTheEndOfTheKeptHistoryBarsUntilItsLossIsAcknowledged(t *testing.T) {
	c := newMatchedCluster(t)
	c.recordActivationOfPeer()
	c.acceptLossOfCommand(2)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
	c.releaseManualHold()
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
}

// The partition cannot tell this cold start from one in which a peer has lost the activation.
func TestStagedVersionBarsDuringEachLaterHoldUntilADeployment(t *testing.T) {
	c := newMatchedCluster(t)
	c.recordActivationOfPeer()
	c.acceptLossOfCommand(2)
	c.releaseManualHold()
	c.group.beginEpoch(3)
	c.RunFor(3 * time.Second)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
	c.RunFor(time.Minute)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))

	_, activation := createChangedDeployment(t, requireNotesTable)
	require.Zero(t, c.call(activation).Code)
	c.waitUntilStable()
	c.group.beginEpoch(4)
	c.RunFor(3 * time.Second)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestStagedVersionRevivesNoBarOfAnotherVersion(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	c.releaseManualHold()
	stage, _ := createChangedDeployment(t, func(manifest *wire.Manifest) {
		requireNotesTable(manifest)
		manifest.EntityTypes[0].Tables = append(manifest.EntityTypes[0].Tables, &wire.Table{Name: "drafts"})
	})
	require.Zero(t, c.call(stage).Code)
	c.waitUntilStable()
	c.group.beginEpoch(3)
	c.RunFor(3 * time.Second)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestRecordBeforeAnEarlierColdStartBarsAStagingPartition(t *testing.T) {
	c := newMatchedCluster(t)
	c.recordActivationOfPeer()
	c.group.beginEpoch(2)
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	c.acceptLossOfCommand(3)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
}

// spreadEarlierStart logs the manual hold of a partition whose kept history has ended at sinceUnixNanos.
func (c matchedCluster) spreadEarlierStart(sinceUnixNanos int64) {
	hold := &wire.ManualHold{Causes: []string{"accepted_loss"}, SinceUnixNanos: sinceUnixNanos, Epoch: c.group.getLeader().view.GetMachine().GetLineage().GetEpoch()}
	response := c.sendOperation(&wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: "bank",
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: &wire.ManualHoldChange{Hold: hold}}},
	})
	require.Zero(c.t, response.Code, response.Message)
}

func TestEarlierStartOfAHoldStopsCommandsOnlyIfAStagedVersionCanBarThem(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		c := newMatchedCluster(t)
		startUnixNanos := c.GetUnixNanos()
		if isStaged {
			c.recordActivationOfPeer()
		}
		c.group.beginEpoch(2)
		c.RunFor(time.Minute)
		c.acceptLossOfCommand(3)
		readable := c.archive.Client
		c.archive.Client = failingSearchClient{readable}
		c.spreadEarlierStart(startUnixNanos)
		if isStaged {
			require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "searching the archive")
			c.archive.Client = readable
			c.RunFor(5 * time.Second)
			require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
		} else {
			c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
			c.spreadEarlierStart(startUnixNanos - 1)
			c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
		}
	}
}

func TestEarlierStartOfAHoldKeepsTheBars(t *testing.T) {
	c, _, _ := loseRequiringDeployment(t)
	c.archive.Client = failingSearchClient{c.archive.Client}
	c.spreadEarlierStart(c.GetUnixNanos() - int64(time.Hour))
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "Module.Required")
}

// failingSearchClient ends no search of lost deployments.
type failingSearchClient struct{ checkpoint.ArchiveClient }

func (failingSearchClient) ListLostDeployments(context.Context, ledger.End, int64) ([]ledger.LostDecision, error) {
	return nil, errors.New("outage")
}
