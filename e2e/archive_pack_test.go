//go:build long

package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestReleasedArchivePacksReplaysAndRestores(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, source release) {
		f, _ := unpackFormatFixture(t, source.getFixturePath())
		pack := []string{"archive", "pack", "--all", "--min-pack-age", "0s", "--config", f.getPath("n1.json")}
		if !version.Packs.AppliesAt(source.protocolVersion) {
			require.Contains(t, runCommand(t, 1, pack...).stderr, "earlier releases cannot read packs")
			pack = append(pack, "--allow-earlier-protocol")
		}
		require.Regexp(t, `Replaced [1-9]\d* segments`, runCommand(t, 0, pack...).stdout)
		require.NoError(t, f.replayArchive(f.readRoots()))
		replay := []string{"audit", "replay", "--config", f.getPath("n1.json"), "--trust-root", f.getPath("trust-root"),
			"--backup-url", f.getPath("backups"), "--backup-key-file", f.getPath("backup-keys")}
		output := runCommand(t, 0, replay...).stdout
		for partition, root := range f.readRoots() {
			require.Regexp(t, fmt.Sprintf(`Partition %d: begins at backup .*\n.* root %s`, partition, root), output)
		}
		require.Contains(t, runCommand(t, 1, append(replay, "--since", "2001-01-01T00:00:00Z")...).stderr, "no complete backup from before the period")
		f.restoreBackup("--node-url", "http://"+reserveAddress(t))
	})
}

func TestPackedArchiveServesProofsAndSurvivesAKeyRotation(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, blobtest.NewDirectory(t))
	f.submitClaims(60, "TEST") // They exceed max_backlog_bytes, so they need several segments.
	last := f.receipts[len(f.receipts)-1]
	waitUntil(t, func() error {
		status, err := f.cluster.Client.GetStatus(t.Context())
		if err == nil && (status.Partitions[last.Partition].ArchivedIndex < last.LogIndex || status.Partitions[1-last.Partition].ArchivedIndex == 0) {
			err = errors.New("the archive lacks a partition, or the last claim")
		}
		return err
	})
	pack := []string{"archive", "pack", "--all", "--archive", f.location.URL, "--archive-keys", f.location.KeyFile}
	require.Regexp(t, `Replaced 0 segments.*\nWrote [1-9]`, runCommand(t, 0, pack...).stdout, "a copy of the archive may be in progress")
	require.Regexp(t, `Replaced [1-9]\d* segments`, runCommand(t, 0, append(pack, "--min-pack-age", "0s")...).stdout)
	for _, receipt := range f.receipts {
		waitUntil(t, func() error {
			proof, err := f.cluster.Client.GetProof(t.Context(), receipt)
			if err == nil {
				require.NoError(t, proof.Verify(receipt))
			}
			return err
		})
	}
	f.cluster.KillAll()
	runCommand(t, 0, "archive", "add-key", f.location.KeyFile)
	runCommand(t, 0, "archive", "rekey", "--cluster", f.cluster.GetClusterFilePath())
	f.deleteOlderKeys()
	f.replayArchive(0)
}
