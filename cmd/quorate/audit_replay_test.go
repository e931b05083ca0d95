package main

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

// writeBackupManifest returns the name of a backup of one partition, without parts.
func writeBackupManifest(t *testing.T, store *blobstore.Store, cutTime time.Time) string {
	var cluster config.Cluster
	cluster.Placement.RootPartitionCount = 1
	clusterConfig, err := json.Marshal(cluster)
	require.NoError(t, err)
	manifest := &backuppb.Manifest{
		Version: 1, Name: fmt.Sprintf("%s-%016x", cutTime.Format("20060102T150405.000Z"), 0), CutUnixNanos: cutTime.UnixNano(), ClusterConfig: clusterConfig,
	}
	for _, id := range []group.ID{group.ControlID, 0} {
		manifest.Groups = append(manifest.Groups,
			&backuppb.GroupManifest{Group: uint32(id), Snapshot: &backuppb.Position{}, End: &backuppb.Position{}, PartHashes: [][]byte{{0}}})
	}
	require.NoError(t, store.Write(t.Context(), export.ManifestPrefix+manifest.Name, wire.Marshal(manifest)))
	return manifest.Name
}

func TestReplayPrefersABackupThatTheArchiveHasReached(t *testing.T) {
	store, now := blobtest.Open(t, blobtest.NewDirectory(t)), time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	listNames := func(command auditReplayCommand, now time.Time) (names []string) {
		backups, err := command.listBackups(t.Context(), store, now)
		require.NoError(t, err)
		for _, backup := range backups {
			names = append(names, backup.Name)
		}
		return names
	}
	recent := writeBackupManifest(t, store, now.Add(-time.Second))
	require.Equal(t, []string{recent}, listNames(auditReplayCommand{}, now))

	earlier := writeBackupManifest(t, store, now.Add(-time.Hour))
	require.Equal(t, []string{earlier}, listNames(auditReplayCommand{}, now))
	require.Equal(t, []string{recent}, listNames(auditReplayCommand{Backup: recent}, now))
	require.Equal(t, []string{recent, earlier}, listNames(auditReplayCommand{}, now.Add(time.Minute)))
}
