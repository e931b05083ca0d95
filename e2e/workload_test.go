package e2e

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

type workloadSize struct {
	providerCount, memberCount int
	readShare                  float64
}

// setUpWorkload creates the entities of a workload with a random seed, in which 25% of claims cross partitions.
func setUpWorkload(t *testing.T, clusterClient *client.Client, size workloadSize) *workload.Run {
	t.Helper()
	parameters := workload.GetStandardParameters(rand.Uint64())
	parameters.ProviderCount, parameters.MemberCount = size.providerCount, size.memberCount
	parameters.CrossPartitionShare, parameters.ReadShare = 0.25, size.readShare
	t.Logf("workload seed %d", parameters.Seed)
	run, err := workload.NewClusterRun(t.Context(), clusterClient, parameters)
	require.NoError(t, err)
	require.NoError(t, run.SetUp(t.Context()))
	return run
}
