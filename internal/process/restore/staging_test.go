package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKilledRestoreLeavesNothingThatItsRepetitionMustAvoid(t *testing.T) {
	parent := t.TempDir()
	path := filepath.Join(parent, "restored")
	require.Panics(t, func() {
		_ = writeDirectoryAtomically(path, func(stagingPath string) error {
			require.NoError(t, os.WriteFile(filepath.Join(stagingPath, "stale"), nil, 0o600))
			require.ErrorContains(t, writeDirectoryAtomically(path, nil), "another restore")
			panic("killed")
		})
	})
	require.NoDirExists(t, path)
	require.NoError(t, writeDirectoryAtomically(path, func(stagingPath string) error {
		return os.WriteFile(filepath.Join(stagingPath, "cluster.json"), nil, 0o600)
	}))
	paths, err := filepath.Glob(parent + "/*/*")
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(path, "cluster.json")}, paths)
}
