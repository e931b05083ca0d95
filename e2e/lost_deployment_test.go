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

func TestVersionThatALostDeploymentBarsGetsNoLostPayment(t *testing.T) {
	n := startNightlyTest(t, true)
	artifactPath := n.buildVersionWithRequiredField()
	n.createBackup()
	n.run(0, "module", "deploy", artifactPath)
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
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
	var lost client.LostPayment
	waitUntil(t, func() error {
		err := json.Unmarshal([]byte(n.run(0, "effects", "lost", "--json").stdout), &lost)
		if err == nil && lost.State == "open" && !strings.Contains(lost.Detail, "Module.Required") {
			return errors.New("the payment has not been offered yet")
		}
		return err
	})
	require.Equal(t, "open", lost.State)
	n.run(0, "module", "deploy", artifactPath)
	n.runTransfer("2027-01-02")
	n.requirePaid(8000)
	n.requireLostTransfer(false)
}
