package sdktest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Empty(t, runAfterDeployment("provider_id", "cents"))
}

// newSweepModule has the command "start", which stores a row and starts a job with request. The job requires role, unless that is empty.
func newSweepModule[Request any](request Request, role string) *sdk.Module {
	members := sdk.NewEntityType("member")
	claims := sdk.NewTable[indexedClaim](members, "claims")
	job := sdk.NewJob("visit", claims, func(*sdk.Context, sdk.JobVisit[indexedClaim, Request]) error { return nil })
	if role != "" {
		job = job.RequireRole(role)
	}
	start := sdk.Command("start", func(ctx *sdk.Context, scan scanRequest) (sdk.Empty, error) {
		claims.Put(ctx, scan.ProviderID, "1", indexedClaim{ProviderID: scan.ProviderID})
		job.Start(ctx, "first", request, sdk.JobOptions{})
		return sdk.Empty{}, nil
	}, members.Declare("{provider_id}"))
	return &sdk.Module{Name: "payer", EntityTypes: []*sdk.EntityType{members}, Handlers: []sdk.Handler{start}, Jobs: []sdk.AnyJob{job}}
}

func TestJobWaitsForAVersionThatTakesItsRequestAndItsCaller(t *testing.T) {
	request := scanRequest{"p1"}
	for name, later := range map[string]*sdk.Module{"role": newSweepModule(request, "approver"), "request": newSweepModule(sdk.Empty{}, "")} {
		h := sdktest.New(t, newSweepModule(request, ""))
		h.SetCaller(sdk.Caller{Subject: "clerk", Roles: []string{"submit"}})
		_, err := sdktest.Call[sdk.Empty](h, "start", request)
		require.NoError(t, err)
		h.Deploy(later)
		require.Empty(t, h.RunJobs(), name)
		h.Deploy(newSweepModule(request, ""))
		require.Equal(t, 1, h.RunJobs()[0].VisitedCount, name)
	}
}
