//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// A second execution of a claim would be rejected as duplicate_claim.
func TestCommandsBegunDuringAColdStartRunOnce(t *testing.T) {
	t.Parallel()
	const commandsPerMillisecond, partitionCount = 2, 2
	cluster := startLocalCluster(t, localcluster.Options{PartitionCount: partitionCount})
	clientConfig := cluster.GetClusterFile().GetConfig()
	// The commands that begin after the start wait behind all those of the outage.
	clientConfig.RequestTimeout, clientConfig.OverloadTimeout = waitTimeout, waitTimeout
	sender, err := client.New(clientConfig)
	require.NoError(t, err)
	defer sender.Close()
	for partition := range partitionCount {
		submitAccepted(t, sender, "claims", "enroll_member", formatEnrollment(fmt.Sprintf("r0%d/M", partition)))
		submitAccepted(t, sender, "claims", "register_provider", fmt.Sprintf(`{"provider_id": "r0%d/P", "bank_account": "A"}`, partition))
	}

	localcluster.KillNodes(cluster.Nodes...)
	// A command that is written to a connection that has yet to fail has an unknown outcome.
	time.Sleep(time.Second)
	serving := make(chan error, 1)
	go func() {
		if err := localcluster.StartNodes(cluster.Nodes...); err != nil {
			serving <- err
			return
		}
		serving <- cluster.WaitUntilServing(t.Context())
	}()
	var unfinished sync.WaitGroup
	commandCount := 0
	for ; len(serving) == 0; time.Sleep(time.Millisecond) {
		for range commandsPerMillisecond {
			group := fmt.Sprintf("r0%d/", commandCount%partitionCount)
			claim := formatClaim(fmt.Sprint("C", commandCount), group+"M", group+"P", 100)
			commandCount++
			unfinished.Add(1)
			command := client.Command{Module: "claims", Name: "submit_claim", Request: claim}
			sender.SubmitAsync(t.Context(), command, func(result *client.Result, err error) {
				defer unfinished.Done()
				if !t.Failed() && assert.NoError(t, err) {
					assert.Nil(t, result.Rejection)
				}
			})
		}
	}
	unfinished.Wait()
	require.NoError(t, <-serving)
	t.Log(commandCount, "commands")

	claimCount := 0
	for partition := range partitionCount {
		query := client.Query{Module: "claims", Name: "get_ledger", Request: fmt.Sprintf(`{"provider_id": "r0%d/P"}`, partition)}
		result, err := sender.Query(t.Context(), query)
		require.NoError(t, err)
		var ledger struct {
			ClaimCount int `json:"claim_count"`
		}
		require.NoError(t, result.Decode(&ledger))
		claimCount += ledger.ClaimCount
	}
	require.Equal(t, commandCount, claimCount)
}

// fileJob is a file of claims for one provider, on a dev cluster.
type fileJob struct {
	cluster *devCluster
	path    string
	// clusterFilePath is a copy, since dev removes its own when it stops.
	clusterFilePath string
}

const fileJobLineCount = 30_000

func createFileJob(t *testing.T) *fileJob {
	cluster := createDevCluster(t, "--partitions", "2")
	cluster.createEntities(t, "r00/M1", "r00/P1")
	var lines strings.Builder
	for index := range fileJobLineCount {
		fmt.Fprintln(&lines, formatClaim(fmt.Sprint("C", index), "r00/M1", "r00/P1", 100))
	}
	clusterFile, err := os.ReadFile(cluster.clusterFilePath)
	require.NoError(t, err)
	return &fileJob{cluster, writeTemporaryFile(t, lines.String()), writeTemporaryFile(t, string(clusterFile))}
}

func (j *fileJob) startSubmit(t *testing.T, flags ...string) *backgroundProcess {
	arguments := []string{"submit", "claims", "submit_claim", "--file", j.path, "--cluster", j.clusterFilePath}
	return startInBackground(t, newCommand(t, append(arguments, flags...)...))
}

// countOutcomes returns the number of lines with each error code or rejection code; "" counts the accepted ones.
func (j *fileJob) countOutcomes(t *testing.T) map[string]int {
	content, err := os.ReadFile(j.path + ".results.jsonl")
	require.NoError(t, err)
	counts := map[string]int{}
	for line := range strings.Lines(string(content)) {
		var answer struct{ Error, Rejection struct{ Code string } }
		require.NoError(t, json.Unmarshal([]byte(line), &answer))
		counts[answer.Error.Code+answer.Rejection.Code]++
	}
	return counts
}

func (j *fileJob) waitForResults(t *testing.T) {
	waitUntil(t, func() error {
		if info, err := os.Stat(j.path + ".results.jsonl"); err != nil || info.Size() == 0 {
			return fmt.Errorf("%s has no results", j.path)
		}
		return nil
	})
}

func TestRestartOfDevDuringSubmitDropsNoLine(t *testing.T) {
	t.Parallel()
	job := createFileJob(t)
	submit := job.startSubmit(t, "--timeout", waitTimeout.String())
	job.waitForResults(t)
	require.Zero(t, job.cluster.stopWithSignal(syscall.SIGTERM))
	resumed := startDevCluster(t, job.cluster.directory)
	<-submit.exited
	require.Equal(t, map[string]int{"": fileJobLineCount}, job.countOutcomes(t))
	resumed.waitForLedger(t, "r00/P1", fmt.Sprintf(`{"claim_count": %d}`, fileJobLineCount))
}

// A line that is in flight when the nodes stop has an unknown outcome, so it keeps its ID and may end as too_old.
func TestColdStartDuringSubmitRunsNoLineTwice(t *testing.T) {
	t.Parallel()
	const concurrency = 1024
	job := createFileJob(t)
	submit := job.startSubmit(t, "--timeout", waitTimeout.String(), "--concurrency", fmt.Sprint(concurrency))
	job.waitForResults(t)
	job.cluster.stopWithSignal(syscall.SIGTERM)
	removeRestartMarkers(t, job.cluster)
	resumed := startDevCluster(t, job.cluster.directory)
	<-submit.exited
	counts := job.countOutcomes(t)
	require.Equal(t, fileJobLineCount, counts[""]+counts["too_old"], counts)
	require.LessOrEqual(t, counts["too_old"], concurrency)
	resumed.waitForLedger(t, "r00/P1", fmt.Sprintf(`{"claim_count": %d}`, counts[""]))
}

// The job begins on a minority, which refuses every line.
func TestColdStartDuringSubmitDropsNoLineThatWasRefused(t *testing.T) {
	t.Parallel()
	for name, timeout := range map[string]time.Duration{"job waits": waitTimeout, "job stops and resumes": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := createFileJob(t)
			for _, node := range job.cluster.Nodes[1:] {
				require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
			}
			waitUntil(t, func() error {
				response := sendHTTP(t, http.MethodPost, job.cluster.Nodes[0].URL+"/v1/commands/claims/enroll_member",
					formatEnrollment("r00/M1"), "Authorization", "Bearer "+job.cluster.Token, "Idempotency-Key", newCommandID(time.Now()))
				if response.statusCode != http.StatusServiceUnavailable {
					return fmt.Errorf("status is %d, expected 503", response.statusCode)
				}
				return nil
			})
			submit := job.startSubmit(t, "--timeout", timeout.String())
			submit.waitForOutput(t, "answered in earlier runs")
			time.Sleep(time.Second)
			if timeout < waitTimeout {
				<-submit.exited
			}
			job.cluster.stopWithSignal(syscall.SIGTERM)
			removeRestartMarkers(t, job.cluster)
			resumed := startDevCluster(t, job.cluster.directory)
			if timeout < waitTimeout {
				submit = job.startSubmit(t)
			}
			<-submit.exited
			require.Equal(t, map[string]int{"": fileJobLineCount}, job.countOutcomes(t))
			resumed.waitForLedger(t, "r00/P1", fmt.Sprintf(`{"claim_count": %d}`, fileJobLineCount))
		})
	}
}

func removeRestartMarkers(t *testing.T, cluster *devCluster) {
	for _, node := range cluster.Nodes {
		nodeConfig, err := config.LoadNode(node.Command[len(node.Command)-1])
		require.NoError(t, err)
		require.NoError(t, os.Remove(daemon.GetRestartMarkerPath(nodeConfig)))
	}
}
