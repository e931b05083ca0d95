//go:build long

package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// nodeRestoreTest has the machines of a new cluster, each with its own data directory.
type nodeRestoreTest struct {
	*lineageTest
	addresses, dataDirectories []string
	workers                    []*backgroundProcess
}

func newNodeRestoreTest(l *lineageTest, nodeCount int) *nodeRestoreTest {
	n := &nodeRestoreTest{lineageTest: l, addresses: listLoopbackAddresses(reserveBasePort(l.T), nodeCount), workers: make([]*backgroundProcess, nodeCount)}
	for range nodeCount {
		n.dataDirectories = append(n.dataDirectories, filepath.Join(l.TempDir(), "data"))
	}
	return n
}

func (n *nodeRestoreTest) listWorkerArguments(index int, flags ...string) []string {
	return addDefaultFlags(append([]string{"backup", "restore-node", n.dataDirectories[index]}, flags...), "--listen", n.addresses[index],
		"--url", n.location.URL, "--key-file", n.location.KeyFile, "--archive", n.location.URL, "--archive-keys", n.location.KeyFile)
}

// startWorker first kills a running one.
func (n *nodeRestoreTest) startWorker(index int, flags ...string) {
	if n.workers[index] != nil {
		n.workers[index].stopWithSignal(syscall.SIGKILL)
	}
	n.workers[index] = startInBackground(n.T, newCommand(n.T, n.listWorkerArguments(index, flags...)...))
}

func (n *nodeRestoreTest) waitForWorkers(expectedOutput string) {
	for _, worker := range n.workers {
		<-worker.exited
		require.Contains(n, worker.readOutput(), expectedOutput)
	}
}

func (n *nodeRestoreTest) getNodeURLFlag() string {
	return "--node-url=http://" + strings.Join(n.addresses, ",http://")
}

// startRestoredCluster gives each node's config its machine's data directory.
func (n *nodeRestoreTest) startRestoredCluster(directory string) (*client.Client, *client.ClusterFile) {
	file, err := client.LoadClusterFile(filepath.Join(directory, localcluster.ClusterFileName))
	require.NoError(n, err)
	for index, node := range file.Nodes {
		require.NoError(n, os.Symlink(n.dataDirectories[index], filepath.Join(directory, node.ID)))
		startInBackground(n.T, newCommand(n.T, node.Command[1:]...))
	}
	connection, err := client.New(file.GetConfig())
	require.NoError(n, err)
	n.Cleanup(connection.Close)
	waitUntil(n.T, func() error {
		if status, err := connection.GetStatus(n.Context()); err != nil || !status.Ready {
			return errors.Join(errors.New("the restored cluster is not ready"), err)
		}
		return nil
	})
	return connection, file
}

func TestRestoreOnNodesContinuesAfterFailures(t *testing.T) {
	n := newNodeRestoreTest(startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 4}), 4)
	n.enrollEntities()
	kept := []acknowledgedCommand{n.submitClaim("in-the-backup")}
	name := n.createBackup(n.old.GetClusterFilePath())
	n.waitUntilArchived()
	oldCopy := n.copyArchive()
	kept = append(kept, n.submitClaim("in-the-archive"))
	n.waitUntilArchived()
	n.old.Nodes[0].Kill()
	directory := filepath.Join(t.TempDir(), "restored")
	flags := []string{"--on-nodes", n.getNodeURLFlag(), "--replicas", "3"}

	n.startWorker(0, "--archive", oldCopy)
	for index := 1; index < len(n.workers); index++ {
		n.startWorker(index)
	}
	require.Contains(t, n.runRestore(1, directory, flags...).stderr, "node n1: its archive differs")

	n.startWorker(0)
	unhidePart := hidePath(t, filepath.Join(n.location.URL, "backups/parts", name, "00003"))
	require.Contains(t, n.runRestore(1, directory, flags...).stderr, "does not exist")
	require.NoDirExists(t, directory)
	unhidePart()

	n.workers[1].stopWithSignal(syscall.SIGKILL)
	command := startInBackground(t, newCommand(t, append([]string{
		"backup", "restore", directory, "--url", n.location.URL, "--key-file", n.location.KeyFile, "--archive", n.location.URL,
		"--archive-keys", n.location.KeyFile, "--audit-authority-key", provision.GetAuditAuthorityKeyPath(n.old.Directory),
	}, flags...)...))
	command.waitForOutput(t, "waiting for a node")
	n.startWorker(1)
	<-command.exited
	require.Zero(t, command.command.ProcessState.ExitCode(), command.readOutput())
	n.waitForWorkers("Start the node")
	require.NoDirExists(t, filepath.Join(directory, "n1"))

	// An interruption before the identity leaves a directory that no node uses or sets aside.
	configPath, identityPath := provision.GetConfigPath(directory, group.NodeID(1)), filepath.Join(n.dataDirectories[0], provision.IdentityFileName)
	unhideIdentity := hidePath(t, identityPath)
	require.NoError(t, os.Symlink(n.dataDirectories[0], filepath.Join(directory, "n1")))
	require.Contains(t, runCommand(t, 1, "node", "--config", configPath).stderr, "is unfinished")
	require.NoError(t, os.Remove(filepath.Join(directory, "n1")))
	unhideIdentity()

	restored, _ := n.startRestoredCluster(directory)
	for _, expected := range kept {
		result, err := restored.Submit(t.Context(), expected.Command)
		require.NoError(t, err)
		require.Equal(t, expected.receipt, result.Receipt)
	}
	n.registerAndArchive(restored, 3)
	require.NoFileExists(t, filepath.Join(n.dataDirectories[0], provision.RestoringFileName))
}

func TestRestoreNodeRefusesTheDataOfANode(t *testing.T) {
	n := newNodeRestoreTest(startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1}), 1)
	n.createBackup(n.old.GetClusterFilePath())
	n.old.Nodes[0].Stop()
	n.dataDirectories[0] = n.old.Nodes[0].DataDirectory
	require.Contains(t, runCommand(t, 1, n.listWorkerArguments(0)...).stderr, "holds the data of a node")
}

func TestRehearsalReportsItsDurationAndLossBesideARunningCluster(t *testing.T) {
	n := newNodeRestoreTest(startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2}), 2)
	n.createBackup(n.old.GetClusterFilePath())
	archived := n.registerAndArchive(n.old.Client, 1)
	n.startWorker(0)
	n.startWorker(1)
	for _, flags := range [][]string{nil, {n.getNodeURLFlag(), "--replicas", "1"}} {
		workDirectory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
		result := n.runBackupCommand(0, append([]string{
			"rehearse", "--archive", n.location.URL, "--archive-keys", n.location.KeyFile, "--work-dir", workDirectory, "--report", reportPath,
		}, flags...)...)
		require.Regexp(t, `It took [0-9.]+ s(?s:.*)would be lost`, result.stdout)
		var report struct {
			backup.Report
			LoadedBytes uint64 `json:"loaded_bytes"`
		}
		encoded, err := os.ReadFile(reportPath)
		require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &report)))
		n.requireKept(&report.Report, archived)
		require.Positive(t, report.LoadedBytes)
		leftovers, err := os.ReadDir(workDirectory)
		require.NoError(t, err)
		require.Empty(t, leftovers)
	}
	n.waitForWorkers("is deleted")
	require.NoFileExists(t, filepath.Join(n.dataDirectories[0], "store", "FORMAT"))
	require.Contains(t, n.runBackupCommand(0, "verify", "--work-dir", t.TempDir()).stdout, "is intact")
	n.registerAndArchive(n.old.Client, 0)
}

func TestRehearsalOmitsWhatIsArchivedWhileItRuns(t *testing.T) {
	n := newNodeRestoreTest(startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1}), 1)
	n.createBackup(n.old.GetClusterFilePath())
	earlier, reportPath := n.registerAndArchive(n.old.Client, 0), filepath.Join(t.TempDir(), backup.ReportFileName)
	command := startInBackground(t, newCommand(t, "backup", "rehearse", n.getNodeURLFlag(), "--work-dir", t.TempDir(), "--report", reportPath,
		"--url", n.location.URL, "--key-file", n.location.KeyFile, "--archive", n.location.URL, "--archive-keys", n.location.KeyFile))
	command.waitForOutput(t, "waiting for a node")
	later := n.registerAndArchive(n.old.Client, 0)
	n.startWorker(0)
	<-command.exited
	require.Zero(t, command.command.ProcessState.ExitCode(), command.readOutput())

	report, err := backup.ReadReport(filepath.Dir(reportPath))
	require.NoError(t, err)
	n.requireKept(report, earlier)
	require.Less(t, report.Partitions[0].LogIndex, later.LogIndex)
	require.NotContains(t, command.readOutput(), "its last 0s would be lost")
}
