package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHelpShowsADefaultKeyRetentionOnlyForTheStub(t *testing.T) {
	require.Contains(t, runCommand(t, 0, "cluster", "create", "--help").stdout, "--gateway-key-retention=DURATION")
	require.Contains(t, runCommand(t, 0, "dev", "--help").stdout, "--gateway-key-retention=24h")
}
