package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// slowLoader finishes compiling when the test says so.
type slowLoader struct {
	coretest.Loader
	isCompiling, isCompiled bool
}

func (l *slowLoader) Preload(execution.CodeHash, *wire.Artifact) { l.isCompiling = true }

func (l *slowLoader) IsLoaded(execution.CodeHash) bool { return l.isCompiled }

func TestRollbackWaitsUntilAMajorityHasCompiledTheVersion(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	oldStage, _ := coretest.NewDeployment("v0", 0)
	request := &wire.Request{Operation: &wire.Request_StageModule{StageModule: oldStage}}
	require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(request).Code)
	loaders := []*slowLoader{{}, {}}
	for index, follower := range g.replicas[1:] {
		follower.config.Loader = loaders[index]
		require.NoError(t, follower.Restore(uint64(follower.appliedIndex)))
		loaders[index].isCompiling = false
	}
	require.NotEqual(t, wire.Code_CODE_OK, g.getLeader().call(request).Code)
	require.True(t, loaders[0].isCompiling && loaders[1].isCompiling)
	loaders[1].isCompiled = true
	require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(request).Code)
}
