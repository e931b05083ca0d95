package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// stateConcurrency is the number of operations in flight under closed-loop load.
	stateConcurrency = 2048
	// stateLoadStepCount divides the loading of the claims for progress reports.
	stateLoadStepCount = 10
	// stateRoundCount is the number of times that the two clusters are measured in turn.
	stateRoundCount = 3
	// smallMemberCount is the number of members of the cluster that the large one is compared with.
	smallMemberCount = 25_000
	// stateDedupRetention, the default, keeps 1.3 million command IDs at 21,700 commands a second.
	stateDedupRetention = time.Minute
	// rebuildTimeout bounds the time from a node's start until its replica is current.
	rebuildTimeout = 20 * time.Minute
)

// State loads one partition with OperationCount operations and compares it with a small one. It
// then rebuilds a wiped replica while Rate is offered, and restarts that replica's node.
type State struct {
	Rate           int
	OperationCount int
	// LoadTimeout ends the loading before OperationCount is reached.
	LoadTimeout time.Duration
}

type stateSummary struct {
	OfferedRate int `json:"offered_per_second"`
	LoadedCount int `json:"loaded_operations"`
	// DedupRecordCount is the number of records at the end of the loading.
	DedupRecordCount uint64 `json:"dedup_records"`
	// MaxNodeResidentBytes is the largest sample, from the loading to the end of the rebuild.
	MaxNodeResidentBytes int64         `json:"max_node_resident_bytes"`
	Large                []stateSample `json:"large"`
	Small                []stateSample `json:"small"`
	// StateBytes is the size of the follower's state on disk, after compression, before it is wiped.
	StateBytes int64 `json:"state_bytes"`
	// RebuiltBytes is that size after the rebuild, and so without the rows that await a compaction.
	RebuiltBytes   int64   `json:"rebuilt_bytes"`
	RebuildSeconds float64 `json:"rebuild_seconds"`
	Normal         Latency `json:"normal"`
	Rebuilding     Latency `json:"during_rebuild"`
	StartSeconds   float64 `json:"start_seconds"`
}

// stateSample is the measurement of one period of closed-loop load.
type stateSample struct {
	OperationCount      int     `json:"operations"`
	OperationsPerSecond float64 `json:"operations_per_second"`
	CPUPerOperation     float64 `json:"server_cpu_microseconds_per_operation"`
}

// Configure selects the scenario in options, and a cluster of one partition.
func (s State) Configure(options *Options) error {
	cluster := &options.LocalCluster
	if cluster.PartitionCount > 1 {
		return fmt.Errorf("partition count is %d, expected 1", cluster.PartitionCount)
	}
	options.Scenario, cluster.PartitionCount, cluster.DedupRetention = s.runTrials, 1, cmp.Or(cluster.DedupRetention, stateDedupRetention)
	return errors.Join(requireReplicaOnEachNode(cluster), requireLocalCluster(options),
		requirePositive("operation count", s.OperationCount), requirePositive("load timeout", s.LoadTimeout))
}

func requireReplicaOnEachNode(cluster *localcluster.Options) error {
	nodeCount := cmp.Or(cluster.NodeCount, localcluster.DefaultNodeCount)
	if replicaCount := cmp.Or(cluster.ReplicaCount, min(nodeCount, localcluster.DefaultReplicaCount)); replicaCount < 3 || replicaCount != nodeCount {
		return fmt.Errorf("replica count is %d on %d nodes, expected at least 3 and one on each node", replicaCount, nodeCount)
	}
	return nil
}

func (s State) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &stateSummary{OfferedRate: s.Rate}
	h.summary = summary
	samplingContext, stopSampling := context.WithCancel(ctx)
	maxResidentBytes := make(chan int64, 1)
	go func() { maxResidentBytes <- h.sampleMaxResidentBytes(samplingContext) }()
	defer stopSampling()

	// The small cluster starts first, so that no dedup record of the large one expires while it does.
	small := h.options
	small.LocalCluster.Directory, small.Workload.MemberCount = "", min(smallMemberCount, small.Workload.MemberCount)
	small.ReportProgress = func(line string) { h.options.ReportProgress("Small cluster: " + line) }
	small.Scenario = func(ctx context.Context, smallHarness *Harness) (*Trial, error) {
		if err := s.loadOperations(ctx, h, summary); err != nil {
			return nil, err
		}
		return nil, summary.compareClusters(ctx, h, smallHarness)
	}
	if _, err := Run(ctx, small); err != nil {
		return nil, err
	}

	leader, err := h.LocalCluster.GetLeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	follower := h.LocalCluster.Nodes[(slices.Index(h.LocalCluster.Nodes, leader)+1)%len(h.LocalCluster.Nodes)]
	if trial, err = s.measureRebuild(ctx, h, follower, summary); err != nil {
		return nil, err
	}
	stopSampling()
	summary.MaxNodeResidentBytes = <-maxResidentBytes
	follower.Kill()
	if summary.StartSeconds, err = h.timeNodeStart(ctx, follower); err != nil {
		return nil, err
	}
	// Checking millions of answers takes minutes, so the figures are reported before it.
	summary.writeRows(func(label, format string, arguments ...any) {
		h.options.ReportProgress(label + " " + fmt.Sprintf(format, arguments...))
	})
	return trial, nil
}

func (h *Harness) sampleMaxResidentBytes(ctx context.Context) (maxBytes int64) {
	for sleepFor(ctx, backlogPollInterval) == nil {
		maxBytes = max(maxBytes, h.sampleUsage().maxNodeResidentBytes)
	}
	return maxBytes
}

// runClosedLoop sends operations as fast as the cluster answers, while shouldContinue returns true.
func (h *Harness) runClosedLoop(ctx context.Context, shouldContinue func(sentCount int) bool) (stateSample, error) {
	start, startUsage, operationCount := time.Now(), h.sampleUsage(), 0
	err := h.run.SendClosedLoop(ctx, stateConcurrency, func(sentCount int) bool {
		operationCount = sentCount
		return shouldContinue(sentCount)
	}, func(workload.Completion) {})
	cpuTime := h.sampleUsage().serverCPUTime - startUsage.serverCPUTime
	return stateSample{
		OperationCount:      operationCount,
		OperationsPerSecond: float64(operationCount) / time.Since(start).Seconds(),
		CPUPerOperation:     computeRatio(float64(cpuTime.Microseconds()), float64(operationCount)),
	}, err
}

func (s State) loadOperations(ctx context.Context, h *Harness, summary *stateSummary) error {
	stepSize := int(math.Ceil(float64(s.OperationCount) / stateLoadStepCount))
	for deadline := time.Now().Add(s.LoadTimeout); summary.LoadedCount < s.OperationCount && time.Now().Before(deadline); {
		sample, err := h.runClosedLoop(ctx, func(sentCount int) bool { return sentCount < stepSize && time.Now().Before(deadline) })
		if err != nil {
			return err
		}
		status, err := h.Client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("count the dedup records: %w", err)
		}
		summary.LoadedCount += sample.OperationCount
		summary.DedupRecordCount = status.Partitions[0].DedupRecordCount
		h.options.ReportProgress(fmt.Sprintf("Loaded %d operations: %.0f/s, %.0f µs CPU each, %d dedup records, %d MiB resident",
			summary.LoadedCount, sample.OperationsPerSecond, sample.CPUPerOperation, summary.DedupRecordCount, h.sampleUsage().maxNodeResidentBytes>>20))
	}
	return nil
}

// compareClusters measures the two clusters alternately, so that both meet the same load of the machine.
func (s *stateSummary) compareClusters(ctx context.Context, large, small *Harness) error {
	appendSample := func(h *Harness, samples *[]stateSample) error {
		end := time.Now().Add(h.options.Duration)
		sample, err := h.runClosedLoop(ctx, func(int) bool { return time.Now().Before(end) })
		*samples = append(*samples, sample)
		return err
	}
	for range stateRoundCount {
		if err := errors.Join(appendSample(large, &s.Large), appendSample(small, &s.Small)); err != nil {
			return err
		}
	}
	return nil
}

// measureRebuild offers load for one normal trial, and then for as many trials as the rebuild of node takes.
func (s State) measureRebuild(ctx context.Context, h *Harness, node *localcluster.Node, summary *stateSummary) (*Trial, error) {
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: s.Rate})
	if err != nil {
		return nil, err
	}
	summary.Normal = trial.Commands
	node.Kill()
	stateDirectory := filepath.Join(node.DataDirectory, localcluster.StatePath)
	summary.StateBytes = measureDirectoryBytes(stateDirectory)
	if err := node.WipeData(); err != nil {
		return nil, err
	}
	h.options.ReportProgress(fmt.Sprintf("Rebuilding %d MB on %s", summary.StateBytes/1e6, node.Name))
	summary.Rebuilding, err = h.offerLoadDuring(ctx, s.Rate, func(ctx context.Context) (err error) {
		summary.RebuildSeconds, err = h.timeNodeStart(ctx, node)
		summary.RebuiltBytes = measureDirectoryBytes(stateDirectory)
		return err
	})
	return trial, err
}

// offerLoadDuring runs trials at rate until task has returned, and returns the latency while it ran.
func (h *Harness) offerLoadDuring(ctx context.Context, rate int, task func(context.Context) error) (latency Latency, err error) {
	events := newTimeline(1)
	var period interval
	var taskErr error
	taskContext, endTask := context.WithCancel(ctx)
	taskDone := make(chan struct{})
	go func() {
		defer close(taskDone)
		defer endTask()
		taskErr = task(taskContext)
		period.end = events.getOffset()
	}()
	for err == nil && taskContext.Err() == nil {
		_, err = h.RunTrial(ctx, TrialOptions{Rate: rate, ContinuesLoad: true, Observe: events.recordCompletion})
	}
	endTask()
	<-taskDone
	return events.summarizeUnaffected(period, nil), cmp.Or(err, taskErr)
}

// timeNodeStart starts node, and returns the time until it has applied what each leader
// had applied one poll earlier, and each counts it as current.
func (h *Harness) timeNodeStart(ctx context.Context, node *localcluster.Node) (seconds float64, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, rebuildTimeout, fmt.Errorf("%s did not catch up within %s", node.Name, rebuildTimeout))
	defer cancel()
	start := time.Now()
	if err := node.Start(); err != nil {
		return 0, err
	}
	for {
		status, statusErr := h.Client.GetStatus(ctx)
		if err := errors.Join(sleepFor(ctx, backlogPollInterval), h.LocalCluster.CheckProcesses()); err != nil {
			return 0, err
		}
		if statusErr != nil || slices.ContainsFunc(status.Partitions, func(partition client.PartitionStatus) bool {
			return !slices.Contains(partition.CurrentReplicas, node.Name)
		}) {
			continue
		}
		// The node does not answer while it opens its store.
		local, err := h.readReplicaStatus(ctx, node)
		if err == nil && slices.EqualFunc(local, status.Partitions, func(own, leader client.PartitionStatus) bool { return own.TreeSize >= leader.TreeSize }) {
			return time.Since(start).Seconds(), nil
		}
	}
}

func (s *stateSummary) writeRows(writeRow rowWriter) {
	writeRow("State", "%d operations loaded, %d MB on disk, %d dedup records; at most %d MiB resident on a node",
		s.LoadedCount, s.StateBytes/1e6, s.DedupRecordCount, s.MaxNodeResidentBytes>>20)
	for index, large := range s.Large {
		small := s.Small[index]
		writeRow("Large / small", "%.0f / %.0f operations/s (%.2fx); %.0f / %.0f µs CPU each (%.2fx)",
			large.OperationsPerSecond, small.OperationsPerSecond, computeRatio(large.OperationsPerSecond, small.OperationsPerSecond),
			large.CPUPerOperation, small.CPUPerOperation, computeRatio(large.CPUPerOperation, small.CPUPerOperation))
	}
	writeRow("Rebuild", "%.1f s at %d/s offered: %.1f MB/s of the wiped state, %.1f MB/s of the rebuilt one (%d MB)", s.RebuildSeconds, s.OfferedRate,
		computeRatio(float64(s.StateBytes)/1e6, s.RebuildSeconds), computeRatio(float64(s.RebuiltBytes)/1e6, s.RebuildSeconds), s.RebuiltBytes/1e6)
	writeRow("", "p99 %.1f ms before it and %.1f ms during it (%.2fx)", s.Normal.P99, s.Rebuilding.P99, computeRatio(s.Rebuilding.P99, s.Normal.P99))
	writeRow("Start", "%.1f s from a restart after SIGKILL until the replica is current", s.StartSeconds)
}
