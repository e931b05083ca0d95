package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

func TestLowerDedupRetentionAppliesOnlyOnceEveryNodeHasIt(t *testing.T) {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	command := c.newCommand()
	c.machines[1].requireSuccess(command.CloneVT())
	c.scheduler.RunFor(time.Minute)

	lowered := *c.config
	lowered.DedupRetention = config.Duration(10 * time.Second)
	c.config = &lowered
	// Nodes 1 to 3 host the command's partition, so its leader has the lower value before nodes 4 and 5 do.
	for _, m := range c.machines[1:] {
		c.machines[1].requireSuccess(command.CloneVT())
		m.killProcess()
		m.startProcess()
		c.scheduler.RunFor(30 * time.Second)
		c.machines[1].requireSuccess(c.newCommand())
	}
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.machines[1].sendRequest(command).Code)
}

func TestBackupOfANodeWithALowerDedupRetentionHasTheLongest(t *testing.T) {
	c := startConfiguredCluster(t, 1, newClusterConfig()).deployModule()
	expected, lowered := c.config.DedupRetention, *c.config
	lowered.DedupRetention = config.Duration(10 * time.Second)
	c.config = &lowered
	c.machines[1].killProcess()
	c.machines[1].startProcess()
	c.scheduler.RunFor(10 * time.Second)

	var exported config.Cluster
	c.machines[1].Export(&backuppb.ExportRequest{Version: export.Version, Step: backuppb.ExportRequest_STEP_DESCRIBE}, func(response *backuppb.ExportResponse) {
		require.NoError(t, json.Unmarshal(response.ClusterConfig, &exported))
	})
	c.scheduler.RunFor(time.Second)
	require.Equal(t, expected, exported.DedupRetention)
}
