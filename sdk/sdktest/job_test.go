package sdktest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// newIndexJobModule has the command "start", which stores a row and starts a job over an index of keyFields.
func newIndexJobModule(keyFields ...string) *sdk.Module {
	members := sdk.NewEntityType("member")
	claims := sdk.NewTable[indexedClaim](members, "claims")
	job := sdk.NewJob("visit", sdk.NewIndex(claims, "by_provider", keyFields...), func(*sdk.Context, sdk.JobVisit[indexedClaim, sdk.Empty]) error { return nil })
	start := sdk.Command("start", func(ctx *sdk.Context, request scanRequest) (sdk.Empty, error) {
		claims.Put(ctx, request.ProviderID, "1", indexedClaim{ProviderID: request.ProviderID})
		job.Start(ctx, "first", sdk.Empty{}, sdk.JobOptions{})
		return sdk.Empty{}, nil
	}, members.Declare("{provider_id}"))
	return &sdk.Module{Name: "payer", EntityTypes: []*sdk.EntityType{members}, Handlers: []sdk.Handler{start}, Jobs: []sdk.AnyJob{job}}
}

func TestJobWaitsOnceItsIndexHasOtherKeys(t *testing.T) {
	runAfterDeployment := func(keyFields ...string) []sdktest.JobRun {
		h := sdktest.New(t, newIndexJobModule("provider_id"))
		_, err := sdktest.Call[sdk.Empty](h, "start", scanRequest{"p1"})
		require.NoError(t, err)
		h.DeliverSends()
		h.Deploy(newIndexJobModule(keyFields...))
		return h.RunJobs()
	}
	require.Len(t, runAfterDeployment("provider_id"), 1)
	knownbug.ExpectFailure(t, "sdktest_runs_job_that_cluster_blocks", func() error {
		if runs := runAfterDeployment("provider_id", "cents"); len(runs) > 0 {
			return fmt.Errorf("the job has visited %d rows, and a cluster visits none", runs[0].VisitedCount)
		}
		return nil
	})
}
