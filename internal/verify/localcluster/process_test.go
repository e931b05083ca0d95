package localcluster

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newShellProcess(t *testing.T, script string) *Process {
	process := &Process{Name: "shell", Command: []string{"sh", "-c", script}, LogPath: filepath.Join(t.TempDir(), "shell.log")}
	t.Cleanup(process.Kill)
	return process
}

func TestProcessStopsWhilePausedAndStartsAgain(t *testing.T) {
	process := newShellProcess(t, "exec sleep 600")
	process.onUnexpectedExit = func(err error) { t.Errorf("unexpected exit: %v", err) }
	require.ErrorContains(t, process.Pause(), "not running")
	require.NoError(t, process.Start())
	require.ErrorContains(t, process.Start(), "already running")
	firstPID := process.GetPID()
	require.NoError(t, process.Pause())
	process.Stop()
	require.False(t, process.IsRunning())
	require.Equal(t, "signal: terminated", process.instance.state.String())
	require.NoError(t, process.checkRunning())

	require.NoError(t, process.Start())
	require.NotEqual(t, firstPID, process.GetPID())
	require.True(t, process.IsRunning())
}

func TestUnexpectedExitIsReportedWithTheLog(t *testing.T) {
	process, exits := newShellProcess(t, "echo fatal error >&2; exit 3"), make(chan error)
	process.onUnexpectedExit = func(err error) { exits <- err }
	require.NoError(t, process.Start())
	require.ErrorContains(t, <-exits, "exit status 3")
	require.ErrorContains(t, process.checkRunning(), "fatal error")
}

func TestDataDirectoryRollsBackOnlyWhileTheNodeIsDown(t *testing.T) {
	node := &Node{Process: newShellProcess(t, "exec sleep 600"), DataDirectory: t.TempDir()}
	oldPath, newPath, copyDirectory := filepath.Join(node.DataDirectory, "old"), filepath.Join(node.DataDirectory, "new"), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.WriteFile(oldPath, nil, 0o600))
	require.NoError(t, node.CopyData(copyDirectory))
	require.NoError(t, os.Rename(oldPath, newPath))

	require.NoError(t, node.Start())
	require.ErrorContains(t, node.RollBackData(copyDirectory), "while it is running")
	node.Kill()
	require.Error(t, node.RollBackData(copyDirectory+"-missing"))
	require.FileExists(t, newPath)
	require.NoError(t, node.RollBackData(copyDirectory))
	require.FileExists(t, oldPath)
	require.NoFileExists(t, newPath)
}

func TestReservationsDoNotOverlap(t *testing.T) {
	reservedPorts := map[int]bool{}
	for index := range 100 {
		nodeCount := 1 + index%40
		reservation, err := ReservePorts(nodeCount)
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		for port := reservation.BasePort - 1; port < reservation.BasePort+nodeCount; port++ {
			require.False(t, reservedPorts[port], "port %d", port)
			reservedPorts[port] = true
		}
	}
}

func TestStartNamesAPortInUse(t *testing.T) {
	reservation, err := ReservePorts(DefaultNodeCount)
	require.NoError(t, err)
	defer reservation.Release()
	listener, err := net.Listen("tcp", formatAddress(reservation.BasePort+2))
	require.NoError(t, err)
	defer listener.Close()

	directory := t.TempDir()
	_, err = Start(t.Context(), Options{Directory: directory, BasePort: reservation.BasePort})
	require.ErrorContains(t, err, listener.Addr().String())
	require.ErrorContains(t, err, "--base-port")
	require.NoFileExists(t, filepath.Join(directory, "n1.json"))
}
