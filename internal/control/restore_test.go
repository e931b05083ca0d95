package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/control"
	"github.com/nivara-health/quorate/internal/wire"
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
