package requestfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func (c *fakeCluster) requireFailure(t *testing.T, expectedMessage string) {
	t.Helper()
	_, err := c.runJob(t.Context())
	require.ErrorContains(t, err, expectedMessage)
}

func TestInputThatIsSavedDuringTheRunExecutesNoOtherLine(t *testing.T) {
	content := strings.ReplaceAll(formatLines(300), "\n", strings.Repeat(" ", 1000)+"\n")
	for saved, isChange := range map[string]bool{"inserted\n" + content: true, content[:len(content)/2]: true, content + "appended\n": false} {
		cluster := newFakeCluster(t, content)
		cluster.intercept = func(line string) error {
			if line == "request 1" {
				return os.WriteFile(cluster.InputPath, []byte(saved), 0o600)
			}
			return nil
		}
		if isChange {
			cluster.requireFailure(t, "has changed during the run")
			require.NoError(t, os.WriteFile(cluster.InputPath, []byte(content), 0o600))
		}
		cluster.requireCompletion(t, Counts{Rejected: 300})
	}
}

func TestIncompleteLastLineIsSentOnceItIsComplete(t *testing.T) {
	for _, content := range []string{"{}\n{\"é\": [10, true]}", "\xff\xfe{\x00}\x00\n\x00[\x00]\x00"} {
		for length := strings.Index(content, "\n") + 3; length < len(content); length++ {
			cluster := newFakeCluster(t, content[:length])
			cluster.requireFailure(t, "line 2 was not sent")
			require.NoError(t, os.WriteFile(cluster.InputPath, []byte(content), 0o600))
			cluster.requireCompletion(t, Counts{Rejected: 2})
		}
	}
}

func TestResultsMustBeARegularFile(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(1))
	cluster.ResultsPath = os.DevNull
	cluster.requireFailure(t, "is not a regular file")
	require.Zero(t, cluster.sendCount)
}

func TestLoneSurrogateIsNotReplaced(t *testing.T) {
	var texts []string
	for line, err := range readLines(strings.NewReader("\xfe\xff\xd8\x3d\x00\n\xd8\x3d\xde\x00\xff\xfd\x00\n\xde\x00")) {
		require.NoError(t, err)
		texts = append(texts, string(line.text))
	}
	require.Equal(t, []string{"\xff", "\U0001F600\uFFFD", "\xff"}, texts)
}

func TestJobSendsEveryLineAgainUnderItsIDAfterARestore(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(3))
	for index, target := range []string{"cluster=a module=m", "cluster=a-10 module=m", "cluster=a-20 module=m"} {
		cluster.Target = target
		for range 2 {
			cluster.requireCompletion(t, Counts{Rejected: 3})
			require.Equal(t, 3*(index+1), cluster.sendCount)
		}
	}
	require.Equal(t, readFile(t, cluster.ResultsPath), readFile(t, cluster.ResultsPath+".before-restore-10"))
	for _, cluster.Target = range []string{"cluster=a module=m", "cluster=a-10 module=m", "cluster=b-30 module=m", "cluster=a-30 module=n"} {
		cluster.requireFailure(t, "an earlier run used")
	}
}

func TestZerosOfAnUnsyncedAppendDoNotBlockTheJob(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(3))
	cluster.requireCompletion(t, Counts{Rejected: 3})
	synced := readFile(t, cluster.IDLogPath)
	appended := synced
	for number := 4; number <= 30; number++ {
		appended = idRecord{lineNumber: number, lineHash: hashLine(fmt.Append(nil, "request ", number)), commandID: client.CommandID{byte(number)}}.appendEncoded(appended)
	}
	clear(appended[512:])
	require.NoError(t, errors.Join(os.WriteFile(cluster.IDLogPath, appended, 0o600), os.WriteFile(cluster.InputPath, []byte(formatLines(30)), 0o600)))
	cluster.requireCompletion(t, Counts{Rejected: 30})

	// These lines have answers, so their records were synced.
	require.NoError(t, os.WriteFile(cluster.IDLogPath, appended, 0o600))
	cluster.requireFailure(t, "does not belong")
	require.Equal(t, 30, cluster.sendCount)
}

func TestBytesInFlightAreBounded(t *testing.T) {
	var inFlightCount, excessCount atomic.Int32
	input := strings.NewReader(strings.Repeat(strings.Repeat("x", 1<<20)+"\n", 20))
	require.NoError(t, SendLines(t.Context(), input, 100, func(_ []byte, done func(*client.Result, error)) {
		if inFlightCount.Add(1) > 8 {
			excessCount.Add(1)
		}
		time.AfterFunc(200*time.Millisecond, func() {
			inFlightCount.Add(-1)
			done(&client.Result{}, nil)
		})
	}, func(Answer) error { return nil }))
	require.Zero(t, excessCount.Load())
}
