package e2e

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNodeServesWithoutALogReader(t *testing.T) {
	t.Parallel()
	for name, impairPipe := range map[string]func(reader, writer *os.File) error{
		"closed": func(reader, _ *os.File) error { return reader.Close() },
		"stalled": func(_, writer *os.File) error {
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			if err == nil {
				_, err = writer.Write(make([]byte, capacity))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			require.NoError(t, impairPipe(reader, writer))
			clusterFilePath, nodes, _ := createClusterFiles(t, 1)
			command := newCommand(t, nodes[0].Command[1:]...)
			command.Stderr = writer
			require.NoError(t, command.Start())
			waitUntilServing(t, clusterFilePath)
			require.NoError(t, command.Process.Signal(unix.SIGTERM))
			require.NoError(t, command.Wait())

			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			failing := exec.CommandContext(ctx, executable, "node", "--config", "missing.json")
			failing.Stderr = writer
			require.EqualError(t, failing.Run(), "exit status 1")
		})
	}
}
