package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

var (
	indexNodeCount      = flag.Int("index.nodes", 5, "nodes and replicas in the benchmarks of indexes")
	indexPartitionCount = flag.Int("index.partitions", 8, "their partitions")
	indexClaimRate      = flag.Int("index.rate", 20_000, "their claims a second")
	indexMemberCount    = flag.Int("index.members", 200_000, "their members")
)

const (
	indexLoadDuration = 15 * time.Second
	scanInterval      = 25 * time.Millisecond
	// indexSource adds an index of the member's claim rows, and a query, to the claims example.
	indexSource = `package main

import "github.com/nivara-health/quorate/sdk"

var index = sdk.NewIndex(claimTable, "benchmark", %s)

type scanRequest struct {
	Home   string ` + "`quorate:\"1,member_id\"`" + `
	Cursor string ` + "`quorate:\"2,cursor\"`" + `
}

type scanResult struct {
	MemberIDs []string ` + "`quorate:\"1,member_ids\"`" + `
	Cursor    string   ` + "`quorate:\"2,cursor\"`" + `
}

func scanClaims(ctx *sdk.Context, request scanRequest) (result scanResult, err error) {
	page := index.Scan(ctx, sdk.Range{}, request.Cursor)
	for _, entry := range page.Entries {
		result.MemberIDs = append(result.MemberIDs, entry.EntityID)
	}
	result.Cursor = page.NextCursor
	return result, nil
}

func init() { module.Handlers = append(module.Handlers, sdk.Query("scan", scanClaims, member)) }
`
	// The claims of a provider are mostly on one partition, and those of an amount on all.
	providerKeyFields, amountKeyFields = `"provider_id", "service_end_unix_seconds"`, `"billed_cents"`
)

type indexBenchmark struct {
	*localcluster.Cluster
	b *testing.B
}

// createClaimsModule returns the sources of the claims example, with an index unless keyFields is empty.
func createClaimsModule(b *testing.B, keyFields string) string {
	directory := copyModuleSources(b, "examples/claims")
	if keyFields != "" {
		require.NoError(b, os.WriteFile(filepath.Join(directory, "index.go"), fmt.Appendf(nil, indexSource, keyFields), 0o600))
	}
	return directory
}

func runOnIndexCluster(b *testing.B, moduleDirectory string, measure func(indexBenchmark)) {
	directory := b.TempDir()
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: executable, Directory: directory, NodeCount: *indexNodeCount, ReplicaCount: *indexNodeCount,
		PartitionCount: *indexPartitionCount, UseBulkCalls: true, ModuleDirectory: moduleDirectory,
	})
	require.NoError(b, err)
	defer func() {
		cluster.KillAll()
		require.NoError(b, cluster.Close())
		require.NoError(b, os.RemoveAll(directory))
	}()
	measure(indexBenchmark{cluster, b})
}

// runClaims runs the checked load of "quorate bench", and describes its result.
func (c indexBenchmark) runClaims() string {
	command := exec.CommandContext(c.b.Context(), executable, "bench", "--json", "--cluster", c.GetClusterFilePath(),
		"--rate", strconv.Itoa(*indexClaimRate), "--members", strconv.Itoa(*indexMemberCount), "--duration", indexLoadDuration.String())
	var messages strings.Builder
	command.Stderr = &messages
	output, err := command.Output()
	var result struct {
		Trials []struct {
			CPUMicroseconds float64 `json:"server_cpu_microseconds_per_claim"`
			Commands        map[string]float64
		}
		ChecksPassed bool `json:"checks_passed"`
	}
	if json.Unmarshal(output, &result) != nil || !result.ChecksPassed {
		c.b.Errorf("quorate bench: %v: %s %.1000s", err, &messages, output)
		return ""
	}
	return fmt.Sprintf("%.0f µs of CPU a claim, p99 %.1f ms", result.Trials[0].CPUMicroseconds, result.Trials[0].Commands["p99_ms"])
}

// BenchmarkIndexedClaim alternates clusters of the claims example without an index and with one. Run it with -benchtime 1x.
func BenchmarkIndexedClaim(b *testing.B) {
	directories := []string{createClaimsModule(b, ""), createClaimsModule(b, providerKeyFields)}
	for range 3 {
		for number, name := range []string{"no index", "one index"} {
			runOnIndexCluster(b, directories[number], func(c indexBenchmark) { fmt.Printf("%s: %s\n", name, c.runClaims()) })
		}
	}
}

// BenchmarkIndexPage reads pages of 100 claims beside the load, and then without it. Run it with -benchtime 1x -index.partitions 64.
func BenchmarkIndexPage(b *testing.B) {
	for _, keyFields := range []string{amountKeyFields, providerKeyFields} {
		runOnIndexCluster(b, createClaimsModule(b, keyFields), func(c indexBenchmark) {
			ctx, cancel := context.WithCancel(b.Context())
			go func() {
				defer cancel()
				fmt.Printf("index of %s: %s\n", keyFields, c.runClaims())
			}()
			// The load begins with the enrollment of its members.
			for cursor := ""; cursor == "" && ctx.Err() == nil; time.Sleep(scanInterval) {
				cursor, _ = c.readPage(ctx, nil, client.ConsistencyStrong, "")
			}
			underLoad := c.measurePages(indexLoadDuration)
			<-ctx.Done()
			fmt.Printf("  under load: %s\n  idle: %s\n", underLoad, c.measurePages(indexLoadDuration))
		})
	}
}

// BenchmarkIndexBuild runs the load twice, and deploys an index once the second run submits claims. Run it with -benchtime 1x.
func BenchmarkIndexBuild(b *testing.B) {
	artifact, err := modulebuild.Build(b.Context(), createClaimsModule(b, providerKeyFields))
	require.NoError(b, err)
	runOnIndexCluster(b, createClaimsModule(b, ""), func(c indexBenchmark) {
		start := time.Now()
		fmt.Println("without a build:", c.runClaims())
		setupDuration := time.Since(start) - indexLoadDuration
		description := make(chan string)
		go func() { description <- c.runClaims() }()
		time.Sleep(setupDuration)
		_, err := c.Client.Deploy(b.Context(), execution.CompressArtifact(artifact))
		require.NoError(b, err)
		start = time.Now()
		visitedRowCount, isReady := c.readBuildProgress()
		for ; !isReady; visitedRowCount, isReady = c.readBuildProgress() {
			time.Sleep(100 * time.Millisecond)
		}
		fmt.Printf("the build has read %d rows in %.1f s\n", visitedRowCount, time.Since(start).Seconds())
		fmt.Println("with the deployment and the build:", <-description)
	})
}

func (c indexBenchmark) readBuildProgress() (visitedRowCount uint64, isReady bool) {
	status, err := c.Client.GetStatus(c.b.Context())
	require.NoError(c.b, err)
	readyCount := 0
	for _, partition := range status.Partitions {
		for _, index := range partition.Indexes {
			if visitedRowCount += index.VisitedRowCount; index.Phase == client.IndexReady {
				readyCount++
			}
		}
	}
	return visitedRowCount, readyCount == len(status.Partitions)
}

// readPage returns no rows if the query fails.
func (c indexBenchmark) readPage(ctx context.Context, session *client.Session, consistency client.Consistency, cursor string) (nextCursor string, rowCount int) {
	request := fmt.Sprintf(`{"member_id":"M%d","cursor":%q}`, rand.Int(), cursor)
	result, err := c.Client.Query(ctx, client.Query{Module: "claims", Name: "scan", Request: request, Session: session, Consistency: consistency})
	var page struct {
		MemberIDs []string `json:"member_ids"`
		Cursor    string   `json:"cursor"`
	}
	if err != nil || result.Decode(&page) != nil {
		return "", 0
	}
	return page.Cursor, len(page.MemberIDs)
}

// measurePages walks the index with one reader of each consistency, whose session covers its earlier pages. Each begins a page in every scanInterval, or after its last.
func (c indexBenchmark) measurePages(duration time.Duration) string {
	var readers errgroup.Group
	var descriptions [2]string
	for number, consistency := range []client.Consistency{client.ConsistencyStrong, client.ConsistencySession} {
		readers.Go(func() error {
			var latencies []time.Duration
			session, cursor, totalRowCount, failedCount := &client.Session{}, "", 0, 0
			for end := time.Now().Add(duration); time.Now().Before(end); {
				start, rowCount := time.Now(), 0
				if cursor, rowCount = c.readPage(c.b.Context(), session, consistency, cursor); rowCount == 0 {
					failedCount++
				}
				totalRowCount += rowCount
				latencies = append(latencies, time.Since(start).Round(100*time.Microsecond))
				time.Sleep(scanInterval - time.Since(start))
			}
			slices.Sort(latencies)
			descriptions[number] = fmt.Sprintf("p50 %s, p99 %s of %d pages of %d rows, %d failed",
				latencies[len(latencies)/2], latencies[len(latencies)*99/100], len(latencies), totalRowCount/len(latencies), failedCount)
			return nil
		})
	}
	_ = readers.Wait() // No reader returns an error.
	return "strong " + descriptions[0] + "; session " + descriptions[1]
}
