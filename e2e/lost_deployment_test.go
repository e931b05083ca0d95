//go:build long

package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

// waitForOfferedTransfer returns the lost transfer once matching has delivered or withheld it.
func (n *nightlyTest) waitForOfferedTransfer() (lost client.LostPayment) {
	waitUntil(n.T, func() error {
		for line := range strings.Lines(n.run(0, "effects", "lost", "--json").stdout) {
			lost = client.LostPayment{}
			require.NoError(n, json.Unmarshal([]byte(line), &lost))
			if lost.State != "open" || strings.Contains(lost.Detail, "Module.Required") {
				return nil
			}
		}
		return errors.New("the payment has not been offered yet")
	})
	return lost
}

func TestVersionThatALostDeploymentBarsGetsNoLostPayment(t *testing.T) {
	n, artifactPath := startTestWithTransferAfterDeployment(t)
	modules, err := n.old.Client.ListModules(t.Context())
	require.NoError(t, err)
	waitUntil(t, func() error {
		for _, module := range modules {
			pattern := n.directory + "/archive/ledger/versions/*-" + module.ActiveCodeHash.String()
			if paths, _ := filepath.Glob(pattern); module.Name == "nightly" && len(paths) > 0 {
				return nil
			}
		}
		return errors.New("the archive lacks the version")
	})

	n.restoreToOwnNodes()
	require.Equal(t, "open", n.waitForOfferedTransfer().State)
	n.run(0, "module", "deploy", artifactPath)
	n.runTransfer("2027-01-02")
	n.requirePaid(8000)
	n.requireLostTransfer(false)
}

func TestVersionThatAnUnrecordedDeploymentBarsGetsNoLostPayment(t *testing.T) {
	n, _ := startTestWithTransferAfterDeployment(t)
	localcluster.KillNodes(n.old.Nodes...)
	require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "archive")))
	n.restoreToOwnNodes("--new-archive")
	lost := n.waitForOfferedTransfer()
	knownbug.ExpectFailure(t, "restore_activates_unbooking_version", func() error {
		if lost.State == "accepted" {
			return errors.New("the version that the lost deployment bars has accepted the lost payment")
		}
		return nil
	})
}
