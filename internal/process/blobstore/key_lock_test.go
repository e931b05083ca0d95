package blobstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

func TestConcurrentAddKeyCallsKeepEveryKey(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "link")}
	require.NoError(t, os.Symlink(paths[0], paths[1]))
	addedIDs := make([]blobstore.KeyID, 16)
	var writers errgroup.Group
	for index := range addedIDs {
		writers.Go(func() (err error) {
			addedIDs[index], err = blobstore.AddKey(paths[index%len(paths)])
			return err
		})
	}
	require.NoError(t, writers.Wait())
	keys, err := blobstore.ReadKeys(paths[0])
	require.NoError(t, err)
	var storedIDs []blobstore.KeyID
	for _, key := range keys {
		storedIDs = append(storedIDs, key.GetID())
	}
	require.ElementsMatch(t, addedIDs, storedIDs)
}
