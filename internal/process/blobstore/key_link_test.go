package blobstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

func TestAddKeyWritesTheTargetOfALink(t *testing.T) {
	linkPath, targetPath := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	for keyCount := 1; keyCount <= 2; keyCount++ {
		keyID, err := blobstore.AddKey(linkPath)
		require.NoError(t, err)
		keys, err := blobstore.ReadKeys(targetPath)
		require.NoError(t, err)
		require.Len(t, keys, keyCount)
		require.Equal(t, keyID, keys[0].GetID())
	}
}
