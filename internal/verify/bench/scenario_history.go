package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// rowsPerOldClaim is the claim, its entry in the provider's list, and its share of the other rows.
	rowsPerOldClaim = 3
	// idleTimeBeforeStop lets every replica apply the last scrub step, whose digest covers the rows of its time.
	idleTimeBeforeStop = 3 * time.Second
)

// History measures a start, the closed-loop rate and a rebuild under Rate, with each number of old claims in turn.
type History struct {
	Rate        int
	ClaimCounts []int
}

type historySummary struct {
	OfferedRate int           `json:"offered_per_second"`
	Sizes       []historySize `json:"sizes"`
}

type historySize struct {
	ClaimCount int `json:"old_claims"`
	// RowBytes is the size of a node's keys and values, before compression.
	RowBytes    int64   `json:"row_bytes"`
	LoadSeconds float64 `json:"load_seconds"`
	// ClusterStartSeconds is the time from the start of all nodes until every partition serves.
	ClusterStartSeconds float64     `json:"cluster_start_seconds"`
	ClosedLoop          stateSample `json:"closed_loop"`
	// Node has the figures of the rebuild and of one node's start.
	Node stateSummary `json:"node"`
}

// Configure selects the scenario in options, and requires a replica of each partition on each node.
func (s History) Configure(options *Options) error {
	cluster := &options.LocalCluster
	if len(s.ClaimCounts) == 0 || slices.Min(s.ClaimCounts) < 0 {
		return fmt.Errorf("claim counts are %v, expected at least one, and none below 0", s.ClaimCounts)
	}
	options.Scenario = s.runTrials
	return errors.Join(requireReplicaOnEachNode(cluster), requireLocalCluster(options))
}

func (s History) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &historySummary{OfferedRate: s.Rate}
	h.summary = summary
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

func (s *historySize) measureSize(ctx context.Context, h *Harness, rate int) (trial *Trial, err error) {
	samplingContext, stopSampling := context.WithCancel(ctx)
	defer stopSampling()
	maxResidentBytes := make(chan int64, 1)
	go func() { maxResidentBytes <- h.sampleMaxResidentBytes(samplingContext) }()
	end := time.Now().Add(h.options.Duration)
	if s.ClosedLoop, err = h.runClosedLoop(ctx, func(int) bool { return time.Now().Before(end) }); err != nil {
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

func (s *historySummary) writeRows(writeRow rowWriter) {
	for index := range s.Sizes {
		s.Sizes[index].writeRows(s, writeRow)
	}
}

func (s *historySize) writeRows(summary *historySummary, writeRow rowWriter) {
	node, first := &s.Node, summary.Sizes[0].ClosedLoop
	writeRow("Old claims", "%d, written in %.0f s: %d MB of rows, %d MB on disk; at most %d MiB resident",
		s.ClaimCount, s.LoadSeconds, s.RowBytes/1e6, node.StateBytes/1e6, node.MaxNodeResidentBytes>>20)
	writeRow("  Rate", "%.0f operations/s (%.2fx), %.0f µs CPU each (%.2fx)",
		s.ClosedLoop.OperationsPerSecond, computeRatio(s.ClosedLoop.OperationsPerSecond, first.OperationsPerSecond),
		s.ClosedLoop.CPUPerOperation, computeRatio(s.ClosedLoop.CPUPerOperation, first.CPUPerOperation))
	writeRow("  Rebuild", "%.1f s at %d/s: %.0f MB/s of rows; p99 %.1f ms before, %.1f ms during (%.2fx)", node.RebuildSeconds, summary.OfferedRate,
		computeRatio(float64(s.RowBytes)/1e6, node.RebuildSeconds), node.Normal.P99, node.Rebuilding.P99, computeRatio(node.Rebuilding.P99, node.Normal.P99))
	writeRow("  Start", "%.1f s for the cluster, %.1f s for a killed node", s.ClusterStartSeconds, node.StartSeconds)
}
