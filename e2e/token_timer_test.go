//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// recurringTimerSource is a module whose command "repeat" increments a counter, and sets a timer that runs it again.
const recurringTimerSource = `package main

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

type Request struct {
	ID string 'quorate:"1,id"'
}

type Counter struct {
	sdk.UnknownFields
	Value int64 'quorate:"1,value"'
}

var (
	entity   = sdk.NewEntityType("counter")
	counters = sdk.NewRecord[Counter](entity, "counter")
	home     = entity.Declare("{id}", counters.Declare())
	repeat   = sdk.NewTarget[Request]("recurring", "repeat")
	next     = sdk.NewTimer(entity, "next", repeat)
)

func init() {
	sdk.Register(&sdk.Module{
		Name: "recurring", EntityTypes: []*sdk.EntityType{entity}, Targets: []sdk.AnyTarget{repeat},
		Handlers: []sdk.Handler{
			sdk.Command("repeat", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				counter, _ := counters.Get(ctx, request.ID)
				counter.Value++
				counters.Put(ctx, request.ID, counter)
				next.Set(ctx, request.ID, "", ctx.Now().Add(100*time.Millisecond), request)
				return sdk.Empty{}, nil
			}, home).RequireRole("bank:treasurer"),
			sdk.Query("get", func(ctx *sdk.Context, request Request) (Counter, error) {
				counter, _ := counters.Get(ctx, request.ID)
				return counter, nil
			}, home),
		},
	})
}

func main() {}
`

func TestRevocationEndsARecurringTimerOfItsToken(t *testing.T) {
	t.Parallel()
	const request, maxLateRunCount = `{"id": "c"}`, 3
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 1, ModuleDirectory: "../examples/transfers"})
	deploySource(t, cluster, recurringTimerSource)
	secret, token, err := cluster.Client.CreateToken(t.Context(), client.TokenRequest{Name: "stolen", Roles: []string{"submit", "bank:treasurer"}})
	require.NoError(t, err)
	holder, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: secret})
	require.NoError(t, err)
	t.Cleanup(holder.Close)
	submitAccepted(t, holder, "recurring", "repeat", request)
	require.NoError(t, newCommand(t, "token", "revoke", token.ID, "--cluster", cluster.GetClusterFilePath()).Run())

	readRunCount := func() int {
		var counter struct{ Value int }
		require.NoError(t, json.Unmarshal([]byte(queryJSON(t, cluster, "recurring", "get", request)), &counter))
		return counter.Value
	}
	countAtRevocation := readRunCount()
	knownbug.ExpectFailure(t, "revoked_token_keeps_timers", func() error {
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
			if lateRunCount := readRunCount() - countAtRevocation; lateRunCount > maxLateRunCount {
				return fmt.Errorf("the timer ran %d times after the revocation, expected at most %d", lateRunCount, maxLateRunCount)
			}
		}
		return nil
	})
}
