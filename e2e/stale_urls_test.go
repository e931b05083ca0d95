//go:build long

package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestNodeReturnsAfterEveryURLHasChangedWithoutIt(t *testing.T) {
	t.Parallel()
	clusterFilePath, nodes, _ := createClusterFiles(t, 5)
	var processes []*backgroundProcess
	for _, node := range nodes {
		processes = append(processes, startInBackground(t, newCommand(t, node.Command[1:]...)))
	}
	clusterFile, err := client.LoadClusterFile(clusterFilePath)
	require.NoError(t, err)
	observer, err := client.New(clusterFile.GetConfig())
	require.NoError(t, err)
	defer observer.Close()
	waitUntilReady := func(nodeURL string) {
		waitUntil(t, func() error {
			if process, err := observer.GetProcess(t.Context(), nodeURL); err != nil || !process.Ready {
				return errors.Join(err, fmt.Errorf("%s is not ready", nodeURL))
			}
			return nil
		})
	}
	for _, node := range nodes {
		waitUntilReady(node.URL)
	}
	// The restart makes sure that n5 has cached the topology.
	runCommand(t, 0, "cluster", "restart", "--node", "n5", "--cluster", clusterFilePath)
	require.Zero(t, processes[4].stopWithSignal(syscall.SIGTERM))
	basePort := reserveBasePort(t)
	for index, node := range nodes {
		if index < 4 {
			require.Zero(t, processes[index].stopWithSignal(syscall.SIGTERM))
		}
		newURL := fmt.Sprintf("http://127.0.0.1:%d", basePort+index)
		runCommand(t, 0, "cluster", "set-url", node.ID, newURL, "--cluster", clusterFilePath)
		startInBackground(t, newCommand(t, node.Command[1:]...))
		waitUntilReady(newURL)
	}
}
