package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestQueryOnProcessesReturnsNoCorruptRow(t *testing.T) {
	t.Parallel()
	checkQueryAfterRowFault(t, "", "core.read_corrupt_value")
}

func TestQueryOnProcessesMissesNoLostRow(t *testing.T) {
	t.Parallel()
	checkQueryAfterRowFault(t, daemon.RowDropSuffix, "partition.find_divergence")
}

// The fault changes the leader's copy of the balance, and no later command reads it.
func checkQueryAfterRowFault(t *testing.T, faultSuffix, expectedStep string) {
	faultDirectory := t.TempDir()
	configureNode := func(node *config.Node) {
		node.RowFaultDirectory = filepath.Join(faultDirectory, node.ID.String())
		require.NoError(t, os.Mkdir(node.RowFaultDirectory, 0o700))
	}
	cluster := startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 1, ModuleDirectory: "../examples/starter", ConfigureNode: configureNode,
	})
	leader, err := cluster.GetLeader(t.Context(), 0)
	require.NoError(t, err)
	faultPath := daemon.GetRowFaultPath(filepath.Join(faultDirectory, leader.Name), 0) + faultSuffix
	require.NoError(t, os.WriteFile(faultPath, nil, 0o600))
	waitUntil(t, func() error {
		if _, err := os.Stat(faultPath); err == nil {
			return fmt.Errorf("%s has not armed the fault", leader.Name)
		}
		return nil
	})
	submitAccepted(t, cluster.Client, "starter", "deposit", `{"account_id": "A", "amount_cents": 20}`)
	require.JSONEq(t, `{"balance_cents": 20}`, queryJSON(t, cluster, "starter", "get_account", `{"account_id": "A"}`))
	waitUntil(t, func() error {
		counts, err := cluster.ReadStepCounts(t.Context(), leader)
		if err == nil && counts[expectedStep] == 0 {
			err = fmt.Errorf("%s has not counted the step %s", leader.Name, expectedStep)
		}
		return err
	})
}
