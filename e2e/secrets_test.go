package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterFileHasNoSecretOfTheGatewayURL(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, 0, "cluster", "create", directory, "--node-url", "http://"+reserveAddress(t),
		"--gateway-url", "https://SECRET:SECRET@bank.invalid:8443/SECRET/payouts?key=SECRET", "--gateway-key-retention", "24h")
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.NotContains(t, string(content), "SECRET")
	require.Contains(t, string(content), `"https://bank.invalid:8443"`)
}

// An unset shell variable must not select the default, which is all modules, all nodes or no expiry.
func TestEmptyFlagDoesNotWidenACommand(t *testing.T) {
	clusterFilePath, _, _ := createClusterFiles(t, 1)
	for expected, arguments := range map[string][]string{
		"--module is empty":  {"token", "create", "vendor", "--role", "feed", "--module", ""},
		"--expires-in is 0s": {"token", "create", "vendor", "--role", "feed", "--expires-in", "0"},
		"--node is empty":    {"cluster", "restart", "--node", ""},
		"--table is empty":   {"feed", "read", "--table", ""},
		"--id-log is empty":  {"submit", "claims", "submit_claim", "--file", "-", "--id-log", ""},
	} {
		require.Contains(t, runCommand(t, 2, append(arguments, "--cluster", clusterFilePath, "--timeout", "1s")...).stderr, expected)
	}
	require.Contains(t, runCommand(t, 2, "audit", "verify", "--trust-root", clusterFilePath, "--request", "", clusterFilePath).stderr, "--request is empty")
}

func TestNewClusterRefusesAnUnencryptedGateway(t *testing.T) {
	arguments := []string{
		"cluster", "create", t.TempDir(), "--node-url", "http://" + reserveAddress(t),
		"--gateway-url", "http://bank.invalid/payouts", "--gateway-key-retention", "24h",
	}
	require.Contains(t, runCommand(t, 2, arguments...).stderr, "gateways[0].url is an http URL")
	runCommand(t, 0, append(arguments, "--gateway-allow-plain-http")...)
}
