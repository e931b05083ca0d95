package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// feedBenchmark reads the only partition of a cluster.
type feedBenchmark struct {
	*localcluster.Cluster
	exportedTable string
}

// BenchmarkFeed reports the rate of one consumer of one partition, and what all nodes together spend on a record
// or an exported row. Run it with -benchtime 1x.
func BenchmarkFeed(b *testing.B) {
	b.Run("small", func(b *testing.B) { measureFeed(b, "", "member/claims", submitStandardClaims) })
	b.Run("large", func(b *testing.B) {
		measureFeed(b, "../internal/testmodules/invoices", "invoice/invoice", submitInvoices)
	})
}

func submitStandardClaims(b *testing.B, clusterClient *client.Client) {
	parameters := workload.GetStandardParameters(rand.Uint64())
	parameters.ProviderCount, parameters.MemberCount = 1000, 5000
	run, err := workload.NewClusterRun(b.Context(), clusterClient, parameters)
	require.NoError(b, err)
	require.NoError(b, run.SetUp(b.Context()))
	require.NoError(b, run.SendClosedLoop(b.Context(), 256, func(index int) bool { return index < 100_000 }, func(workload.Completion) {}))
}

func submitInvoices(b *testing.B, clusterClient *client.Client) {
	for index := range 2000 {
		lines := make([]map[string]any, 2000)
		for lineIndex := range lines {
			lines[lineIndex] = map[string]any{"text": fmt.Sprintf("item %016x", rand.Uint64()), "cents": rand.IntN(1e6)}
		}
		request := map[string]any{"id": fmt.Sprint(index), "lines": lines}
		result, err := clusterClient.Submit(b.Context(), client.Command{Module: "invoices", Name: "put_invoice", Request: request})
		require.NoError(b, err)
		require.Nil(b, result.Rejection)
	}
}

func measureFeed(b *testing.B, moduleDirectory, exportedTable string, submitLoad func(*testing.B, *client.Client)) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: executable, Directory: b.TempDir(), PartitionCount: 1, ModuleDirectory: moduleDirectory, UseBulkCalls: true,
	})
	require.NoError(b, err)
	defer func() { require.NoError(b, cluster.Close()) }()
	require.NoError(b, cluster.Client.SetFeedEnabled(b.Context(), 0, true))
	// Without its archive, the partition keeps every record.
	c, archivePath := feedBenchmark{cluster, exportedTable}, filepath.Join(cluster.Directory, "archive")
	require.NoError(b, os.Rename(archivePath, archivePath+".unmounted"))
	submitLoad(b, cluster.Client)
	waitUntilConstant(func() int64 {
		end, err := c.Client.ReadChanges(b.Context(), client.ChangeRequest{From: client.FeedEnd})
		require.NoError(b, err)
		return int64(end.NextLeafIndex)
	})
	b.Run("recent", c.measureInterfaces)
	require.NoError(b, os.Rename(archivePath+".unmounted", archivePath))
	waitUntilConstant(func() int64 { return countFiles(archivePath) })
	b.Run("archived", c.measureInterfaces)
	c.measureReader(b, "export/go", c.exportWithClient)
	c.measureReader(b, "export/cli", func(b *testing.B) int { return c.countOutputLines(b, "feed", "export", exportedTable) })
}

func waitUntilConstant(readValue func() int64) {
	for previous, current := int64(-1), readValue(); current != previous; previous, current = current, readValue() {
		time.Sleep(3 * time.Second)
	}
}

func countFiles(directory string) (fileCount int64) {
	_ = filepath.WalkDir(directory, func(string, fs.DirEntry, error) error {
		fileCount++
		return nil
	})
	return fileCount
}

func (c feedBenchmark) measureInterfaces(b *testing.B) {
	c.measureReader(b, "http", c.readWithHTTP)
	c.measureReader(b, "go", c.readWithClient)
	c.measureReader(b, "cli", func(b *testing.B) int { return c.countOutputLines(b, "feed", "read") })
}

func (c feedBenchmark) measureReader(b *testing.B, name string, readAll func(*testing.B) (recordCount int)) {
	b.Run(name, func(b *testing.B) {
		recordCount, startCPUTime := 0, c.sumCPUTime(b)
		for b.Loop() {
			recordCount += readAll(b)
		}
		b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
		b.ReportMetric(float64((c.sumCPUTime(b)-startCPUTime).Microseconds())/float64(recordCount), "node-µs/record")
	})
}

func (c feedBenchmark) sumCPUTime(b *testing.B) (total time.Duration) {
	for _, node := range c.Nodes {
		usage, err := node.GetUsage()
		require.NoError(b, err)
		total += usage.CPUTime
	}
	return total
}

// readWithHTTP asks a node that does not lead, and parses only the end of each page.
func (c feedBenchmark) readWithHTTP(b *testing.B) (recordCount int) {
	leader, err := c.GetLeader(b.Context(), 0)
	require.NoError(b, err)
	file, byteCount, body := c.GetClusterFile(), 0, &bytes.Buffer{}
	node := file.Nodes[0]
	if node.ID == leader.Name {
		node = file.Nodes[1]
	}
	for query, page := "from=start", (client.ChangePage{}); !page.IsCaughtUp; query = "cursor=" + page.Cursor {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, node.URL+"/v1/partitions/0/feed?limit=10000&"+query, nil)
		require.NoError(b, err)
		request.Header.Set("Authorization", "Bearer "+file.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		body.Reset()
		_, err = io.Copy(body, response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		require.Equal(b, http.StatusOK, response.StatusCode)
		encoded := body.Bytes()
		recordCount, byteCount = recordCount+bytes.Count(encoded, []byte(`"log_index":`)), byteCount+len(encoded)
		require.NoError(b, json.Unmarshal(append([]byte(`{"records":[`), encoded[bytes.LastIndexByte(encoded, ']'):]...), &page))
	}
	b.ReportMetric(float64(byteCount)/float64(recordCount), "JSON-B/record")
	return recordCount
}

func (c feedBenchmark) readWithClient(b *testing.B) (recordCount int) {
	for page, err := range c.Client.FollowChanges(b.Context(), client.ChangeRequest{From: client.FeedStart, Limit: client.MaxFeedLimit}) {
		require.NoError(b, err)
		if recordCount += len(page.Records); page.RemainingCount == 0 {
			break
		}
	}
	return recordCount
}

func (c feedBenchmark) exportWithClient(b *testing.B) (rowCount int) {
	for page, err := range c.Client.ExportRows(b.Context(), 0, c.exportedTable) {
		require.NoError(b, err)
		rowCount += len(page.Rows)
	}
	return rowCount
}

type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte{'\n'}))
	return len(data), nil
}

func (c feedBenchmark) countOutputLines(b *testing.B, arguments ...string) int {
	command, lineCount := exec.CommandContext(b.Context(), executable, append(arguments, "--cluster", c.GetClusterFilePath())...), new(lineCounter)
	command.Stdout, command.Stderr = lineCount, b.Output()
	require.NoError(b, command.Run())
	return int(*lineCount)
}
