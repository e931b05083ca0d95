package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	// rowsPerOldClaim is the claim, its entry in the provider's list, and its share of the other rows.
	rowsPerOldClaim = 3
	// idleTimeBeforeStop lets every replica apply the last scrub step, whose digest covers the rows of its time.
	idleTimeBeforeStop = 3 * time.Second
)

// History measures a start, the closed-loop rate, and a backup and a rebuild under Rate, with each number of old claims
// in turn. It then deletes every node's data and restores the last backup, so the answers are checked on the restored cluster.
type History struct {
	Rate        int
	ClaimCounts []int
	// PageCacheMiB, if not 0, limits the page cache of each node's files.
	PageCacheMiB int
}

type historySummary struct {
	OfferedRate int           `json:"offered_per_second"`
	Sizes       []historySize `json:"sizes"`
	// MaxCachedBytes is the largest sample of one node's page cache; 0 without a limit.
	MaxCachedBytes int64 `json:"max_node_page_cache_bytes"`
	// RestoreSeconds ends with the restore command, and RestoredStartSeconds then once every partition serves.
	RestoreSeconds       float64 `json:"restore_seconds"`
	RestoredStartSeconds float64 `json:"restored_start_seconds"`
	// RolledForwardLeafCount leaves of the archive follow the backup.
	RolledForwardLeafCount uint64  `json:"rolled_forward_leaves"`
	Restored               Latency `json:"after_restore"`
}

type historySize struct {
	ClaimCount int `json:"old_claims"`
	// RowBytes is the size of a node's keys and values, before compression.
	RowBytes    int64   `json:"row_bytes"`
	LoadSeconds float64 `json:"load_seconds"`
	// ClusterStartSeconds is the time from the start of all nodes until every partition serves.
	ClusterStartSeconds float64 `json:"cluster_start_seconds"`
	// ColdClosedLoop follows that start, with empty caches. ClosedLoop follows the backup.
	ColdClosedLoop stateSample `json:"cold_closed_loop"`
	ClosedLoop     stateSample `json:"closed_loop"`
	BackupSeconds  float64     `json:"backup_seconds"`
	// BackupBytes is the size after compression.
	BackupBytes  int64   `json:"backup_bytes"`
	DuringBackup Latency `json:"during_backup"`
	// Node has the figures of the rebuild and of one node's start.
	Node stateSummary `json:"node"`
}

// Configure selects the scenario in options, and requires a replica of each partition on each node.
func (s History) Configure(options *Options) error {
	cluster := &options.LocalCluster
	if len(s.ClaimCounts) == 0 || slices.Min(s.ClaimCounts) < 0 {
		return fmt.Errorf("claim counts are %v, expected at least one, and none below 0", s.ClaimCounts)
	}
	if s.PageCacheMiB < 0 {
		return fmt.Errorf("page cache limit is %d MiB, expected at least 0", s.PageCacheMiB)
	}
	options.Scenario = s.runTrials
	enableBackups(options)
	return errors.Join(requireReplicaOnEachNode(cluster), requireLocalCluster(options))
}

func (s History) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &historySummary{OfferedRate: s.Rate}
	h.summary = summary
	var limiters []*pageCacheLimiter
	limitContext, stopLimiting := context.WithCancel(ctx)
	tasks, limitContext := errgroup.WithContext(limitContext)
	for _, node := range h.LocalCluster.Nodes {
		if s.PageCacheMiB > 0 {
			limiter := &pageCacheLimiter{directories: h.LocalCluster.ListDataDirectories(node), limitBytes: int64(s.PageCacheMiB) << 20}
			limiters = append(limiters, limiter)
			tasks.Go(func() error { return limiter.enforceUntilDone(limitContext) })
		}
	}
	if trial, err = s.measureSizes(limitContext, h, summary); err == nil {
		err = summary.measureRestore(limitContext, h)
	}
	stopLimiting()
	err = cmp.Or(tasks.Wait(), err)
	for _, limiter := range limiters {
		summary.MaxCachedBytes = max(summary.MaxCachedBytes, limiter.maxCachedBytes)
	}
	return trial, err
}

func (s History) measureSizes(ctx context.Context, h *Harness, summary *historySummary) (trial *Trial, err error) {
	if trial, err = h.RunTrial(ctx, TrialOptions{Rate: s.Rate}); err != nil {
		return nil, err
	}
	for _, claimCount := range s.ClaimCounts {
		size := historySize{ClaimCount: claimCount}
		if err := size.loadOldClaims(ctx, h); err != nil {
			return nil, err
		}
		if trial, err = size.measureSize(ctx, h, s.Rate); err != nil {
			return nil, err
		}
		summary.Sizes = append(summary.Sizes, size)
		size.writeRows(summary, func(label, format string, arguments ...any) {
			h.options.ReportProgress(label + " " + fmt.Sprintf(format, arguments...))
		})
	}
	return trial, nil
}

func (s *historySize) loadOldClaims(ctx context.Context, h *Harness) error {
	cluster := h.LocalCluster
	status, err := h.Client.GetStatus(ctx)
	if err == nil && !h.options.PayoutsPaused {
		err = h.waitForPayouts(ctx)
	}
	if err := cmp.Or(err, h.waitUntilCurrent(ctx), sleepFor(ctx, idleTimeBeforeStop)); err != nil {
		return err
	}
	h.options.ReportProgress(fmt.Sprintf("Writing %d old claims", s.ClaimCount))
	start, partitionCount, rowBytes := time.Now(), len(status.Partitions), make([]int64, len(cluster.Nodes))
	var nodes errgroup.Group
	for index, node := range cluster.Nodes {
		nodes.Go(func() (err error) {
			node.Stop()
			rowBytes[index], err = writeOldRows(node.DataDirectory, partitionCount, s.ClaimCount*rowsPerOldClaim/partitionCount)
			return err
		})
	}
	if err := nodes.Wait(); err != nil {
		return fmt.Errorf("write the old claims: %w", err)
	}
	s.RowBytes, s.LoadSeconds, start = rowBytes[0], time.Since(start).Seconds(), time.Now()
	for _, node := range cluster.Nodes {
		err = errors.Join(err, node.Start())
	}
	err = cmp.Or(err, cluster.WaitUntilServing(ctx))
	s.ClusterStartSeconds = time.Since(start).Seconds()
	return cmp.Or(err, h.waitUntilCurrent(ctx))
}

// sampleClosedLoop keeps the payouts of the period apart from those before and after it.
func (h *Harness) sampleClosedLoop(ctx context.Context) (stateSample, error) {
	if err := h.waitForPayouts(ctx); err != nil {
		return stateSample{}, err
	}
	end := time.Now().Add(h.options.Duration)
	sample, err := h.runClosedLoop(ctx, func(int) bool { return time.Now().Before(end) })
	return sample, cmp.Or(err, h.waitForPayouts(ctx))
}

func (s *historySize) measureSize(ctx context.Context, h *Harness, rate int) (trial *Trial, err error) {
	samplingContext, stopSampling := context.WithCancel(ctx)
	defer stopSampling()
	maxResidentBytes := make(chan int64, 1)
	go func() { maxResidentBytes <- h.sampleMaxResidentBytes(samplingContext) }()
	if s.ColdClosedLoop, err = h.sampleClosedLoop(ctx); err != nil {
		return nil, err
	}
	if s.DuringBackup, err = h.offerLoadDuring(ctx, rate, func(ctx context.Context) (err error) {
		_, s.BackupSeconds, s.BackupBytes, err = h.timeBackup(ctx, "--full")
		return err
	}); err != nil {
		return nil, err
	}
	if s.ClosedLoop, err = h.sampleClosedLoop(ctx); err != nil {
		return nil, err
	}
	node := h.LocalCluster.Nodes[len(h.LocalCluster.Nodes)-1]
	if trial, err = (State{Rate: rate}).measureRebuild(ctx, h, node, &s.Node); err != nil {
		return nil, err
	}
	stopSampling()
	s.Node.MaxNodeResidentBytes = <-maxResidentBytes
	node.Kill()
	s.Node.StartSeconds, err = h.timeNodeStart(ctx, node)
	return trial, err
}

// measureRestore waits for the archive first, since the checks of a run allow no lost receipt.
func (s *historySummary) measureRestore(ctx context.Context, h *Harness) error {
	if err := cmp.Or(h.waitForPayouts(ctx), h.LocalCluster.WaitUntilArchived(ctx)); err != nil {
		return err
	}
	h.options.ReportProgress("Deleting the data of every node, and restoring it")
	cluster, start := h.LocalCluster, time.Now()
	if err := cluster.ReplaceWithRestore(ctx, h.listBackupFlags()); err != nil {
		return err
	}
	report, err := backup.ReadReport(filepath.Dir(cluster.Nodes[0].ConfigPath))
	if err != nil {
		return err
	}
	for _, partition := range report.Partitions {
		s.RolledForwardLeafCount += partition.RolledForwardLeafCount
	}
	s.RestoreSeconds, start = time.Since(start).Seconds(), time.Now()
	if err := cmp.Or(localcluster.StartNodes(cluster.Nodes...), cluster.WaitUntilServing(ctx)); err != nil {
		return err
	}
	s.RestoredStartSeconds, h.ClusterFile = time.Since(start).Seconds(), cluster.GetClusterFile()
	h.options.ReportProgress(fmt.Sprintf("Restored in %.1f s, and started in %.1f s", s.RestoreSeconds, s.RestoredStartSeconds))
	if err := h.openClients(); err != nil {
		return err
	}
	backend, err := h.connectClients(ctx)
	if err != nil {
		return err
	}
	h.run.ReplaceBackend(backend)
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: s.OfferedRate})
	if err == nil {
		s.Restored = trial.Commands
	}
	return err
}

func (s *historySummary) writeRows(writeRow rowWriter) {
	for index := range s.Sizes {
		s.Sizes[index].writeRows(s, writeRow)
	}
	writeRow("Restore", "%.1f s with %d leaves rolled forward, and %.1f s until it serves; p99 %.1f ms after it",
		s.RestoreSeconds, s.RolledForwardLeafCount, s.RestoredStartSeconds, s.Restored.P99)
	if s.MaxCachedBytes > 0 {
		writeRow("Page cache", "at most %d MiB for a node's files", s.MaxCachedBytes>>20)
	}
}

func (s *historySize) writeRows(summary *historySummary, writeRow rowWriter) {
	node, first := &s.Node, &summary.Sizes[0]
	writeRow("Old claims", "%d, written in %.0f s: %d MB of rows, %d MB on disk; at most %d MiB resident",
		s.ClaimCount, s.LoadSeconds, s.RowBytes/1e6, node.StateBytes/1e6, node.MaxNodeResidentBytes>>20)
	writeRate := func(label string, sample, baseline stateSample) {
		writeRow(label, "%.0f operations/s (%.2fx), %.0f µs CPU each (%.2fx)",
			sample.OperationsPerSecond, computeRatio(sample.OperationsPerSecond, baseline.OperationsPerSecond),
			sample.CPUPerOperation, computeRatio(sample.CPUPerOperation, baseline.CPUPerOperation))
	}
	writeRate("  Cold rate", s.ColdClosedLoop, first.ColdClosedLoop)
	writeRate("  Rate", s.ClosedLoop, first.ClosedLoop)
	writeRow("  Backup", "%.1f s for %d MB stored; p99 %.1f ms during it", s.BackupSeconds, s.BackupBytes/1e6, s.DuringBackup.P99)
	writeRow("  Rebuild", "%.1f s at %d/s: %.0f MB/s of rows; p99 %.1f ms before, %.1f ms during (%.2fx)", node.RebuildSeconds, summary.OfferedRate,
		computeRatio(float64(s.RowBytes)/1e6, node.RebuildSeconds), node.Normal.P99, node.Rebuilding.P99, computeRatio(node.Rebuilding.P99, node.Normal.P99))
	writeRow("  Start", "%.1f s for the cluster, %.1f s for a killed node", s.ClusterStartSeconds, node.StartSeconds)
}
