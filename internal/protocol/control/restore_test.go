package control_test

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/protocol/control"
)

// advancedPartition has activated a callee and its caller after the backup. Each code hash is its module's name.
type advancedPartition struct{}

func (advancedPartition) ListStagedVersions() []*wire.ModuleVersion {
	return []*wire.ModuleVersion{
		{CodeHash: []byte("caller"), Manifest: &wire.Manifest{Module: "caller", Imports: []*wire.Import{{Module: "callee"}}}},
		{CodeHash: []byte("callee"), Manifest: &wire.Manifest{Module: "callee"}},
	}
}

func (advancedPartition) GetActivation(module string) *wire.ActivateModule {
	return &wire.ActivateModule{CodeHash: []byte(module), ControlEpoch: 1, ControlIndex: 100}
}

func (advancedPartition) ReadCompressedArtifact(codeHash []byte) []byte { return codeHash }

func TestRecoveredCallerWaitsForItsCallee(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, control.RestoreState(control.RestoreOptions{
		Store: f.store, Partitions: []control.RestoredPartition{advancedPartition{}},
	}))
	f.isCompiling = true
	f.startLeader()
	f.scheduler.RunFor(5 * time.Second)
	require.Equal(t, []string{"callee"}, f.partitions[0].staged)
}

// deployedPartition has activated each of its code hashes in turn, all of one module.
type deployedPartition []string

func (p deployedPartition) ListStagedVersions() (versions []*wire.ModuleVersion) {
	for _, codeHash := range p {
		versions = append(versions, &wire.ModuleVersion{CodeHash: []byte(codeHash), Manifest: &wire.Manifest{Module: "counter"}})
	}
	return versions
}

func (p deployedPartition) GetActivation(string) *wire.ActivateModule {
	return &wire.ActivateModule{CodeHash: []byte(p[len(p)-1]), ControlEpoch: 1, ControlIndex: uint64(100 + len(p))}
}

func (deployedPartition) ReadCompressedArtifact(codeHash []byte) []byte { return codeHash }

func TestRestoreStagesIntermediateVersionsOnALaggingPartition(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, control.RestoreState(control.RestoreOptions{
		Store: f.store, Partitions: []control.RestoredPartition{deployedPartition{"v1"}, deployedPartition{"v1", "v2", "v3"}},
	}))
	f.partitions[0].staged = []string{"v1"}
	f.startLeader()
	f.scheduler.RunFor(5 * time.Second)
	require.Equal(t, []string{"v1", "v2", "v3"}, f.partitions[0].staged)
	f.requireActive([]byte("v3"))
}

func TestRestoreKeepsNoTokenOfTheOldConfigsValid(t *testing.T) {
	f := newFixture(t)
	credentials := []*wire.Credential{{}, {ExpiresUnixNanos: math.MaxInt64}, {CreatedUnixNanos: 1, ExpiresUnixNanos: math.MaxInt64}}
	for index, credential := range credentials {
		credential.TokenHash = bytes.Repeat([]byte{byte(index)}, sha256.Size)
		credential.Name, credential.Roles = access.InitialTokenName, []string{string(access.RoleAdmin)}
	}
	merge := &wire.AdministrationRequest_MergeCredentials{MergeCredentials: &wire.CredentialSet{Credentials: credentials}}
	require.Equal(t, wire.Code_CODE_OK, f.submitAdministration(&wire.AdministrationRequest{Operation: merge}).Code)
	require.NoError(t, control.RestoreState(control.RestoreOptions{Store: f.store, KeepTokens: true}))
	f.startLeader()
	f.scheduler.RunFor(time.Second)
	kept := slices.DeleteFunc(f.catalog.Credentials, (*wire.Credential).GetRevoked)
	require.Len(t, kept, 1)
	require.Equal(t, credentials[2].TokenHash, kept[0].TokenHash)
}

func TestDeploymentWaitsForATrustedClock(t *testing.T) {
	f := newFixture(t)
	f.isClockUntrusted = true
	response := f.deploy(1, firstVersion)
	require.Empty(t, f.catalog.Modules)
	f.isClockUntrusted = false
	f.scheduler.RunFor(5 * time.Second)
	f.requireActive(response.CodeHash)
}

func TestUntilIsComparedOnlyWithTheStampOfAnUnstagedDeployment(t *testing.T) {
	f := newFixture(t)
	options := control.RestoreOptions{Store: f.store, Until: time.Unix(0, f.loop.GetUnixNanos()-1)}
	f.requireActive(f.deploy(1, firstVersion).CodeHash)
	require.NoError(t, control.RestoreState(options), "a finished deployment is in every snapshot")

	f.partitions[0].isDown = true
	f.deploy(2, secondVersion)
	require.ErrorContains(t, control.RestoreState(options), "expected a time after the deployment of counter")
	options.Partitions = []control.RestoredPartition{deployedPartition{string(f.catalog.Modules[0].Versions[1].CodeHash)}}
	require.NoError(t, control.RestoreState(options), "a partition has staged it before until")
}

// stagingPartition has staged all of its code hashes, and activated the first.
type stagingPartition struct{ deployedPartition }

func (p stagingPartition) GetActivation(module string) *wire.ActivateModule {
	return p.deployedPartition[:1].GetActivation(module)
}

// The original's catalog had the version too: the control group logs a deployment before any partition stages it.
func TestCutBetweenStagingAndActivationListsAnInactiveVersion(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, control.RestoreState(control.RestoreOptions{
		Store: f.store, Partitions: []control.RestoredPartition{deployedPartition{"v1"}, stagingPartition{deployedPartition{"v1", "v2"}}},
	}))
	f.startLeader()
	f.scheduler.RunFor(5 * time.Second)
	f.requireActive([]byte("v1"))
	require.Len(t, f.catalog.Modules[0].Versions, 2)
}
