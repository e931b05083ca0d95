//go:build long

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// The checks hold wherever a fault falls in the runs. At these rates, they usually last through all three.
func TestJobsVisitEachRowOnceThroughALeaderKillAColdStartAndARestore(t *testing.T) {
	const chargeCount = 60
	c := startJobCluster(t, chargeCount, localcluster.Options{NodeCount: 3, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: ".", KeyFile: provision.DefaultBackupKeysName}, Interval: config.Duration(config.DefaultFullBackupInterval)}
	}})
	keys := []client.JobKey{c.startJob("rank", "moving", `"step": 1, "rows_per_second": 16`), c.startJob("pay", "paying", `"rows_per_second": 16`)}
	waitForVisits := func(visitedCount int64) {
		for _, key := range keys {
			c.waitForJob(key, func(job client.Job) bool { return job.Run.VisitedCount >= visitedCount })
		}
	}
	waitForVisits(10)
	c.runCommand(0, "backup", "create", "--on-nodes") // It has the starts, whatever the archive lacks.
	leader, err := c.GetLeader(t.Context(), 0)
	require.NoError(t, err)
	leader.Kill()
	waitForVisits(30)

	localcluster.KillNodes(c.Nodes...)
	require.NoError(t, localcluster.StartNodes(c.Nodes...))
	require.NoError(t, c.WaitUntilServing(t.Context()))
	waitForVisits(70)

	// The restore loses the visits that the archive lacks.
	require.NoError(t, c.ReplaceWithRestore(t.Context(), []string{"--url", c.Directory, "--key-file", filepath.Join(c.Directory, provision.DefaultBackupKeysName)}))
	require.NoError(t, localcluster.StartNodes(c.Nodes...))
	require.NoError(t, c.WaitUntilServing(t.Context()))
	for _, key := range keys {
		require.EqualValues(t, 2*chargeCount, c.waitForJob(key, isJobFinished).Run.VisitedCount)
		c.requireSingleVisits(key.ID, chargeCount)
	}
	c.waitForSinglePayments(2 * chargeCount)
}
