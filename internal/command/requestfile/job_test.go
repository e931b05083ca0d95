package requestfile

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// fakeCluster records the IDs under which each request may have run, and rejects it: a rejection is a result that needs no manifest.
type fakeCluster struct {
	JobOptions
	mutex     sync.Mutex
	ids       map[string]map[client.CommandID]bool
	sendCount int
	nextID    uint64
	// intercept may return an error in place of a result.
	intercept func(line string) error
}

func newFakeCluster(t testing.TB, content string) *fakeCluster {
	directory := t.TempDir()
	c := &fakeCluster{ids: map[string]map[client.CommandID]bool{}, intercept: func(string) error { return nil }}
	c.JobOptions = JobOptions{
		InputPath: filepath.Join(directory, "input"), IDLogPath: filepath.Join(directory, "ids"), ResultsPath: filepath.Join(directory, "results"),
		Target: "cluster=a", Concurrency: 4, Send: c.sendLine, MayPrecedeCatalog: func(client.CommandID) bool { return false },
		AssignID: func([]byte) (id client.CommandID) {
			c.nextID++
			binary.BigEndian.PutUint64(id[:], c.nextID)
			return id
		},
	}
	require.NoError(t, os.WriteFile(c.InputPath, []byte(content), 0o600))
	return c
}

func (c *fakeCluster) sendLine(command client.Command, line []byte, done func(*client.Result, error)) {
	id := command.ID
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendCount++
	err := c.intercept(string(line))
	if c.ids[string(line)] == nil {
		c.ids[string(line)] = map[client.CommandID]bool{}
	}
	// An ID that was definitely refused may be replaced.
	if code := client.GetCode(err); code != client.CodeForbidden && code != client.CodeUnavailable {
		c.ids[string(line)][id] = true
	}
	if err != nil {
		done(nil, err)
		return
	}
	done(&client.Result{Rejection: &client.Rejection{Code: "fake"}, Receipt: client.Receipt{CommandID: id}}, nil)
}

func (c *fakeCluster) runJob(ctx context.Context) (Counts, error) {
	job, err := OpenJob(ctx, c.JobOptions)
	if err != nil {
		return Counts{}, err
	}
	defer job.Close()
	err = job.Run(ctx, func(Answer) {})
	return job.Counts, err
}

func (c *fakeCluster) requireCompletion(t *testing.T, expected Counts) {
	t.Helper()
	counts, err := c.runJob(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, counts)
	require.Len(t, c.ids, expected.GetTotal())
	for line, ids := range c.ids {
		require.Len(t, ids, 1, "command IDs of line %q", line)
	}
}

func formatLines(lineCount int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, "request %d\n", index+1)
	}
	return lines.String()
}

func readFile(t testing.TB, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestJobResumesFromTheFilesOfAnyCrash(t *testing.T) {
	const lineCount = 10
	original := newFakeCluster(t, formatLines(lineCount))
	logsAtSend := map[string][]byte{}
	original.intercept = func(line string) error {
		logsAtSend[line] = readFile(t, original.IDLogPath)
		return nil
	}
	original.requireCompletion(t, Counts{Rejected: lineCount})
	results := strings.SplitAfter(string(readFile(t, original.ResultsPath)), "\n")
	for sentCount := 1; sentCount <= lineCount; sentCount++ {
		for _, tail := range []string{"", `{"li`, `{"line":3,"rej`, "\x00\x00\x00}\n"} {
			resumed := newFakeCluster(t, formatLines(lineCount))
			resumed.nextID = 1000
			for number := 1; number <= sentCount; number++ {
				line := fmt.Sprint("request ", number)
				resumed.ids[line] = map[client.CommandID]bool{}
				for id := range original.ids[line] {
					resumed.ids[line][id] = true
				}
			}
			require.NoError(t, os.WriteFile(resumed.IDLogPath, append(logsAtSend[fmt.Sprint("request ", sentCount)], "partial"...), 0o600))
			require.NoError(t, os.WriteFile(resumed.ResultsPath, []byte(strings.Join(results[:sentCount/2], "")+tail), 0o600))
			resumed.requireCompletion(t, Counts{Rejected: lineCount})
			require.Equal(t, lineCount-sentCount/2, resumed.sendCount)
			resumed.requireCompletion(t, Counts{Rejected: lineCount})
			require.Equal(t, lineCount-sentCount/2, resumed.sendCount)
		}
	}
}

func TestJobStoresOnlyFinalAnswers(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(20))
	codes := map[string][]client.Code{
		"request 2": {client.CodeInvalidRequest}, "request 3": {client.CodeOverloaded, client.CodeOverloaded},
		"request 9": {client.CodeOutcomeUnknown}, "request 18": {client.CodeForbidden},
	}
	cluster.intercept = func(line string) (err error) {
		if len(codes[line]) > 0 {
			err, codes[line] = &client.Error{Code: codes[line][0]}, codes[line][1:]
		}
		return err
	}
	counts, err := cluster.runJob(t.Context())
	require.ErrorContains(t, err, "line 9: outcome_unknown")
	require.Equal(t, Counts{Rejected: 7, Failed: 1}, counts)
	_, err = cluster.runJob(t.Context())
	require.ErrorContains(t, err, "line 18: forbidden")
	cluster.requireCompletion(t, Counts{Rejected: 19, Failed: 1})

	require.NoError(t, os.Remove(cluster.ResultsPath))
	require.NoError(t, os.WriteFile(cluster.InputPath, []byte("\uFEFF"+strings.ReplaceAll(formatLines(25), "\n", "\r\n")), 0o600))
	cluster.requireCompletion(t, Counts{Rejected: 24, Failed: 1})
}

func TestInterruptedJobKeepsOnlyTheIDsThatItSent(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(10))
	ctx, cancel := context.WithCancel(t.Context())
	cluster.intercept = func(line string) error {
		if line == "request 6" {
			cancel()
		}
		return nil
	}
	_, err := cluster.runJob(ctx)
	require.ErrorIs(t, err, context.Canceled)
	job, err := OpenJob(t.Context(), cluster.JobOptions)
	require.NoError(t, err)
	require.Equal(t, 6, job.log.recordCount)
	_, err = cluster.runJob(t.Context())
	require.ErrorContains(t, err, "another process")
	job.Close()
	cluster.requireCompletion(t, Counts{Rejected: 10})
}

func TestJobRefusesFilesThatDoNotMatch(t *testing.T) {
	writeFile := func(path, content string) error { return os.WriteFile(path, []byte(content), 0o600) }
	for expected, change := range map[string]func(*fakeCluster) error{
		"line 2 of":           func(c *fakeCluster) error { return writeFile(c.InputPath, "request 1\nother\nrequest 3\nnew") },
		"line 1 of":           func(c *fakeCluster) error { return writeFile(c.InputPath, "\n"+formatLines(4)) },
		"line 3 of":           func(c *fakeCluster) error { return writeFile(c.InputPath, formatLines(2)) },
		"does not belong":     func(c *fakeCluster) error { return os.Remove(c.IDLogPath) },
		"results has content": func(c *fakeCluster) error { return writeFile(c.ResultsPath, "notes") },
		"does not begin with": func(c *fakeCluster) error { return writeFile(c.IDLogPath, "notes") },
		"is corrupt": func(c *fakeCluster) error {
			content := readFile(t, c.IDLogPath)
			content[len(content)-10]++
			return writeFile(c.IDLogPath, string(content))
		},
		`used "cluster=a"`: func(c *fakeCluster) error {
			c.Target = "cluster=b"
			return nil
		},
	} {
		cluster := newFakeCluster(t, formatLines(3))
		cluster.requireCompletion(t, Counts{Rejected: 3})
		require.NoError(t, change(cluster))
		_, err := cluster.runJob(t.Context())
		require.ErrorContains(t, err, expected)
		require.Equal(t, 3, cluster.sendCount)
	}
}

func FuzzOpenJob(f *testing.F) {
	seed := newFakeCluster(f, formatLines(3))
	_, err := seed.runJob(f.Context())
	require.NoError(f, err)
	f.Add(readFile(f, seed.IDLogPath), readFile(f, seed.ResultsPath))
	f.Fuzz(func(t *testing.T, idLog, results []byte) {
		cluster := newFakeCluster(t, formatLines(3))
		require.NoError(t, os.WriteFile(cluster.IDLogPath, idLog, 0o600))
		require.NoError(t, os.WriteFile(cluster.ResultsPath, results, 0o600))
		if counts, err := cluster.runJob(t.Context()); err == nil {
			require.Equal(t, 3, counts.GetTotal())
		} else {
			require.Zero(t, cluster.sendCount)
		}
	})
}

func TestLineThatWasReportedAsInvalidNeverRuns(t *testing.T) {
	c := newFakeCluster(t, formatLines(3))
	c.intercept = func(line string) error {
		if line == "request 2" {
			return &client.Error{Code: client.CodeInvalidRequest, Message: "field limit: is unknown"}
		}
		return nil
	}
	c.requireCompletion(t, Counts{Rejected: 2, Failed: 1})

	c.intercept, c.sendCount = func(string) error { return nil }, 0
	require.NoError(t, os.Remove(c.ResultsPath))
	c.requireCompletion(t, Counts{Rejected: 2, Failed: 1})
	require.Equal(t, 2, c.sendCount)
}

func TestLineThatALostVersionMayHaveRunIsNotReportedAsInvalid(t *testing.T) {
	c := newFakeCluster(t, formatLines(1))
	c.requireCompletion(t, Counts{Rejected: 1})
	require.NoError(t, os.WriteFile(c.InputPath, []byte(formatLines(2)), 0o600))
	c.MayPrecedeCatalog = func(client.CommandID) bool { return true }
	c.intercept = func(string) error {
		return &client.Error{Code: client.CodeInvalidRequest, Message: "field limit: is unknown"}
	}
	for _, expectedSendCount := range []int{2, 0} {
		c.sendCount = 0
		require.NoError(t, os.Remove(c.ResultsPath))
		c.requireCompletion(t, Counts{Failed: 2})
		require.Equal(t, expectedSendCount, c.sendCount)
		results := strings.Split(string(readFile(t, c.ResultsPath)), "\n")
		require.Contains(t, results[0], `"code":"too_old"`)
		require.Contains(t, results[1], `"code":"invalid_request"`, "no earlier run has sent the line")
	}
}

func TestLineThatARestoreMadeInvalidGetsItsReceiptAfterAnother(t *testing.T) {
	c := newFakeCluster(t, formatLines(1))
	c.requireCompletion(t, Counts{Rejected: 1})
	c.Target, c.MayPrecedeCatalog = "cluster=a-10", func(client.CommandID) bool { return true }
	c.intercept = func(string) error { return &client.Error{Code: client.CodeInvalidRequest} }
	c.requireCompletion(t, Counts{Failed: 1})
	require.Contains(t, string(readFile(t, c.ResultsPath)), `"code":"too_old"`)
	c.Target, c.intercept = "cluster=a-20", func(string) error { return nil }
	c.requireCompletion(t, Counts{Rejected: 1})
}

func TestLineOfAnotherTenantFailsAlone(t *testing.T) {
	foreign := &client.Error{Code: client.CodeForbidden, Message: "field provider_id is not the caller's tenant"}
	cluster := newFakeCluster(t, formatLines(20))
	errs := map[string]error{"request 4": foreign, "request 9": &client.Error{Code: client.CodeOutcomeUnknown}}
	cluster.intercept = func(line string) error { return errs[line] }
	counts, err := cluster.runJob(t.Context())
	require.ErrorContains(t, err, "line 9: outcome_unknown")
	require.Equal(t, Counts{Rejected: 7, Failed: 1}, counts)

	// Line 9 may have run with the token of the first run.
	errs["request 9"] = foreign
	counts, err = cluster.runJob(t.Context())
	require.NoError(t, err)
	require.Equal(t, Counts{Rejected: 18, Failed: 2}, counts)
	results := strings.Split(string(readFile(t, cluster.ResultsPath)), "\n")
	require.Contains(t, results[3], `"code":"forbidden"`)
	require.Contains(t, results[8], "it may have run")

	// A line that was reported as refused never runs.
	clear(errs)
	require.NoError(t, os.Remove(cluster.ResultsPath))
	counts, err = cluster.runJob(t.Context())
	require.NoError(t, err)
	require.Equal(t, Counts{Rejected: 18, Failed: 2}, counts)
}
