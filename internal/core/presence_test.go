package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// deployChanged deploys version with the manifest that change leaves, and returns a catalog of that version alone.
func (c *testCluster) deployChanged(version string, controlIndex uint64, change func(*wire.Manifest)) *catalog.Catalog {
	artifact, manifest := coretest.NewArtifact(version), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	change(manifest)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: controlIndex}
	for index := range c.partitions {
		require.Equal(c.t, []state.Result{{}, {}}, c.applyItems(group.ID(index),
			&corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}},
			&corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}}))
	}
	compiled, err := catalog.Compile(schematest.NewCatalog(manifest))
	require.NoError(c.t, err)
	return compiled
}

func TestActiveVersionDecidesOnRequestsFromAStaleCatalog(t *testing.T) {
	c := newTestCluster(t, 0)
	requireLimit := func(manifest *wire.Manifest) {
		for _, handler := range manifest.Handlers {
			if slices.Contains([]string{"run1", "read1"}, handler.Name) {
				handler.Request = append(handler.Request, schematest.NewInt(9, "limit"))
			}
		}
	}
	buildCommand := func(source *catalog.Catalog, json string) *wire.Command {
		command, err := source.BuildCommand(c.makeID(), "script", "run1", []byte(json))
		require.NoError(t, err)
		return command
	}
	const withoutLimit, withLimit = `{"script":"add:a/1:a","id0":"a/1"}`, `{"script":"add:a/1:a","id0":"a/1","limit":0}`
	plainCatalog := c.deployChanged("v2", 2, func(*wire.Manifest) {})
	limitCatalog := c.deployChanged("v3", 3, requireLimit)
	require.Equal(t, state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "field limit: is required"), c.submit(buildCommand(plainCatalog, withoutLimit)))
	query, err := plainCatalog.BuildQuery("script", "read1", []byte(withoutLimit))
	require.NoError(t, err)
	result, _ := c.partitions[0].RunQuery(query, nil, c.unixNanos, audit.Hash{})
	require.Equal(t, "field limit: is required", result.Message)

	finished := buildCommand(limitCatalog, withLimit)
	first := c.submit(finished)
	c.deploy("v4", 4)
	c.reopen(0)
	requireSameRecord(t, first, c.submit(finished))
	require.Equal(t, state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "field limit: is unknown"), c.submit(buildCommand(limitCatalog, withLimit)))
	require.Equal(t, "2", c.formatResult(c.submit(buildCommand(plainCatalog, withoutLimit))))
}
