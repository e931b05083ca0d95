//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// The store of a renewed ID takes as long as a whole cold start, so the ID arrives behind the fence.
func TestCommandWhoseIDIsDelayedAcrossAColdStartRuns(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t, localcluster.Options{PartitionCount: 1})
	clientConfig := cluster.GetClusterFile().GetConfig()
	clientConfig.RequestTimeout = 2 * waitTimeout
	sender, err := client.New(clientConfig)
	require.NoError(t, err)
	defer sender.Close()
	require.NoError(t, sender.Connect(t.Context()))

	command := client.Command{ID: sender.NewCommandID(), Module: "claims", Name: "enroll_member", Request: formatEnrollment("r00/M")}
	var storedIDs []client.CommandID
	command.IDStore = client.IDStoreFunc(func(id client.CommandID) error {
		if storedIDs = append(storedIDs, id); len(storedIDs) > 1 {
			return nil
		}
		localcluster.KillNodes(cluster.Nodes...)
		if err := localcluster.StartNodes(cluster.Nodes...); err != nil {
			return err
		}
		return cluster.WaitUntilServing(t.Context())
	})
	time.Sleep(time.Second) // The ID is now due for renewal.
	result, err := sender.Submit(t.Context(), command)
	require.NoError(t, err)
	require.Nil(t, result.Rejection)

	command.ID, command.IDStore = storedIDs[0], nil
	_, err = sender.Submit(t.Context(), command)
	require.Equal(t, client.CodeTooOld, client.GetCode(err), "the delayed ID was not behind the fence")
}
