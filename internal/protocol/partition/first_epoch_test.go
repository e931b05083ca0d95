package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

func TestColdStartBeforeTheFirstEntryReconcilesSinceTheCreation(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.config.CreatedAt = time.Unix(0, c.GetUnixNanos())
	g := c.groups[0]
	g.log = nil
	g.restartInEpoch(2)
	stage, activation := coretest.NewDeployment("v1", 1)
	g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}})
	g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}})
	loss, isFound := g.getLeader().machine.GetLostHistory().FindPossibleLoss(coretest.Gateway)
	require.True(t, isFound)
	require.Equal(t, c.config.CreatedAt.UnixNano(), loss.SinceUnixNanos)
}
