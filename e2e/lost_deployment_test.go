//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Equal(t, "open", n.waitForLostRecord("claim_ids").State)
	require.Contains(t, n.waitForLostRecord("deploy:").Detail, "Module.Required")
	refusal := n.run(1, "submit", "nightly", "run_transfer", `{"provider_id": "r01/P", "date": "2027-01-02"}`, "--timeout", "3s")
	require.Contains(t, refusal.stderr, "lists in Module.Required")
	require.Contains(t, n.run(1, "effects", "acknowledge", "--all", "--booked").stderr, "has not been offered")
	require.Contains(t, n.run(1, "effects", "release").stderr, "are open")
	require.Equal(t, "open", n.waitForLostRecord("claim_ids").State)
	n.run(0, "module", "deploy", artifactPath)
	n.run(0, "effects", "release")
	require.Equal(t, "decision", n.waitForLostRecord("deploy:").State)
	require.Equal(t, "accepted", n.waitForLostRecord("claim_ids").State)
	n.runTransfer("2027-01-02")
	n.requirePaid(8000)
}
