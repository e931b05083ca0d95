package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

const testBackupName = "20270107T191600.000Z-0123456789abcdef"

func TestDeleteRemovesTheDirectoriesOfABackup(t *testing.T) {
	t.Parallel()
	store := blobtest.Open(t, blobtest.NewDirectory(t))
	for partition := range uint32(2) {
		require.NoError(t, store.Write(t.Context(), export.MakePartName(testBackupName, partition, 0), nil))
	}
	require.NoError(t, Delete(t.Context(), store, testBackupName))
	directories, err := store.ListDirectories(t.Context(), partPrefix)
	require.NoError(t, err)
	require.Empty(t, directories)
}

func TestBackupRunsUntilEveryGroupHasStoppedWriting(t *testing.T) {
	t.Parallel()
	location, writeTime := blobtest.NewDirectory(t), time.Now().Add(-2*maxPartInterval)
	store := blobtest.Open(t, location)
	for partition := range uint32(2) {
		require.NoError(t, store.Write(t.Context(), export.MakePartName(testBackupName, partition, 0), nil))
	}
	for partition := range uint32(2) {
		isRunning, err := hasRecentPart(t.Context(), store, testBackupName, time.Now())
		require.NoError(t, err)
		require.True(t, isRunning)
		require.NoError(t, os.Chtimes(filepath.Join(location.URL, export.MakePartName(testBackupName, partition, 0)), writeTime, writeTime))
	}
	isRunning, err := hasRecentPart(t.Context(), store, testBackupName, time.Now())
	require.NoError(t, err)
	require.False(t, isRunning)
}

func TestEmptyDirectoryIsNoIncompleteBackup(t *testing.T) {
	t.Parallel()
	store, partName := blobtest.Open(t, blobtest.NewDirectory(t)), export.MakePartName(testBackupName, 0, 0)
	require.NoError(t, store.Write(t.Context(), partName, nil))
	_, incomplete, err := ListNames(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []string{testBackupName}, incomplete)

	require.NoError(t, store.Delete(t.Context(), partName))
	_, incomplete, err = ListNames(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, incomplete)
}
