package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterCreateOverwritesNoFileOfAnotherCluster(t *testing.T) {
	for _, name := range []string{"cluster.json", "trust-root", "audit-authority-key", "n12.json"} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte("existing"), 0o600))
		result := runCommand(t, 1, "cluster", "create", filepath.Dir(path), "--node-url", "http://127.0.0.1:7100")
		require.Contains(t, result.stderr, name+" exists")
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
