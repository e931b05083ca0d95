package checker

// In faultRestore the nodes write the backups, and restore them. The other faults use one machine for both.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// configureBackups schedules only each cluster's first backup, so that the run's own are incremental.
func (r *restoreRun) configureBackups(node *config.Node) {
	if r.usesNodes {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: r.getPath("backups"), KeyFile: r.getPath("backup-keys")}, Interval: config.Duration(24 * time.Hour)}
	}
}

func (r *restoreRun) createBackup(ctx context.Context) error {
	arguments := []string{"backup", "create", "--cluster", r.clusterFilePath}
	if !r.usesNodes {
		return r.runBackupCommand(ctx, arguments...)
	}
	output, err := exec.CommandContext(ctx, r.nodes[0].Command[0], append(arguments, "--on-nodes")...).Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return fmt.Errorf("quorate backup create --on-nodes: %w: %s", err, failure.Stderr)
	}
	r.backupName = strings.TrimSpace(string(output))
	return err
}

// restoreOnNodes kills and restarts one worker once that has begun.
func (r *restoreRun) restoreOnNodes(ctx context.Context, directory string, basePort int, arguments []string) error {
	locationFlags := append(localcluster.ListArchiveFlags(r.archive), "--url", r.getPath("backups"), "--key-file", r.getPath("backup-keys"))
	workers, err := localcluster.StartRestoreWorkers(r.nodes[0].Command[0], directory+"-workers", basePort, len(r.nodes), locationFlags)
	if err != nil {
		return err
	}
	defer workers.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return r.runBackupCommand(ctx, slices.Concat(arguments, workers.Flags, []string{"--on-nodes", "--name", r.backupName})...)
	})
	tasks.Go(func() error {
		worker := workers.Processes[0]
		if err := retryUntilRecovered(ctx, func() error {
			if content, _ := os.ReadFile(worker.LogPath); !strings.Contains(string(content), "restoring") {
				return fmt.Errorf("the restore of n1 has not begun: %s", worker.ReadLogTail())
			}
			return nil
		}); err != nil {
			return err
		}
		worker.Kill()
		return worker.Start()
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	return workers.MoveData(directory)
}
