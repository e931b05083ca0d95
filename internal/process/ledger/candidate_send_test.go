package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/replay"
)

func TestCandidateHashInSendsAndTimersIsNoChange(t *testing.T) {
	buildArtifact := func(version string) *wire.Artifact {
		artifact, manifest := coretest.NewArtifact(version), &wire.Manifest{}
		require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
		coretest.AddTargets(manifest, manifest.Module)
		coretest.AddRejectionHandler(manifest, manifest.Module)
		artifact.Manifest = wire.Marshal(manifest)
		return artifact
	}
	p, recorded := newPartitionWithFeed(t), buildArtifact("v2")
	codeHash := execution.ComputeCodeHash(recorded)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(recorded), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: 2}
	p.applyItems(&corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}},
		&corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
	for index, script := range []string{"timer:a/1:key:1000000:add.a/1.fired", "send:a/1:script:add.a/1.a"} {
		command := coretest.NewCommand(coretest.MakeID(p.unixNanos, uint64(index)), script, "a/1")
		applied := p.applyItems(&corepb.Item{Operation: &corepb.Item_Command{Command: command}})
		require.Nil(t, applied.Results[0].Record.Rejection)
	}
	p.archiveBacklog(0)
	report := p.replayArchive(replay.Options{
		Candidate: buildArtifact("v3"), OnChange: func(change *replay.Change) { t.Errorf("unexpected change %+v", change) },
	})
	require.NoError(t, report.Err)
	require.GreaterOrEqual(t, report.ComparedCount, uint64(2))
}
