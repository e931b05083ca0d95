package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

func parseJSONLines[T any](t *testing.T, text string) (values []T) {
	for line := range strings.Lines(text) {
		var value T
		require.NoError(t, json.Unmarshal([]byte(line), &value), line)
		values = append(values, value)
	}
	return values
}

// feedCluster runs the commands of "quorate feed".
type feedCluster struct {
	*localcluster.Cluster
	t                      *testing.T
	cursorPath, outputPath string
}

func startFeedCluster(t *testing.T, options localcluster.Options) feedCluster {
	directory := t.TempDir()
	return feedCluster{
		startLocalCluster(t, options), t, filepath.Join(directory, "cursors.json"), filepath.Join(directory, "feed.jsonl"),
	}
}

func (c feedCluster) runCommand(expectedExitCode int, arguments ...string) commandResult {
	c.t.Helper()
	return runCommand(c.t, expectedExitCode, append(arguments, "--cluster", c.GetClusterFilePath())...)
}

func (c feedCluster) listReadArguments() []string {
	return []string{"feed", "read", "--cursor-file", c.cursorPath, "--output", c.outputPath}
}

func (c feedCluster) startConsumer() *backgroundProcess {
	return startInBackground(c.t, newCommand(c.t, append(c.listReadArguments(), "--follow", "--cluster", c.GetClusterFilePath())...))
}

// waitForProgress waits until the consumer has saved two further cursors of partition 0.
func (c feedCluster) waitForProgress() {
	cursors := map[string]bool{}
	waitUntil(c.t, func() error {
		var saved struct{ Cursors map[int]string }
		content, err := os.ReadFile(c.cursorPath)
		require.NoError(c.t, err)
		require.NoError(c.t, json.Unmarshal(content, &saved))
		if cursors[saved.Cursors[0]] = true; len(cursors) < 3 {
			return fmt.Errorf("the consumer has saved %d cursors", len(cursors)-1)
		}
		return nil
	})
}

func (c feedCluster) countStep(name string) (total int) {
	for _, node := range c.Nodes {
		counts, err := c.ReadStepCounts(c.t.Context(), node)
		require.NoError(c.t, err)
		total += counts[name]
	}
	return total
}

// groupByPartition requires that each partition's records have consecutive leaf indexes.
func groupByPartition(t *testing.T, lines string) map[int][]client.ChangeRecord {
	records := map[int][]client.ChangeRecord{}
	for _, record := range parseJSONLines[client.ChangeRecord](t, lines) {
		if earlier := records[record.Partition]; len(earlier) > 0 {
			require.Equal(t, earlier[len(earlier)-1].LeafIndex+1, record.LeafIndex, "partition %d", record.Partition)
		}
		records[record.Partition] = append(records[record.Partition], record)
	}
	return records
}

// killConsumersAndLeaders returns once the load has ended. The output then lacks records, and has a partial line.
func (c feedCluster) killConsumersAndLeaders(run *workload.Run) (exported []client.RowChange) {
	t, loadErr := c.t, make(chan error, 1)
	var isFinished atomic.Bool
	go func() {
		loadErr <- run.SendClosedLoop(t.Context(), 8, func(int) bool { return !isFinished.Load() }, func(workload.Completion) {})
	}()
	c.runCommand(0, "feed", "enable")
	exported = parseJSONLines[client.RowChange](t, c.runCommand(0, "feed", "export", "provider/provider", "--cursor-file", c.cursorPath).stdout)
	for range 2 {
		consumer := c.startConsumer()
		c.waitForProgress()
		require.Contains(t, c.runCommand(1, c.listReadArguments()...).stderr, "another process uses the cursor file")
		leader, err := c.GetLeader(t.Context(), 0)
		require.NoError(t, err)
		leader.Kill()
		c.waitForProgress()
		consumer.stopWithSignal(syscall.SIGKILL)
		require.NoError(t, leader.Start())
		require.NoError(t, c.WaitUntilServing(t.Context()))
	}
	isFinished.Store(true)
	require.NoError(t, <-loadErr)
	output, err := os.ReadFile(c.outputPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.outputPath, append(output, `{"partition":0,"leaf`...), 0o600))
	return exported
}

//ci:cpus 4
func TestResumedConsumerRebuildsEveryLedgerAcrossFailovers(t *testing.T) {
	t.Parallel()
	const providerCount = 100
	c := startFeedCluster(t, localcluster.Options{})
	run := setUpWorkload(t, c.Client, workloadSize{providerCount: providerCount, memberCount: 1000})
	require.NoError(t, c.UpdateGatewaySettings(t.Context(), map[string]any{"latency_ms": 20, "decline_percent": 5}))
	changes := c.killConsumersAndLeaders(run)
	_, err := run.Verify(t.Context(), workload.VerifyOptions{CallLogPath: c.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)

	c.runCommand(0, c.listReadArguments()...)
	output, err := os.ReadFile(c.outputPath)
	require.NoError(t, err)
	followed, kinds, providers := groupByPartition(t, string(output)), map[string]int{}, map[string]json.RawMessage{}
	for _, records := range followed {
		for _, record := range records {
			kinds[record.Kind]++
			changes = append(changes, record.Changes...)
		}
	}
	for _, change := range changes {
		if change.EntityType == "provider" && change.Table == "provider" {
			providers[change.EntityID] = change.Row
		}
	}
	t.Logf("records by kind: %v", kinds)
	require.Positive(t, min(kinds["command"], kinds["participant"], kinds["effect_result"]))
	require.Len(t, providers, providerCount)
	for providerID, row := range providers {
		requireEqualLedger(t, c.Client, providerID, row)
	}

	archivedPageCount := c.countStep("partition.read_archived_changes")
	waitUntil(t, func() error {
		for partition, records := range groupByPartition(t, c.runCommand(0, "feed", "read").stdout) {
			expected := followed[partition]
			require.Equal(t, expected, records[expected[0].LeafIndex-records[0].LeafIndex:][:len(expected)])
		}
		if count := c.countStep("partition.read_archived_changes") - archivedPageCount; count < c.PartitionCount {
			return fmt.Errorf("%d pages came from the archive", count)
		}
		return nil
	})
}

func requireEqualLedger(t *testing.T, clusterClient *client.Client, providerID string, encodedRow json.RawMessage) {
	request := map[string]string{"provider_id": providerID}
	result, err := clusterClient.Query(t.Context(), client.Query{Module: workload.ModuleName, Name: "get_ledger", Request: request})
	require.NoError(t, err)
	encodedLedger, err := result.GetJSON()
	require.NoError(t, err)
	require.Subset(t, parseJSONLines[map[string]json.RawMessage](t, string(encodedRow))[0],
		parseJSONLines[map[string]json.RawMessage](t, string(encodedLedger))[0], providerID)
}

func (c feedCluster) createToken(flags ...string) string {
	return strings.TrimSpace(c.runCommand(0, append([]string{"token", "create", "consumer"}, flags...)...).stdout)
}

// fetchPath returns the status of a GET, and the problem's detail or the page's records.
func (c feedCluster) fetchPath(ctx context.Context, token, path string) (int, string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GetClusterFile().Nodes[0].URL+"/v1/partitions/"+path, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	var document struct {
		Detail  string
		Records json.RawMessage
	}
	require.NoError(c.t, json.NewDecoder(response.Body).Decode(&document))
	return response.StatusCode, document.Detail + string(document.Records)
}

func TestFeedRefusesBadInputAndOtherRoles(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, localcluster.Options{NodeCount: 1, ReplicaCount: 1, PartitionCount: 2})
	require.Contains(t, c.runCommand(1, "feed", "read").stderr, "quorate feed enable")
	require.Contains(t, c.runCommand(1, "feed", "export", "member/claims", "--cursor-file", c.cursorPath).stderr, "quorate feed enable")
	require.NoFileExists(t, c.cursorPath)
	c.runCommand(0, "feed", "enable")
	c.runCommand(0, "submit", "claims", "register_provider", `{"provider_id": "r00/P1", "bank_account": "A"}`)
	cursor := parseJSONLines[client.ChangeRecord](t, c.runCommand(0, "feed", "read", "--table", "provider/provider").stdout)[0].Cursor

	token, otherModuleToken := c.createToken("--role", "feed"), c.createToken("--role", "feed", "--module", "other")
	otherRolesToken := c.createToken("--role", "submit,read,audit,deploy,monitor")
	for _, test := range []struct {
		token, path    string
		expectedStatus int
		expectedText   string
	}{
		{token, "0/feed?from=start", 200, "r00/P1"},
		{c.createToken("--role", "feed", "--module", "claims"), "0/feed?from=start", 200, "r00/P1"},
		{otherModuleToken, "0/rows?table=provider/provider", 403, "limited to modules"},
		{otherRolesToken, "0/feed?from=start", 403, "role feed"},
		{otherRolesToken, "0/rows?table=provider/provider", 403, "role feed"},
		{token, "0/root", 403, "role audit"},
		{token, "0/feed", 400, "exactly one of"},
		{token, "0/feed?cursor=", 400, "parameter cursor"},
		{token, "0/feed?from=end&cursor=" + cursor, 400, "exactly one of"},
		{token, "0/feed?from=end&after=" + cursor, 400, `"after" is unknown`},
		{token, "1/feed?cursor=" + cursor, 400, "belongs to partition 0"},
		{token, "0/feed?from=start&limit=10001", 400, "parameter limit"},
		{token, "0/feed?from=start&table=provider/provider;member/claims", 400, "query string is malformed"},
		{token, "0/feed?from=start&table=provider", 400, "ENTITY_TYPE/TABLE"},
		{token, "0/feed?from=start&table=provider/ledger", 404, "no module has the table"},
		{token, "2/feed?from=start", 404, "partition 2"},
		{token, "0/rows?page_token=" + cursor, 400, "parameter page_token"},
	} {
		status, text := c.fetchPath(t.Context(), test.token, test.path)
		require.Equal(t, test.expectedStatus, status, "%s: %s", test.path, text)
		require.Contains(t, text, test.expectedText, test.path)
	}
	_, records := c.fetchPath(t.Context(), otherModuleToken, "0/feed?from=start")
	require.Equal(t, "[]", records)

	c.runCommand(0, c.listReadArguments()...)
	require.NoError(t, os.Truncate(c.outputPath, 1))
	require.Contains(t, c.runCommand(1, c.listReadArguments()...).stderr, "has 1 bytes")
	c.runCommand(0, "feed", "disable")
	c.runCommand(0, "feed", "enable")
	require.Contains(t, c.runCommand(1, "feed", "read", "--follow", "--cursor-file", c.cursorPath).stderr, "cursor_lost")
}
