//go:build long

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// inboxSource is a module whose handlers "poll" and "spin" never return while their inbox is empty.
const inboxSource = `package main

import (
	"strconv"

	"github.com/nivara-health/quorate/sdk"
)

type Request struct {
	ID    string 'quorate:"1,id"'
	First int64  'quorate:"2,first,optional"'
}

type Message struct{ sdk.UnknownFields }

const batchRowCount = 10_000

var (
	entity   = sdk.NewEntityType("inbox")
	messages = sdk.NewTable[Message](entity, "messages")
	home     = entity.Declare("{id}")
)

func poll(ctx *sdk.Context, request Request) (sdk.Empty, error) {
	for len(messages.Scan(ctx, request.ID, sdk.Range{Limit: 1}).Entries) == 0 {
	}
	return sdk.Empty{}, nil
}

func spin(_ *sdk.Context, request Request) (sdk.Empty, error) {
	for request.ID != "" {
	}
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "inboxes", EntityTypes: []*sdk.EntityType{entity},
		Handlers: []sdk.Handler{
			sdk.Command("fill", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				for index := range batchRowCount {
					messages.Put(ctx, request.ID, strconv.Itoa(int(request.First)+index), Message{})
				}
				return sdk.Empty{}, nil
			}, home),
			sdk.Command("clear", func(ctx *sdk.Context, request Request) (sdk.Empty, error) {
				for index := range batchRowCount {
					messages.Delete(ctx, request.ID, strconv.Itoa(int(request.First)+index))
				}
				return sdk.Empty{}, nil
			}, home),
			sdk.Command("poll", poll, home), sdk.Command("spin", spin, home), sdk.Query("spin_query", spin, home),
		},
	})
}

func main() {}
`

// startInboxCluster has one partition, which the module "inboxes" shares with an account of the module "transfers".
func startInboxCluster(t *testing.T) *localcluster.Cluster {
	cluster := startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 1, ModuleDirectory: "../examples/transfers",
		ConfigureNode: localcluster.EnableFaultFiles,
	})
	deploySource(t, cluster, inboxSource)
	submitAccepted(t, cluster.Client, "transfers", "open_account", `{"account_id": "A", "amount_cents": 1000000}`)
	return cluster
}

// runAtRate calls send every interval, without waiting for earlier calls, until the returned function is called.
func runAtRate(t *testing.T, interval time.Duration, send func(index int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			calls.Go(func() { send(index) })
			time.Sleep(interval)
		}
	})
	stop = func() {
		cancel()
		calls.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// measureHolds submits 100 commands a second to the module "transfers" during run, and returns their sorted latencies.
func measureHolds(t *testing.T, cluster *localcluster.Cluster, name string, run func()) (latencies []time.Duration) {
	var mutex sync.Mutex
	stop := runAtRate(t, 10*time.Millisecond, func(index int) {
		submitTime := time.Now()
		command := client.Command{Module: "transfers", Name: "place_hold", Request: fmt.Sprintf(
			`{"account_id": "A", "hold_id": "%s-%d", "amount_cents": 1, "duration_ms": 1}`, name, index)}
		result, err := cluster.Client.Submit(t.Context(), command)
		if err != nil || result.Rejection != nil {
			t.Errorf("hold %d failed during %s: %v, %v", index, name, err, result)
		}
		mutex.Lock()
		defer mutex.Unlock()
		latencies = append(latencies, time.Since(submitTime))
	})
	run()
	stop()
	slices.Sort(latencies)
	count := len(latencies)
	t.Logf("%s: %d commands, median %v, p90 %v, p99 %v, maximum %v",
		name, count, latencies[count/2], latencies[count*9/10], latencies[count*99/100], latencies[count-1])
	return latencies
}

// deleteManyRows leaves 100,000 tombstones. A compaction would drop them within seconds on an idle cluster.
func deleteManyRows(t *testing.T, cluster *localcluster.Cluster) {
	for _, name := range []string{"fill", "clear"} {
		for first := 0; first < 100_000; first += 10_000 {
			submitAccepted(t, cluster.Client, "inboxes", name, fmt.Sprintf(`{"id": "I", "first": %d}`, first))
		}
	}
}

var pollCommand = client.Command{Module: "inboxes", Name: "poll", Request: `{"id": "I"}`}

func restartAllNodes(t *testing.T, cluster *localcluster.Cluster) {
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, cluster.WaitUntilServing(t.Context()))
}

func TestRepeatedScanOfDeletedRowsEndsAlikeOnEveryReplica(t *testing.T) {
	cluster := startInboxCluster(t)
	var result *client.Result
	measureHolds(t, cluster, "scans", func() {
		deleteManyRows(t, cluster)
		result = submitCommand(t, cluster, pollCommand)
	})
	require.Equal(t, "fuel_exhausted", result.Rejection.Code)
	restartAllNodes(t, cluster)
	requireRootOnEveryNode(t, cluster, result.Receipt)
}

func TestEntryThatBlocksTheReleasedBuildEndsAfterAnUpgrade(t *testing.T) {
	directory := t.TempDir()
	released, connection := startDevBinary(t, buildReleasedCommit(t), directory,
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
	cluster := &localcluster.Cluster{Client: connection}
	deploySource(t, cluster, inboxSource)
	deleteManyRows(t, cluster)
	command := pollCommand
	command.ID = connection.NewCommandID()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := connection.Submit(ctx, command)
	require.Error(t, err, "the released build has finished the command")
	released.stopWithSignal(syscall.SIGTERM)

	_, cluster.Client = startDevBinary(t, executable, directory)
	result := submitCommand(t, cluster, command)
	require.True(t, result.Replayed)
	require.Equal(t, "fuel_exhausted", result.Rejection.Code)
}

//ci:cpus 4
func TestLoopingRequestsLeaveOtherModulesTheirLatency(t *testing.T) {
	cluster := startInboxCluster(t)
	baseline := measureHolds(t, cluster, "baseline", func() { time.Sleep(3 * time.Second) })
	const request = `{"id": "I"}`
	for name, send := range map[string]func(ctx context.Context){
		"queries": func(ctx context.Context) {
			_, _ = cluster.Client.Query(ctx, client.Query{Module: "inboxes", Name: "spin_query", Request: request})
		},
		"commands": func(ctx context.Context) {
			_, _ = cluster.Client.Submit(ctx, client.Command{Module: "inboxes", Name: "spin", Request: request})
		},
	} {
		stop := runAtRate(t, 200*time.Millisecond, func(int) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			send(ctx)
		})
		latencies := measureHolds(t, cluster, name, func() { time.Sleep(30 * time.Second) })
		stop()
		require.Less(t, latencies[len(latencies)/2], 3*baseline[len(baseline)/2]+50*time.Millisecond, name)
	}
}

func TestBlockedApplyLoopFailsReadiness(t *testing.T) {
	cluster := startInboxCluster(t)
	stuck := cluster.Nodes[2]
	waitForReadiness := func(expectedStatus int) {
		waitUntil(t, func() error {
			if status := sendHTTP(t, http.MethodGet, stuck.URL+"/readyz", "").statusCode; status != expectedStatus {
				return fmt.Errorf("/readyz has status %d, expected %d", status, expectedStatus)
			}
			return nil
		})
	}
	waitForReadiness(http.StatusOK)
	require.NoError(t, stuck.SetDiskFault(faultdisk.FaultStuckState))
	measureHolds(t, cluster, "stuck", func() { waitForReadiness(http.StatusServiceUnavailable) })
	require.NoError(t, stuck.SetDiskFault(faultdisk.FaultNone))
	waitForReadiness(http.StatusOK)
}
