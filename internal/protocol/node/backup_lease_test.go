package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

func TestBackupRenewsItsLeasesWhileItOpensSnapshots(t *testing.T) {
	cluster := startDeployedCluster(t, 1)
	require.NoError(t, backupSource{cluster, func(response *backuppb.ExportResponse) {
		if response.Position != nil {
			cluster.scheduler.RunFor(export.LeaseDuration / 3)
		}
	}}.createBackup())
}
