//go:build long

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// buildVersionWithRequiredField returns the path of a nightly module that bars a rollback to the plain one.
func (n *nightlyTest) buildVersionWithRequiredField() string {
	directory, path := filepath.Join(n.TempDir(), "nightly"), filepath.Join(n.TempDir(), "artifact")
	runCommand(n.T, 0, "module", "new", directory)
	templatePaths, err := filepath.Glob(directory + "/*.go")
	require.NoError(n, err)
	for _, templatePath := range templatePaths {
		require.NoError(n, os.Remove(templatePath))
	}
	source, err := os.ReadFile("../internal/testmodules/nightly/main.go")
	require.NoError(n, err)
	edited := strings.NewReplacer(
		"&sdk.Module{", `&sdk.Module{Required: []string{"field nightly_provider/account/booked_cents"},`,
		"`quorate:\"3,paid_cents\"`", "`quorate:\"3,paid_cents\"`; BookedCents int64 `quorate:\"99,booked_cents\"`",
	).Replace(string(source))
	require.NoError(n, os.WriteFile(directory+"/main.go", []byte(edited), 0o600))
	runCommand(n.T, 0, "module", "build", directory, "--output", path)
	return path
}

// startTestWithTransferAfterDeployment takes its backup before it deploys the artifact whose path it returns.
func startTestWithTransferAfterDeployment(t *testing.T) (*nightlyTest, string) {
	n := startNightlyTest(t, true)
	artifactPath := n.buildVersionWithRequiredField()
	n.createBackup()
	n.run(0, "module", "deploy", artifactPath)
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	return n, artifactPath
}

func TestLostPaymentWaitsForTheRepeatOfALostDeployment(t *testing.T) {
	n, artifactPath := startTestWithTransferAfterDeployment(t)
	n.restoreToOwnNodes()
	require.Contains(t, n.waitForLostRecord("deploy:").Detail, "Module.Required")
	refusal := n.run(1, "submit", "nightly", "run_transfer", `{"provider_id": "r01/P", "date": "2027-01-02"}`, "--timeout", "3s")
	require.Contains(t, refusal.stderr, "no lost deployment is open")
	require.Contains(t, n.run(1, "effects", "release").stderr, "commands are refused too")
	n.run(0, "module", "deploy", artifactPath)
	require.Equal(t, "open", n.waitForLostRecord("claim_ids").State)
	require.Contains(t, n.run(1, "effects", "acknowledge", "--all", "--booked").stderr, "has not been offered")
	n.run(0, "effects", "release")
	require.Equal(t, "decision", n.waitForLostRecord("deploy:").State)
	require.Equal(t, "accepted", n.waitForLostRecord("claim_ids").State)
	n.runTransfer("2027-01-02")
	n.requirePaid(8000)
}

func TestLostPauseBesideALostPaymentHasOneWayOut(t *testing.T) {
	n := startNightlyTest(t, true)
	n.createBackup()
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	n.run(0, "effects", "pause")
	n.restoreToOwnNodes()
	n.waitForLostRecord("claim_ids")
	require.Contains(t, n.run(0, "status").stdout, "1 lost payments and 1 lost decisions need an operator")
	for _, arguments := range [][]string{{"release"}, {"acknowledge", "--all"}, {"acknowledge", "--all", "--booked"}} {
		require.Contains(t, n.run(1, append([]string{"effects"}, arguments...)...).stderr, "'quorate effects acknowledge --decisions'")
	}
	n.run(0, "effects", "acknowledge", "--decisions")
	n.run(0, "effects", "release")
	n.requireLostTransfer(false)
}

func TestAcceptedLossWithoutAGatewayHasAManualHold(t *testing.T) {
	t.Parallel()
	n := &nightlyTest{T: t, old: startLocalCluster(t, localcluster.Options{
		NodeCount: 1, PartitionCount: 1, ModuleDirectory: "../internal/testmodules/tickets",
		ConfigureNode: func(node *config.Node) { node.Cluster.Gateways = nil },
	})}
	n.clusterFilePath = n.old.GetClusterFilePath()
	node, copyPath := n.old.Nodes[0], filepath.Join(t.TempDir(), "copy")
	node.Kill()
	require.NoError(t, errors.Join(node.CopyData(copyPath), node.Start(), n.old.WaitUntilServing(t.Context())))
	require.NotContains(t, n.run(0, "status").stdout, config.PlaceholderGateway)
	n.run(0, "module", "deploy", "../internal/testmodules/prices")
	waitUntil(t, func() error {
		status, err := n.old.Client.GetStatus(t.Context())
		if err == nil && status.Partitions[0].ArchivedIndex < status.Partitions[0].LastArchivableIndex {
			err = errors.New("the archive is behind")
		}
		return err
	})
	node.Kill()
	require.NoError(t, errors.Join(node.RollBackData(copyPath), node.Start()))
	n.waitForStatusText("the disks are older than the archive")
	n.run(0, "cluster", "recover", "0", "--node", node.Name, "--accept-data-loss")
	n.waitForStatusText("no-gateway is held until 'quorate effects release' (accepted_loss)")
	require.Equal(t, "decision", n.waitForLostRecord("deploy:").State)
	n.run(0, "effects", "release")
	require.NotContains(t, n.run(0, "status").stdout, "is held")
}
