//go:build long

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// timerBurstSource is a module that sets 12 timers for one time. Each writes 4.1 MB, which is within a run's limit.
const timerBurstSource = `package main

import (
	"strconv"
	"time"

	"github.com/nivara-health/quorate/sdk"
)

type Request struct {
	ID      string 'quorate:"1,id"'
	DueUnix int64  'quorate:"2,due_unix,optional"'
}

type Row struct {
	sdk.UnknownFields
	Data []byte 'quorate:"1,data"'
}

type Progress struct {
	sdk.UnknownFields
	RunCount int64 'quorate:"1,run_count"'
}

var (
	entity   = sdk.NewEntityType("batch")
	rows     = sdk.NewTable[Row](entity, "rows")
	progress = sdk.NewTable[Progress](entity, "progress")
	home     = entity.Declare("{id}")
	target   = sdk.NewTarget[Request]("batches", "write_rows")
	timer    = sdk.NewTimer(entity, "write", target)
)

func setTimers(ctx *sdk.Context, request Request) (sdk.Empty, error) {
	for index := range 12 {
		timer.Set(ctx, request.ID, strconv.Itoa(index), time.Unix(request.DueUnix, 0), request)
	}
	return sdk.Empty{}, nil
}

func getProgress(ctx *sdk.Context, request Request) (Progress, error) {
	current, _ := progress.Get(ctx, request.ID, "")
	return current, nil
}

func writeRows(ctx *sdk.Context, request Request) (sdk.Empty, error) {
	row := Row{Data: make([]byte, 30_700)}
	for index := range 134 {
		rows.Put(ctx, request.ID, strconv.Itoa(index), row)
	}
	current, _ := getProgress(ctx, request)
	current.RunCount++
	progress.Put(ctx, request.ID, "", current)
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "batches", EntityTypes: []*sdk.EntityType{entity}, Targets: []sdk.AnyTarget{target},
		Handlers: []sdk.Handler{
			sdk.Command("set_timers", setTimers, home), sdk.Command("write_rows", writeRows, home), sdk.Query("get_progress", getProgress, home),
		},
	})
}

func main() {}
`

//ci:cpus 4
func TestLargeTimersOfManyPartitionsStayWithinTheMemoryLimit(t *testing.T) {
	const partitionCount, maxResidentBytes = 100, 2 << 30
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: partitionCount, ModuleDirectory: "../examples/transfers"})
	deploySource(t, cluster, timerBurstSource)
	dueTime := time.Now().Add(10 * time.Second)
	formatRequest := func(index int) string {
		return fmt.Sprintf(`{"id": "r%02d/E", "due_unix": %d}`, index, dueTime.Unix())
	}
	for index := range partitionCount {
		submitAccepted(t, cluster.Client, "batches", "set_timers", formatRequest(index))
	}

	residentSamples := make(chan int64, 1)
	residentSamples <- 0
	stop := runAtRate(t, 50*time.Millisecond, func(int) {
		usage, err := cluster.Nodes[0].GetUsage()
		if err != nil {
			t.Errorf("read the node's memory: %v", err)
		}
		residentSamples <- max(<-residentSamples, usage.ResidentBytes)
	})
	time.Sleep(time.Until(dueTime))
	for index := range partitionCount {
		waitUntil(t, func() error {
			result, err := cluster.Client.Query(t.Context(), client.Query{Module: "batches", Name: "get_progress", Request: formatRequest(index)})
			if err != nil {
				return err
			}
			progress, err := result.GetJSON()
			if expected := `{"run_count":12}`; err == nil && string(progress) != expected {
				return fmt.Errorf("entity %d has %s, expected %s", index, progress, expected)
			}
			return err
		})
	}
	stop()
	peakBytes := <-residentSamples
	t.Logf("peak resident memory: %d MiB", peakBytes>>20)
	require.LessOrEqual(t, peakBytes, int64(maxResidentBytes))
}
