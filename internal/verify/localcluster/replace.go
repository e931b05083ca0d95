package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/provision"
)

const (
	restoredDirectoryName = "restored"
	workerDirectoryName   = "restoring"
)

// ListDataDirectories returns each path that node's data has before, during and after ReplaceWithRestore.
func (c *Cluster) ListDataDirectories(node *Node) []string {
	return []string{c.getPath(node.Name), c.getPath(workerDirectoryName, node.Name), c.getPath(restoredDirectoryName, node.Name)}
}

// WaitUntilArchived waits until the archive has every output of every partition.
func (c *Cluster) WaitUntilArchived(ctx context.Context) error {
	return c.waitUntil(ctx, "the archive is complete", func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if !partition.Serving || partition.ArchivedIndex < partition.LastArchivableIndex {
				return fmt.Errorf("partition %d has archived index %d, expected %d and a leader that serves", partition.ID, partition.ArchivedIndex, partition.LastArchivableIndex)
			}
		}
		return nil
	})
}

// ReplaceWithRestore kills the nodes, deletes their data, and restores the newest backup that backupFlags name on the same ports, without TLS.
// Nodes and Client then belong to the restored cluster, which is not started. Start cannot resume it.
func (c *Cluster) ReplaceWithRestore(ctx context.Context, backupFlags []string) error {
	archive, err := c.LoadArchive()
	if err != nil {
		return err
	}
	KillNodes(c.Nodes...)
	for _, node := range c.Nodes {
		if err := node.WipeData(); err != nil {
			return err
		}
	}
	directory, locationFlags := c.getPath(restoredDirectoryName), slices.Concat(backupFlags, ListArchiveFlags(archive))
	workers, err := StartRestoreWorkers(c.options.Executable, c.getPath(workerDirectoryName), c.state.BasePort, len(c.Nodes), locationFlags)
	if err != nil {
		return err
	}
	defer workers.Close()
	arguments := []string{"backup", "restore", directory, "--on-nodes", "--audit-authority-key", provision.GetAuditAuthorityKeyPath(c.Directory)}
	output, err := exec.CommandContext(ctx, c.options.Executable, slices.Concat(arguments, locationFlags, workers.Flags)...).CombinedOutput()
	if err := errors.Join(err, os.WriteFile(c.getPath(logDirectoryName, "restore.log"), output, 0o600)); err != nil {
		return fmt.Errorf("quorate backup restore: %w: %s", err, output)
	}
	file, err := client.LoadClusterFile(filepath.Join(directory, ClusterFileName))
	if err := errors.Join(err, workers.MoveData(directory)); err != nil {
		return err
	}
	c.Nodes, c.state.Token = nil, file.Token
	if _, err := c.loadNodeConfigs(directory); err != nil {
		return err
	}
	restoredClient, err := NewClient(c.GetClusterFile(), c.options.OverloadTimeout)
	if err != nil {
		return err
	}
	c.Client.Close()
	c.Client = restoredClient
	return c.WriteClusterFile()
}
