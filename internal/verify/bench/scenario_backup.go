package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// Backup runs "quorate backup create" between two periods of normal load. It
// then times "quorate backup restore", alone and with the archive of the last period.
type Backup struct{ Rate int }

type backupSummary struct {
	OfferedRate int     `json:"offered_per_second"`
	Normal      Latency `json:"normal"`
	During      Latency `json:"during_backup"`
	// StoredBytes is the backup's size after compression.
	StoredBytes   int64         `json:"stored_bytes"`
	BackupSeconds float64       `json:"backup_seconds"`
	Alone         restoreResult `json:"restore_alone"`
	RolledForward restoreResult `json:"restore_rolled_forward"`
}

type restoreResult struct {
	Seconds   float64 `json:"seconds"`
	LeafCount uint64  `json:"leaves"`
}

// Configure selects the scenario in options.
func (s Backup) Configure(options *Options) error {
	options.Scenario = s.runTrial
	return requireLocalCluster(options)
}

func (h *Harness) runBackupCommand(ctx context.Context, arguments ...string) (seconds float64, err error) {
	directory, start := h.LocalCluster.Directory, time.Now()
	arguments = append(arguments, "--url", filepath.Join(directory, "backups"), "--key-file", filepath.Join(directory, "backup-keys"))
	if output, err := exec.CommandContext(ctx, h.LocalCluster.Nodes[0].Command[0], arguments...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("quorate %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return time.Since(start).Seconds(), nil
}

func (s Backup) runTrial(ctx context.Context, h *Harness) (*Trial, error) {
	summary, events, duration := &backupSummary{OfferedRate: s.Rate}, newTimeline(h.LocalCluster.PartitionCount), h.options.Duration
	var during, window interval
	createBackup := func(ctx context.Context, windowStart time.Time) (err error) {
		window.start = windowStart.Sub(events.origin)
		if err := sleepFor(ctx, duration); err != nil {
			return err
		}
		during.start = events.getOffset()
		summary.BackupSeconds, err = h.runBackupCommand(ctx, "backup", "create", "--new-key", "--cluster", h.LocalCluster.GetClusterFilePath())
		during.end = events.getOffset()
		return err
	}
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: s.Rate, Duration: 2 * duration, Observe: events.recordCompletion, RunConcurrently: createBackup})
	if err != nil {
		return nil, err
	}
	if during.end > window.start+2*duration {
		return nil, fmt.Errorf("the backup took %.1f s, expected at most the duration of %s", summary.BackupSeconds, duration)
	}
	normal := interval{window.start, during.start - duration/10}
	summary.Normal, summary.During = events.summarizeUnaffected(normal, nil), events.summarizeUnaffected(during, nil)
	h.summary = summary
	var errs [3]error
	summary.StoredBytes, errs[0] = measureDirectory(filepath.Join(h.LocalCluster.Directory, "backups"))
	summary.Alone, errs[1] = h.timeRestore(ctx, "--no-roll-forward")
	summary.RolledForward, errs[2] = h.timeRestore(ctx)
	return trial, errors.Join(errs[:]...)
}

// timeRestore starts no restored node, which would stop the cluster.
func (h *Harness) timeRestore(ctx context.Context, flags ...string) (result restoreResult, err error) {
	archive, err := h.LocalCluster.LoadArchive()
	if err != nil {
		return result, err
	}
	directory := filepath.Join(h.LocalCluster.Directory, "restored")
	defer os.RemoveAll(directory)
	flags = append(append(flags, "--new-audit-authority"), localcluster.ListArchiveFlags(archive)...)
	for _, node := range h.LocalCluster.Nodes {
		flags = append(flags, "--node-url", node.URL)
	}
	if result.Seconds, err = h.runBackupCommand(ctx, append([]string{"backup", "restore", directory}, flags...)...); err != nil {
		return result, err
	}
	report, err := backup.ReadReport(directory)
	if err != nil {
		return result, err
	}
	for _, partition := range report.Partitions {
		result.LeafCount += partition.TreeSize
	}
	return result, nil
}

func measureDirectory(directory string) (byteCount int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			byteCount += info.Size()
		}
		return err
	})
	return byteCount, err
}

func (s *backupSummary) writeRows(writeRow rowWriter) {
	writeRow("Backup", "%.1f s for %.1f MiB stored, at %d/s offered", s.BackupSeconds, float64(s.StoredBytes)/(1<<20), s.OfferedRate)
	writeRow("", "p99 %.1f ms before it and %.1f ms during it (%.2fx)", s.Normal.P99, s.During.P99, computeRatio(s.During.P99, s.Normal.P99))
	writeRow("Restore", "%.1f s alone, with %d leaves; %.1f s rolled forward to %d leaves",
		s.Alone.Seconds, s.Alone.LeafCount, s.RolledForward.Seconds, s.RolledForward.LeafCount)
}
