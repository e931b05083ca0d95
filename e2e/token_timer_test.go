//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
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

func TestRevocationWithoutTheControlGroupHoldsARecurringTimer(t *testing.T) {
	requireHoldWithoutControlGroup(t, func(c feedCluster, _, tokenID string) {
		require.Contains(t, c.runCommand(1, "token", "revoke", tokenID, "--timeout", "8s").stderr, "may accept the token")
	})
}

func TestHTTPRevocationWithoutTheControlGroupHoldsARecurringTimer(t *testing.T) {
	requireHoldWithoutControlGroup(t, func(c feedCluster, nodeURL, tokenID string) {
		revocation, err := c.Client.RevokeToken(t.Context(), nodeURL, tokenID)
		require.NoError(t, err)
		require.Equal(t, client.Revocation{}, revocation)
	})
}

// requireHoldWithoutControlGroup calls revoke while the control group has no majority. nodeURL is that of a running node.
func requireHoldWithoutControlGroup(t *testing.T, revoke func(c feedCluster, nodeURL, tokenID string)) {
	c := startFeedCluster(t, localcluster.Options{NodeCount: 4, ReplicaCount: 1, PartitionCount: 4, ModuleDirectory: "../examples/transfers"})
	deploySource(t, c.Cluster, recurringTimerSource)
	secret, token, err := c.Client.CreateToken(t.Context(), client.TokenRequest{Name: "stolen", Roles: []string{"submit", "bank:treasurer"}})
	require.NoError(t, err)
	status, err := c.Client.GetStatus(t.Context())
	require.NoError(t, err)
	stoppedIDs := status.Control.Replicas[:len(status.Control.Replicas)-len(status.Control.Replicas)/2]
	partition := slices.IndexFunc(status.Partitions, func(listed client.PartitionStatus) bool { return !slices.Contains(stoppedIDs, listed.Leader) })
	holder, err := client.New(client.Config{URLs: []string{c.GetNode(status.Partitions[partition].Leader).URL}, Token: secret})
	require.NoError(t, err)
	defer holder.Close()
	submitAccepted(t, holder, "recurring", "repeat", fmt.Sprintf(`{"id": "r%02d/T"}`, partition))
	for _, nodeID := range stoppedIDs {
		localcluster.KillNodes(c.GetNode(nodeID))
	}

	revoke(c, c.GetNode(status.Partitions[partition].Leader).URL, token.ID)
	waitUntil(t, func() error {
		return checkContains(c.runCommand(1, "status").stdout, "is held until 'quorate token release'")
	})
}

func TestRevocationHoldsARecurringTimerThroughAColdStartAndARestore(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 2, ModuleDirectory: "../examples/transfers", ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: ".", KeyFile: provision.DefaultBackupKeysName}, Interval: config.Duration(config.DefaultFullBackupInterval)}
	}})
	deploySource(t, c.Cluster, recurringTimerSource)
	c.runCommand(0, "backup", "create", "--on-nodes")
	tokenIDs := map[string]string{}
	for _, name := range []string{"cli", "http", "kept", "last"} {
		secret, token, err := c.Client.CreateToken(t.Context(), client.TokenRequest{Name: name, Roles: []string{"submit", "bank:treasurer"}})
		require.NoError(t, err)
		holder, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Token: secret})
		require.NoError(t, err)
		submitAccepted(t, holder, "recurring", "repeat", fmt.Sprintf(`{"id": %q}`, name))
		holder.Close()
		tokenIDs[name] = token.ID
	}
	readRunCount := func(name string) int {
		var counter struct{ Value int }
		require.NoError(t, json.Unmarshal([]byte(queryJSON(t, c.Cluster, "recurring", "get", fmt.Sprintf(`{"id": %q}`, name))), &counter))
		return counter.Value
	}
	waitForRuns := func(name string) {
		expectedCount := readRunCount(name) + 10
		waitUntil(t, func() error {
			if runCount := readRunCount(name); runCount < expectedCount {
				return fmt.Errorf("the timer of %s has run %d times, expected %d", name, runCount, expectedCount)
			}
			return nil
		})
	}
	c.runCommand(0, "token", "revoke", tokenIDs["kept"], "--keep-work")
	require.NoError(t, c.Client.RevokeTokenEverywhere(t.Context(), tokenIDs["http"]))
	waitUntil(t, func() error {
		if sends := parseJSONLines[client.FailedSend](t, c.runCommand(0, "sends", "list", "--json").stdout); len(sends) != 1 {
			return fmt.Errorf("the blocked sends are %+v, expected 1", sends)
		}
		return nil
	})
	c.runCommand(0, "token", "revoke", tokenIDs["cli"])
	expectedCounts := []int{readRunCount("cli"), readRunCount("http")}
	requireHeld := func() {
		waitForRuns("kept")
		require.Equal(t, expectedCounts, []int{readRunCount("cli"), readRunCount("http")})
		require.Contains(t, c.runCommand(0, "status").stdout, "is held until 'quorate token release'")
	}
	requireHeld()
	restart := func() {
		require.NoError(t, localcluster.StartNodes(c.Nodes...))
		require.NoError(t, c.WaitUntilServing(t.Context()))
	}
	localcluster.KillNodes(c.Nodes...)
	restart()
	requireHeld()
	waitUntil(t, func() error { // No periodic upload follows the answer.
		revocation, err := c.Client.RevokeToken(t.Context(), "", tokenIDs["last"])
		if err == nil && !revocation.Complete {
			return fmt.Errorf("the revocation is %+v, expected a complete one", revocation)
		}
		return err
	})
	localcluster.KillNodes(c.Nodes...)
	// The restored cluster has none of the tokens.
	require.NoError(t, c.ReplaceWithRestore(t.Context(), []string{"--url", c.Directory, "--key-file", filepath.Join(c.Directory, provision.DefaultBackupKeysName)}))
	restart()
	lastRunCount := readRunCount("last")
	requireHeld()
	require.Equal(t, lastRunCount, readRunCount("last"))

	require.Contains(t, c.runCommand(1, "token", "release", "misspelled").stderr, "no caller with that name and tenant has been held")
	c.runCommand(0, "token", "release", "cli")
	waitForRuns("cli")
	require.Equal(t, expectedCounts[1], readRunCount("http"))
}
