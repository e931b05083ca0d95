package config_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestAtomicWriteResolvesParentDirectoriesAsTheKernelDoes(t *testing.T) {
	home, volume := t.TempDir(), t.TempDir()
	linkPath, directory := filepath.Join(home, "cluster"), filepath.Join(volume, "cluster")
	require.NoError(t, errors.Join(
		os.Mkdir(directory, 0o700), os.Symlink(directory, linkPath),
		os.Symlink("cluster/../keys", filepath.Join(home, "relative")),
		os.Symlink(linkPath+"/../keys", filepath.Join(home, "absolute")),
		os.Symlink("keys", filepath.Join(volume, "sibling")), os.Symlink("../keys", filepath.Join(directory, "parent")),
	))
	t.Chdir(linkPath)
	for _, path := range []string{
		"../keys", "./../cluster/../keys", linkPath + "/../keys", home + "/relative", home + "/absolute", "../sibling", "parent",
	} {
		require.NoError(t, config.WriteFileAtomically(path, []byte(path)))
		content, err := os.ReadFile(filepath.Join(volume, "keys"))
		require.NoError(t, err)
		require.Equal(t, path, string(content))
		require.NoFileExists(t, filepath.Join(home, "keys"))
	}
	require.ErrorIs(t, config.WriteFileAtomically("missing/keys", nil), os.ErrNotExist)
}
