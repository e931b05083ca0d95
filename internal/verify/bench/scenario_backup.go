package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// Backup lets the nodes write a full backup between two periods of normal load, and then an
// incremental one. It rehearses a restore of each, of which the first rolls the last period forward.
type Backup struct{ Rate int }

type backupSummary struct {
	OfferedRate int     `json:"offered_per_second"`
	Normal      Latency `json:"normal"`
	During      Latency `json:"during_backup"`
	// StoredBytes is the backup's size after compression.
	StoredBytes   int64   `json:"stored_bytes"`
	BackupSeconds float64 `json:"backup_seconds"`
	// The incremental backup has the changes from the full one to the end of the load.
	IncrementalBytes   int64         `json:"incremental_stored_bytes"`
	IncrementalSeconds float64       `json:"incremental_seconds"`
	Chain              restoreResult `json:"restore_chain"`
	RolledForward      restoreResult `json:"restore_rolled_forward"`
}

// restoreResult has the fields of a rehearsal's report, and the leaves that it has rolled forward.
type restoreResult struct {
	LoadedBytes        uint64  `json:"loaded_bytes"`
	LoadSeconds        float64 `json:"load_seconds"`
	RollForwardSeconds float64 `json:"roll_forward_seconds"`
	TotalSeconds       float64 `json:"total_seconds"`
	LeafCount          uint64  `json:"rolled_forward_leaves"`
}

// Configure selects the scenario in options.
func (s Backup) Configure(options *Options) error {
	options.Scenario = s.runTrial
	enableBackups(options)
	return requireLocalCluster(options)
}

// enableBackups schedules only the cluster's first backup.
func enableBackups(options *Options) {
	addNodeConfiguration(options, func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: ".", KeyFile: provision.DefaultBackupKeysName}, Interval: config.Duration(config.DefaultFullBackupInterval)}
	})
}

func (h *Harness) listBackupFlags() []string {
	return []string{"--url", h.LocalCluster.Directory, "--key-file", filepath.Join(h.LocalCluster.Directory, provision.DefaultBackupKeysName)}
}

// runBackupCommand returns the first line of the command's output.
func (h *Harness) runBackupCommand(ctx context.Context, arguments ...string) (firstLine string, seconds float64, err error) {
	start := time.Now()
	output, err := exec.CommandContext(ctx, h.LocalCluster.Nodes[0].Command[0], append([]string{"backup"}, arguments...)...).Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return "", 0, fmt.Errorf("quorate backup %s: %w: %s", strings.Join(arguments, " "), err, failure.Stderr)
	}
	firstLine, _, _ = strings.Cut(string(output), "\n")
	return firstLine, time.Since(start).Seconds(), err
}

func (h *Harness) timeBackup(ctx context.Context, flags ...string) (name string, seconds float64, storedBytes int64, err error) {
	name, seconds, err = h.runBackupCommand(ctx, append([]string{"create", "--on-nodes", "--cluster", h.LocalCluster.GetClusterFilePath()}, flags...)...)
	if err == nil {
		storedBytes, err = measureDirectory(filepath.Join(h.LocalCluster.Directory, export.PartPrefix, name))
	}
	return name, seconds, storedBytes, err
}

func (s Backup) runTrial(ctx context.Context, h *Harness) (*Trial, error) {
	summary, events, duration := &backupSummary{OfferedRate: s.Rate}, newTimeline(h.LocalCluster.PartitionCount), h.options.Duration
	var during, window interval
	var fullName string
	createBackup := func(ctx context.Context, windowStart time.Time) (err error) {
		window.start = windowStart.Sub(events.origin)
		if err := sleepFor(ctx, duration); err != nil {
			return err
		}
		during.start = events.getOffset()
		fullName, summary.BackupSeconds, summary.StoredBytes, err = h.timeBackup(ctx, "--full")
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
	_, summary.IncrementalSeconds, summary.IncrementalBytes, errs[0] = h.timeBackup(ctx)
	summary.Chain, errs[1] = h.timeRestore(ctx)
	summary.RolledForward, errs[2] = h.timeRestore(ctx, "--name", fullName)
	return trial, errors.Join(errs[:]...)
}

// timeRestore rehearses a restore on as many nodes as the cluster has.
func (h *Harness) timeRestore(ctx context.Context, flags ...string) (result restoreResult, err error) {
	archive, err := h.LocalCluster.LoadArchive()
	if err != nil {
		return result, err
	}
	ports, err := localcluster.ReservePorts(len(h.LocalCluster.Nodes))
	if err != nil {
		return result, err
	}
	defer ports.Release()
	directory, locationFlags := filepath.Join(h.LocalCluster.Directory, "restored"), append(h.listBackupFlags(), localcluster.ListArchiveFlags(archive)...)
	defer os.RemoveAll(directory)
	workers, err := localcluster.StartRestoreWorkers(h.LocalCluster.Nodes[0].Command[0], directory, ports.BasePort, len(h.LocalCluster.Nodes), locationFlags)
	if err != nil {
		return result, err
	}
	defer workers.Close()
	reportPath := filepath.Join(directory, backup.ReportFileName)
	if _, _, err = h.runBackupCommand(ctx, slices.Concat([]string{"rehearse", "--work-dir", directory, "--report", reportPath}, flags, locationFlags, workers.Flags)...); err != nil {
		return result, err
	}
	report, err := backup.ReadReport(directory)
	if err != nil {
		return result, err
	}
	for _, partition := range report.Partitions {
		result.LeafCount += partition.RolledForwardLeafCount
	}
	encoded, err := os.ReadFile(reportPath)
	return result, errors.Join(err, json.Unmarshal(encoded, &result))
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
	writeRow("Incremental", "%.1f s for %.1f MiB stored", s.IncrementalSeconds, float64(s.IncrementalBytes)/(1<<20))
	for index, restore := range []restoreResult{s.Chain, s.RolledForward} {
		writeRow([]string{"Restore", ""}[index], "%.1f s from the %s backup: %.1f s to load %.0f MiB on all nodes, %.1f s to roll %d leaves forward",
			restore.TotalSeconds, []string{"incremental", "full"}[index], restore.LoadSeconds, float64(restore.LoadedBytes)/(1<<20), restore.RollForwardSeconds, restore.LeafCount)
	}
}
