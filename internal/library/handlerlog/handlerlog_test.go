package handlerlog

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerReportsEachMessageOnce(t *testing.T) {
	start := time.Now()
	var paths []string
	for range 2 {
		file, err := os.CreateTemp(t.TempDir(), "log")
		require.NoError(t, err)
		write := NewWriter(file)
		write(Record{Time: start.Add(-time.Second), Invocation: "1", Message: "replayed"})
		write(Record{Time: start, Invocation: "2", Message: "loop"})
		write(Record{Time: start, Invocation: "2", Message: "loop"})
		write(Record{Time: start, Invocation: file.Name(), Message: "query"})
		_, err = file.WriteString(`{"message": "partial`)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		paths = append(paths, file.Name())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var messages []string
	follower := NewFollower(paths, start)
	for range 2 {
		require.NoError(t, follower.Run(ctx, func(record Record) { messages = append(messages, record.Message) }))
	}
	require.Equal(t, []string{"loop", "loop", "query", "query"}, messages)
}
