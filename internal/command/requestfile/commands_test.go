package requestfile

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestPipedCommandsWaitForOverloadAndStopInAnOutage(t *testing.T) {
	codes := []client.Code{client.CodeOverloaded, client.CodeInvalidRequest, client.CodeUnavailable, client.CodeInvalidRequest}
	var sentLines []string
	err := SendCommands(t.Context(), strings.NewReader("a\nb\nc\n"), 1, func(line []byte, done func(*client.Result, error)) {
		sentLines = append(sentLines, string(line))
		done(nil, &client.Error{Code: codes[len(sentLines)-1]})
	}, func(Answer) error { return nil })
	require.ErrorContains(t, err, "line 2: unavailable")
	require.Equal(t, []string{"a", "a", "b"}, sentLines)
}

func TestStoredIDsAreNotSentBeforeASync(t *testing.T) {
	cluster := newFakeCluster(t, formatLines(3))
	cluster.requireCompletion(t, Counts{Rejected: 3})
	require.NoError(t, os.Remove(cluster.ResultsPath))
	syncFile = func(*os.File) error { return syscall.EIO }
	defer func() { syncFile = (*os.File).Sync }()
	_, err := cluster.runJob(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, 3, cluster.sendCount)
}
