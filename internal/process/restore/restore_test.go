package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestRestoreFailsIfItsBackupIsDeletedAfterTheLoad(t *testing.T) {
	loaded := &backup.Manifest{Manifest: &backuppb.Manifest{Name: "20270107T191600.000Z-0123456789abcdef"}}
	r := &restoration{Options: Options{Backups: blobtest.Open(t, blobtest.NewDirectory(t)), Cut: backup.CutOptions{Manifest: loaded}}}
	require.ErrorIs(t, r.recordRestore(t.Context()), blobstore.ErrNotFound)
}
