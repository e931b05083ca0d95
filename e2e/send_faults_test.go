//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate"
	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// counterSource is a module whose sent command "increment" first runs the statement FAULT.
const counterSource = `package main

import (
	"strconv"

	"github.com/nivara-health/quorate/sdk"
)

type Request struct {
	ID    string 'quorate:"1,id"'
	Count int64  'quorate:"2,count,optional"'
}

type Counter struct {
	sdk.UnknownFields
	Value int64 'quorate:"1,value"'
}

var (
	entity    = sdk.NewEntityType("counter")
	counters  = sdk.NewRecord[Counter](entity, "counter")
	home      = entity.Declare("{id}", counters.Declare())
	total     = entity.Declare("total", counters.Declare())
	increment = sdk.NewTarget[Request]("counters", "increment")
	multiply  = sdk.NewTarget[Request]("counters", "multiply")
)

func addOne(ctx *sdk.Context, id string) (sdk.Empty, error) {
	counter, _ := counters.Get(ctx, id)
	counter.Value++
	counters.Put(ctx, id, counter)
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "counters", EntityTypes: []*sdk.EntityType{entity}, Targets: []sdk.AnyTarget{increment, multiply},
		Handlers: []sdk.Handler{
			sdk.Command("send", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				for index := range int(request.Count) {
					increment.Send(ctx, Request{ID: request.ID + strconv.Itoa(index)})
				}
				return sdk.Empty{}, nil
			}, home),
			sdk.Command("increment", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				if request.ID == "rejected0" {
					return sdk.Empty{}, sdk.Reject("closed", "the counter is closed")
				}
				FAULT
				return addOne(ctx, "total")
			}, home, total),
			increment.OnRejection("count_rejection", func(ctx *sdk.Context, rejected sdk.RejectedSend[Request]) error {
				_, err := addOne(ctx, rejected.Request.ID+"-"+rejected.Code)
				return err
			}, entity.Declare("{request.id}")),
			sdk.Command("multiply", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				for index := range int64(2) {
					number := (2*request.Count + index) % 1_000_003
					multiply.Send(ctx, Request{ID: strconv.FormatInt(number, 10), Count: number})
				}
				return sdk.Empty{}, nil
			}, home, total),
			sdk.Query("get", func(ctx *sdk.Context, request Request) (Counter, error) {
				counter, _ := counters.Get(ctx, request.ID)
				return counter, nil
			}, home),
		},
	})
}

func main() {}
`

func deployCounters(t *testing.T, cluster *localcluster.Cluster, faultStatement string) client.Hash {
	return deploySource(t, cluster, strings.Replace(counterSource, "FAULT", faultStatement, 1))
}

// deploySource deploys a module of one file, in which an apostrophe stands for a backquote.
func deploySource(t *testing.T, cluster *localcluster.Cluster, source string) client.Hash {
	root := t.TempDir()
	directory := filepath.Join(root, "module")
	require.NoError(t, os.CopyFS(root, quorate.ModuleSources))
	require.NoError(t, os.Mkdir(directory, 0o700))
	for path, content := range map[string]string{
		filepath.Join(root, "go.mod"):       "module github.com/nivara-health/quorate\n\ngo 1.26\n",
		filepath.Join(directory, "main.go"): strings.ReplaceAll(source, "'", "`"),
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	artifact, err := modulebuild.Build(t.Context(), directory)
	require.NoError(t, err)
	codeHash, err := cluster.Client.Deploy(t.Context(), execution.CompressArtifact(artifact))
	require.NoError(t, err)
	return codeHash
}

func waitForCounter(t *testing.T, cluster *localcluster.Cluster, id string, expectedValue int) {
	t.Helper()
	waitUntil(t, func() error {
		result := queryJSON(t, cluster, "counters", "get", `{"id": "`+id+`"}`)
		if expected := fmt.Sprintf(`{"value":%d}`, expectedValue); result != expected {
			return fmt.Errorf("counter %s is %s, expected %s", id, result, expected)
		}
		return nil
	})
}

func TestSendsToAPanickingReceiverRunOnceAfterARollback(t *testing.T) {
	cluster := startLocalCluster(t,
		localcluster.Options{NodeCount: 3, PartitionCount: 2, ModuleDirectory: "../examples/transfers"})
	clusterFlag := "--cluster=" + cluster.GetClusterFilePath()
	correctHash := deployCounters(t, cluster, "")
	deployCounters(t, cluster, `panic("receiver bug")`)
	for index := range 4 {
		submitAccepted(t, cluster.Client, "counters", "send", fmt.Sprintf(`{"id": "c%d-", "count": 50}`, index))
	}
	submitAccepted(t, cluster.Client, "counters", "send", `{"id": "rejected", "count": 1}`)
	waitForCounter(t, cluster, "rejected0-closed", 1)

	var failed client.FailedSend
	waitUntil(t, func() error {
		lines := strings.Split(runCommand(t, 0, "sends", "list", "--json", "--limit=0", clusterFlag).stdout, "\n")
		if len(lines) != 200+1 {
			return fmt.Errorf("%d sends are listed, expected 200", len(lines)-1)
		}
		return json.Unmarshal([]byte(lines[0]), &failed)
	})
	require.Equal(t, execution.RejectionPanic, failed.Code)
	require.Contains(t, failed.Message, "receiver bug")
	require.Contains(t, runCommand(t, 0, "status", clusterFlag).stdout, "sends have failed")
	require.Contains(t, runCommand(t, 0, "sends", "list", clusterFlag).stdout, "counters/increment")

	require.NoError(t, cluster.Client.DiscardFailedSend(t.Context(), failed))
	waitUntil(t, func() error {
		if !strings.Contains(runCommand(t, 0, "cluster", "actions", clusterFlag).stdout, failed.CommandID.String()) {
			return fmt.Errorf("no operator action names send %s", failed.CommandID)
		}
		if count := sumSendQueues(t, cluster.Client).DiscardedCount; count != 1 {
			return fmt.Errorf("%d sends are discarded, expected 1", count)
		}
		return nil
	})
	require.Contains(t, runCommand(t, 1, "sends", "discard", "counters", "increment", "--id", failed.CommandID.String(),
		clusterFlag).stderr, "no failed or blocked send")

	leader, err := cluster.GetLeader(t.Context(), failed.Partition)
	require.NoError(t, err)
	leader.Kill()
	require.NoError(t, leader.Start())
	require.NoError(t, cluster.WaitUntilServing(t.Context()))
	require.NoError(t, cluster.Client.RollBack(t.Context(), "counters", correctHash))
	// The rejected send and its notice have run too.
	waitForSendQueues(t, cluster.Client, client.SendQueue{DiscardedCount: 1, ExecutedCount: 199 + 2})
	waitForCounter(t, cluster, "total", 199)
}

//ci:cpus 4
func TestLoopingAndMultiplyingSendsLeaveOtherModulesServed(t *testing.T) {
	cluster := startLocalCluster(t,
		localcluster.Options{NodeCount: 3, PartitionCount: 2, ModuleDirectory: "../examples/transfers"})
	correctHash := deployCounters(t, cluster, "")
	deployCounters(t, cluster, `for request.ID != "" {}`)
	submitAccepted(t, cluster.Client, "transfers", "open_account", `{"account_id": "r00/A", "amount_cents": 1000000}`)
	submitAccepted(t, cluster.Client, "transfers", "open_account", `{"account_id": "r01/A", "amount_cents": 1000000}`)

	holdCount := 0
	// requireServiceFor submits pairs of a hold and a transfer between the partitions,
	// and requires that timers release the holds.
	requireServiceFor := func(duration time.Duration) {
		var latencies []time.Duration
		for begin := time.Now(); time.Since(begin) < duration; time.Sleep(10 * time.Millisecond) {
			holdCount++
			submitTime := time.Now()
			submitAccepted(t, cluster.Client, "transfers", "place_hold", fmt.Sprintf(
				`{"account_id": "r0%d/A", "hold_id": "%d", "amount_cents": 1, "duration_ms": 1}`, holdCount%2, holdCount))
			submitAccepted(t, cluster.Client, "transfers", "transfer", fmt.Sprintf(
				`{"account_id": "r0%d/A", "transfer_id": "%d", "payments": [{"payee_id": "r0%d/A", "amount_cents": 1}]}`,
				holdCount%2, holdCount, 1-holdCount%2))
			latencies = append(latencies, time.Since(submitTime))
		}
		slices.Sort(latencies)
		count := len(latencies)
		t.Logf("%d pairs: median %v, p99 %v, maximum %v",
			count, latencies[count/2], latencies[count*99/100], latencies[count-1])
		require.Less(t, latencies[count-1], 5*time.Second)
		for _, accountID := range []string{"r00/A", "r01/A"} {
			require.Eventually(t, func() bool {
				account := queryJSON(t, cluster, "transfers", "get_account", `{"account_id": "`+accountID+`"}`)
				return strings.Contains(account, `"held_cents":0`)
			}, 5*time.Second, 10*time.Millisecond)
		}
	}
	requireServiceFor(2 * time.Second)
	submitAccepted(t, cluster.Client, "counters", "send", `{"id": "c", "count": 64}`)
	requireServiceFor(10 * time.Second)
	require.NoError(t, cluster.Client.RollBack(t.Context(), "counters", correctHash))
	waitForCounter(t, cluster, "total", 64)

	submitAccepted(t, cluster.Client, "counters", "multiply", `{"id": "c"}`)
	requireServiceFor(10 * time.Second)
	queuedCount := sumSendQueues(t, cluster.Client).QueuedCount
	t.Logf("%d sends are queued", queuedCount)
	require.Greater(t, queuedCount, uint64(1000))
}
