package control_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/control"
)

const partitionCount = 20

type fakePartition struct {
	isDown bool
	staged []string
	active *wire.ActivateModule
}

// fixture plays the replica and the partitions of one Control.
type fixture struct {
	minProtocolVersion uint32
	group.Replica
	t           *testing.T
	scheduler   *simloop.Scheduler
	process     *simloop.Process
	loop        loop.Loop
	store       *kvtest.Store
	control     *control.Control
	term        uint64
	logIndex    uint64
	catalog     *wire.Catalog
	partitions  [partitionCount]fakePartition
	isCompiling bool
	// isClockUntrusted is the verdict of the clock guard.
	isClockUntrusted bool
	// afterStage runs after each successful StageModule.
	afterStage func(partition *fakePartition)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, scheduler: simloop.NewScheduler(1), store: kvtest.NewStore()}
	f.startLeader()
	f.applyEntry(group.Entry{Epoch: &group.Epoch{ID: 1, Genesis: true}})
	return f
}

// startLeader ends the current leader's term, and starts another leader from the replicated state.
func (f *fixture) startLeader() {
	if f.control != nil {
		f.control.UpdateStatus(group.Status{Term: f.term})
		f.process.Kill()
	}
	f.process = f.scheduler.NewProcess()
	f.loop = f.process.NewLoop("apply")
	f.control = control.New(control.Config{
		Cluster:            &config.Cluster{ProtocolVersion: version.First, Placement: placement.Table{RootPartitionCount: partitionCount}, Gateways: []config.Gateway{{Name: "bank"}}},
		MinProtocolVersion: f.minProtocolVersion,
		Loop:               f.loop, Store: f.store, Replica: f, Partitions: f, VerifyLoop: f.process.NewLoop("verify"),
		VerifyArtifact: func(artifact *wire.Artifact) error {
			if string(artifact.Wasm) == "invalid" {
				return errors.New("not Wasm")
			}
			return nil
		},
		PublishCatalog: func(encoded []byte) {
			f.catalog = &wire.Catalog{}
			require.NoError(f.t, f.catalog.UnmarshalVT(encoded))
		},
		ReadTrustedClock: func() (int64, bool) { return f.loop.GetUnixNanos(), !f.isClockUntrusted },
		Logger:           slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, f.control.Restore(f.logIndex))
	f.term++
	f.control.UpdateStatus(group.Status{Leader: 1, Term: f.term, Leading: true, CaughtUp: true})
}

func (f *fixture) applyEntry(entry group.Entry) {
	f.logIndex++
	entry.Index = f.logIndex
	require.NoError(f.t, f.control.Apply(entry))
}

func (f *fixture) Propose(_ uint64, data []byte) {
	f.loop.PostAfter(time.Millisecond, func() { f.applyEntry(group.Entry{Data: data}) })
}

func (f *fixture) Handle(request *wire.Request, respond func(*wire.Response)) {
	partition, code := &f.partitions[request.Group], wire.Code_CODE_OK
	activation := request.GetActivateModule()
	if activation != nil || len(request.GetStageModule().CompressedArtifact) > 0 {
		require.Equal(f.t, max(version.First, f.catalog.ProtocolVersion), max(activation.GetProtocolVersion(), request.GetStageModule().GetProtocolVersion()))
	}
	switch {
	case partition.isDown:
		code = wire.Code_CODE_UNAVAILABLE
	case activation == nil && len(request.GetStageModule().CompressedArtifact) == 0:
		if !slices.Contains(partition.staged, string(request.GetStageModule().CodeHash)) {
			code = wire.Code_CODE_NOT_FOUND
		} else if f.isCompiling {
			code = wire.Code_CODE_UNAVAILABLE
		}
	case activation == nil:
		partition.staged = append(partition.staged, string(request.GetStageModule().CodeHash))
		if f.afterStage != nil {
			f.afterStage(partition)
		}
	case !slices.Contains(partition.staged, string(activation.CodeHash)):
		code = wire.Code_CODE_NOT_FOUND
	default:
		isInCatalog := func(version *wire.ModuleVersion) bool { return slices.Equal(version.CodeHash, activation.CodeHash) }
		require.True(f.t, slices.ContainsFunc(f.catalog.Modules[0].Versions, isInCatalog))
		partition.active = activation
	}
	respond(&wire.Response{Code: code, SessionToken: session.Vector{{Partition: group.ID(request.Group), Epoch: 1, Index: 1}}.Encode()})
}

// deploy returns the response, which has CODE_OK and no code hash until one arrives.
func (f *fixture) deploy(operationNumber byte, artifact []byte) *wire.Response {
	return f.submitDeployment(operationNumber, &wire.DeployRequest{CompressedArtifact: artifact})
}

func (f *fixture) submitDeployment(operationNumber byte, request *wire.DeployRequest) *wire.Response {
	result := &wire.Response{}
	request.OperationId = append(make([]byte, 15), operationNumber)
	f.control.Handle(&wire.Request{Operation: &wire.Request_Deploy{Deploy: request}}, func(response *wire.Response) {
		result.Code, result.Message, result.CodeHash, result.SessionToken = response.Code, response.Message, response.CodeHash, response.SessionToken
	})
	f.scheduler.RunFor(5 * time.Second)
	return result
}

func (f *fixture) requireActive(codeHash []byte) {
	f.t.Helper()
	require.NotEmpty(f.t, codeHash)
	require.Equal(f.t, codeHash, f.catalog.Modules[0].ActiveCodeHash)
	for _, partition := range f.partitions {
		require.Equal(f.t, codeHash, partition.active.GetCodeHash())
	}
}

func buildArtifact(wasm, homeID, gateway string) []byte {
	return execution.CompressArtifact(&wire.Artifact{Wasm: []byte(wasm), Manifest: wire.Marshal(&wire.Manifest{
		Module:      "counter",
		EntityTypes: []*wire.EntityType{{Name: "account"}},
		Effects:     []*wire.Effect{{Name: "payout", Gateway: gateway}},
		Handlers: []*wire.Handler{{
			Name: "add", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND,
			Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: homeID}},
		}},
	})})
}

var firstVersion, secondVersion = buildArtifact("1", "home", "bank"), buildArtifact("2", "home", "bank")

func TestTokenOfADeploymentCoversEveryActivation(t *testing.T) {
	positions, err := session.Decode(newFixture(t).deploy(1, firstVersion).SessionToken)
	require.NoError(t, err)
	require.Len(t, positions, partitionCount)
}

func TestDeploysUpgradesAndRollsBack(t *testing.T) {
	f := newFixture(t)
	first := f.deploy(1, firstVersion)
	f.requireActive(first.CodeHash)
	second := f.deploy(2, secondVersion)
	f.requireActive(second.CodeHash)
	secondIndex := f.partitions[0].active.ControlIndex

	require.Equal(t, first.CodeHash, f.deploy(3, firstVersion).CodeHash)
	f.requireActive(first.CodeHash)
	require.Greater(t, f.partitions[0].active.ControlIndex, secondIndex)
	require.Len(t, f.catalog.Modules[0].Versions, 2)
}

func TestRepeatedOperationRunsOnce(t *testing.T) {
	f := newFixture(t)
	first, second := f.deploy(1, firstVersion), f.deploy(2, secondVersion)
	f.startLeader()
	require.Equal(t, first.CodeHash, f.deploy(1, firstVersion).CodeHash)
	require.Equal(t, wire.Code_CODE_ID_CONFLICT, f.deploy(1, secondVersion).Code)
	f.requireActive(second.CodeHash)
}

func TestRefusesInvalidArtifacts(t *testing.T) {
	f := newFixture(t)
	active := f.deploy(1, firstVersion)
	for expectedMessage, artifact := range map[string][]byte{
		"is empty":            nil,
		"decompress artifact": []byte("not zstd"),
		"not Wasm":            buildArtifact("invalid", "home", "bank"),
		"home changes":        buildArtifact("3", "other", "bank"),
		`gateway "mail"`:      buildArtifact("4", "home", "mail"),
	} {
		response := f.deploy(2, artifact)
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, response.Code)
		require.Contains(t, response.Message, expectedMessage)
	}
	require.Equal(t, wire.Code_CODE_TOO_LARGE, f.deploy(2, make([]byte, execution.MaxCompressedArtifactBytes+1)).Code)
	f.requireActive(active.CodeHash)
	require.Len(t, f.catalog.Modules[0].Versions, 1)
}

func TestWaitsForEveryPartitionAndResumesAfterLeaderChange(t *testing.T) {
	f := newFixture(t)
	f.partitions[13].isDown = true
	interrupted := f.deploy(1, firstVersion)
	queued := f.deploy(2, secondVersion)
	require.Empty(t, interrupted.CodeHash)
	require.Empty(t, f.catalog.Modules[0].ActiveCodeHash)
	require.Len(t, f.catalog.Modules[0].Versions, 1)
	require.Nil(t, f.partitions[0].active)

	f.startLeader()
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, interrupted.Code)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, queued.Code)
	f.applyEntry(group.Entry{Epoch: &group.Epoch{ID: 7}})
	f.partitions[13].isDown = false
	f.scheduler.RunFor(5 * time.Second)
	f.requireActive(f.catalog.Modules[0].Versions[0].CodeHash)
	require.Equal(t, uint64(7), f.partitions[0].active.ControlEpoch)
}

func TestDeploymentsOfOneModuleRunInTurn(t *testing.T) {
	f := newFixture(t)
	f.partitions[0].isDown = true
	first, repeat, second := f.deploy(1, firstVersion), f.deploy(1, firstVersion), f.deploy(2, secondVersion)
	f.partitions[0].isDown = false
	f.scheduler.RunFor(5 * time.Second)
	require.NotEmpty(t, first.CodeHash)
	require.Equal(t, first.CodeHash, repeat.CodeHash)
	f.requireActive(second.CodeHash)
}

func TestPartitionsCompileConcurrentlyAfterOneTransferEach(t *testing.T) {
	f := newFixture(t)
	f.isCompiling = true
	response := f.deploy(1, firstVersion)
	for _, partition := range f.partitions {
		require.Len(t, partition.staged, 1)
		require.Nil(t, partition.active)
	}
	f.isCompiling = false
	f.scheduler.RunFor(5 * time.Second)
	f.requireActive(response.CodeHash)
}

func TestStagesAgainOnPartitionThatLostTheVersion(t *testing.T) {
	f := newFixture(t)
	f.afterStage = func(partition *fakePartition) { partition.staged, f.afterStage = nil, nil }
	f.requireActive(f.deploy(1, firstVersion).CodeHash)
}

func TestRollbackByCodeHashUndoesAnAddedEffectAndRunsOnce(t *testing.T) {
	f := newFixture(t)
	buildWithoutEffect := func(wasm string, droppedNames ...string) []byte {
		manifest := &wire.Manifest{Module: "counter", Dropped: droppedNames}
		return execution.CompressArtifact(&wire.Artifact{Wasm: []byte(wasm), Manifest: wire.Marshal(manifest)})
	}
	first, _ := f.deploy(1, buildWithoutEffect("0")), f.deploy(2, secondVersion)
	require.Contains(t, f.deploy(3, buildWithoutEffect("3")).Message, `would orphan the data that earlier versions stored under "effect payout"`)
	f.startLeader()
	require.Equal(t, first.CodeHash, f.submitDeployment(4, &wire.DeployRequest{CodeHash: first.CodeHash}).CodeHash)
	f.requireActive(first.CodeHash)

	third := f.deploy(5, buildWithoutEffect("3", "effect payout", "entity account"))
	require.Equal(t, first.CodeHash, f.submitDeployment(4, &wire.DeployRequest{CodeHash: first.CodeHash}).CodeHash)
	require.Equal(t, wire.Code_CODE_ID_CONFLICT, f.submitDeployment(4, &wire.DeployRequest{CodeHash: third.CodeHash}).Code)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, f.submitDeployment(6, &wire.DeployRequest{CodeHash: make([]byte, 32)}).Code)
	f.requireActive(third.CodeHash)
}

func TestCallsAreCheckedAtDeploymentAndAtRollback(t *testing.T) {
	f := newFixture(t)
	compressManifest := func(manifest *wire.Manifest) []byte {
		return execution.CompressArtifact(&wire.Artifact{Wasm: []byte("1"), Manifest: wire.Marshal(manifest)})
	}
	callee := schematest.NewManifest()
	handler, rollback := callee.Handlers[0], f.deploy(1, compressManifest(callee)).CodeHash
	handler.Exported = true
	require.Equal(t, wire.Code_CODE_OK, f.deploy(2, compressManifest(callee)).Code)
	caller := compressManifest(&wire.Manifest{
		Module: "caller", Imports: []*wire.Import{{Module: callee.Module, Handler: handler.Name, Request: handler.Request}},
	})

	f.partitions[0].isDown = true
	require.Empty(t, f.deploy(4, caller).CodeHash, "the caller's deployment is expected to be in progress")
	require.Contains(t, f.submitDeployment(5, &wire.DeployRequest{CodeHash: rollback}).Message, "exports no such handler")
}

func TestLeaderRaisesAnEarlierProtocolOnce(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.catalog.GetProtocolVersion())
	logIndex := f.logIndex
	f.minProtocolVersion = version.OldestServed
	for range 2 {
		f.startLeader()
		f.scheduler.RunFor(time.Second)
		require.EqualValues(t, version.OldestServed, f.catalog.ProtocolVersion)
		require.Equal(t, logIndex+1, f.logIndex)
	}
}
