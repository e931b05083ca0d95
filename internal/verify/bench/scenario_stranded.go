package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// busyHomePartition is the home of the most claims after hotPartition.
	busyHomePartition = 1
	// recoveryPeriod is when the delayed commands arrive, after the partition has a leader again.
	recoveryPeriod = 2 * time.Second
	// minStrandedReplicaCount leaves each failed partition a running replica that reports its locks.
	minStrandedReplicaCount = 3
)

// Stranded keeps one partition without any leader under load: a busy home
// partition, then the hot provider's. Each has a majority of its replicas on
// nodes that hold nothing else, and the fault pauses those nodes.
type Stranded struct {
	Rate          int
	FaultDuration time.Duration
}

type strandedSummary struct {
	OfferedRate int              `json:"offered_per_second"`
	Faults      []strandedResult `json:"faults"`
}

type strandedResult struct {
	Role               string  `json:"role"`
	Partition          int     `json:"partition"`
	CrossPartitionRate float64 `json:"cross_partition_per_second"`
	NormalLockCount    uint64  `json:"normal_max_locks"`
	MaxLockCount       uint64  `json:"max_locks"`
	// MaxLedgerLockCount counts the locked providers.
	MaxLedgerLockCount int `json:"max_ledger_locks"`
	// LeaderDelay runs from the end of the pause to the partition's next receipt.
	LeaderDelay float64 `json:"leader_delay_ms"`
	// ReleaseDelay runs from that receipt until no lock from before the end of the pause is held.
	ReleaseDelay float64 `json:"release_delay_ms"`
	// ClearDelay runs from that receipt until at most NormalLockCount locks are held; -1 if the trial ends first.
	ClearDelay float64 `json:"clear_delay_ms"`
	// AnswerDelay runs from that receipt to the last answer to a command that touches the partition and was intended before it.
	AnswerDelay float64 `json:"answer_delay_ms"`
	Normal      Latency `json:"unrelated_normal"`
	Failed      Latency `json:"unrelated_failed"`
	// Unlocked is the part of Failed whose member no stranded transaction had locked.
	Unlocked Latency `json:"unrelated_failed_unlocked"`
	// Recovering covers the unrelated commands of the recoveryPeriod after that receipt.
	Recovering Latency `json:"unrelated_recovering"`
	// FailedAttemptCounts counts the attempts that the client repeated, by code.
	FailedAttemptCounts map[client.Code]int `json:"failed_attempts"`
}

// Configure selects the scenario in options, and sets the nodes and the placement of replicas.
func (s Stranded) Configure(options *Options) error {
	cluster := &options.LocalCluster
	cluster.PartitionCount = cmp.Or(cluster.PartitionCount, fullPartitionCount)
	cluster.ReplicaCount = cmp.Or(cluster.ReplicaCount, localcluster.DefaultReplicaCount)
	replicaCount := cluster.ReplicaCount
	if cluster.NodeCount != 0 {
		return fmt.Errorf("node count is %d, expected none: the scenario derives it from the replica count", cluster.NodeCount)
	}
	if replicaCount < minStrandedReplicaCount || cluster.PartitionCount < 3 {
		return fmt.Errorf("replica count is %d and partition count is %d, expected at least 3 of each", replicaCount, cluster.PartitionCount)
	}
	options.Scenario = s.runTrials
	cluster.NodeCount = replicaCount + len(listDedicatedNodes(hotPartition, replicaCount))*2
	addNodeConfiguration(options, func(node *config.Node) { isolateReplicas(&node.Cluster, replicaCount) })
	return errors.Join(requireLocalCluster(options), requirePositive("fault duration", s.FaultDuration))
}

// listDedicatedNodes returns the nodes that hold only partition, which is hotPartition or busyHomePartition.
func listDedicatedNodes(partition, replicaCount int) (nodes []group.NodeID) {
	majority := replicaCount/2 + 1
	for index := range majority {
		nodes = append(nodes, group.NodeID(replicaCount+partition*majority+index+1))
	}
	return nodes
}

// isolateReplicas places every group on the first replicaCount nodes, except
// for the dedicated majorities. Node n1 has a replica of every partition.
func isolateReplicas(cluster *config.Cluster, replicaCount int) {
	listSharedNodes := func(rotation int) (nodes []group.NodeID) {
		for index := range replicaCount {
			nodes = append(nodes, group.NodeID((rotation+index)%replicaCount+1))
		}
		return nodes
	}
	cluster.ControlReplicas, cluster.DisableBalancing = listSharedNodes(0), true
	cluster.PartitionReplicas = make([][]group.NodeID, cluster.Placement.GetPartitionCount())
	for partition := range cluster.PartitionReplicas {
		cluster.PartitionReplicas[partition] = listSharedNodes(partition)
	}
	for _, partition := range []int{hotPartition, busyHomePartition} {
		cluster.PartitionReplicas[partition] = append(listDedicatedNodes(partition, replicaCount), listSharedNodes(0)...)[:replicaCount]
	}
}

func (s Stranded) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &strandedSummary{s.Rate, []strandedResult{{Role: "busy home", Partition: busyHomePartition}, {Role: "hot provider", Partition: hotPartition}}}
	for index := range summary.Faults {
		if trial, err = s.runFault(ctx, h, &summary.Faults[index]); err != nil {
			return nil, fmt.Errorf("strand partition %d: %w", summary.Faults[index].Partition, err)
		}
	}
	h.summary = summary
	return trial, nil
}

func (s Stranded) runFault(ctx context.Context, h *Harness, result *strandedResult) (*Trial, error) {
	if err := h.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	events, trialDuration := newTimeline(h.LocalCluster.PartitionCount), 2*h.options.Duration+s.FaultDuration
	var normal, failed interval
	var samples []lockSample
	var releaseTime time.Duration
	members := newLockedMembers(result.Partition, events)
	h.observeAttempt.Store(new(members.recordAttempt))
	defer h.observeAttempt.Store(nil)
	observe := func(completion workload.Completion) {
		events.recordCompletion(completion)
		members.recordCompletion(completion)
	}
	injectFault := func(ctx context.Context, windowStart time.Time) error {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() (err error) {
			samples, err = h.sampleLocks(ctx, events, windowStart.Add(trialDuration))
			return err
		})
		tasks.Go(func() error {
			normal.start = events.getOffset()
			// The normal period ends early, so that it has no command that the fault prolongs.
			normal.end = normal.start + h.options.Duration*9/10
			err := sleepFor(ctx, h.options.Duration)
			failed.start = events.getOffset()
			err = errors.Join(err, h.signalDedicatedNodes(result.Partition, (*localcluster.Node).Pause), sleepFor(ctx, s.FaultDuration))
			failed.end = events.getOffset()
			err = errors.Join(err, h.signalDedicatedNodes(result.Partition, (*localcluster.Node).Resume))
			if err == nil {
				err = h.waitUntilUnlocked(ctx, events.origin.Add(failed.end))
			}
			releaseTime = events.getOffset()
			return err
		})
		return tasks.Wait()
	}
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: s.Rate, Duration: trialDuration, Observe: observe, RunConcurrently: injectFault})
	if err != nil {
		return nil, err
	}
	result.CrossPartitionRate = float64(trial.CrossPartition.Count) / trial.DurationSeconds
	result.FailedAttemptCounts = trial.FailedAttemptCounts
	if err := result.summarizeFault(events, samples, normal, failed); err != nil {
		return nil, err
	}
	result.summarizeRecovery(members, failed, releaseTime)
	return trial, nil
}

func (h *Harness) signalDedicatedNodes(partition int, signal func(*localcluster.Node) error) (err error) {
	for _, id := range listDedicatedNodes(partition, h.options.LocalCluster.ReplicaCount) {
		err = errors.Join(err, signal(h.LocalCluster.GetNode(id.String())))
	}
	return err
}

func (r *strandedResult) summarizeFault(events *timeline, samples []lockSample, normal, failed interval) error {
	partitions := []int{r.Partition}
	leaderTime, found := events.findNextReceiptTime(r.Partition, failed.end)
	if !found {
		return errors.New("the partition returned no receipt after the fault")
	}
	if !slices.ContainsFunc(samples, func(sample lockSample) bool { return failed.containsTime(sample.time) }) {
		return errors.New("n1 reported no complete lock count during the fault")
	}
	r.LeaderDelay, r.ClearDelay = convertToMilliseconds(leaderTime-failed.end), -1
	r.Normal, r.Failed = events.summarizeUnaffected(normal, partitions), events.summarizeUnaffected(interval{failed.start, leaderTime}, partitions)
	for _, sample := range samples {
		r.MaxLockCount, r.MaxLedgerLockCount = max(r.MaxLockCount, sample.lockCount), max(r.MaxLedgerLockCount, sample.ledgerLockCount)
		if normal.containsTime(sample.time) {
			r.NormalLockCount = max(r.NormalLockCount, sample.lockCount)
		}
		if r.ClearDelay < 0 && sample.time >= leaderTime && sample.lockCount <= r.NormalLockCount {
			r.ClearDelay = convertToMilliseconds(sample.time - leaderTime)
		}
	}
	for event := range events.iterateEvents {
		if event.intendedTime < leaderTime && event.touchesAny(partitions) {
			r.AnswerDelay = max(r.AnswerDelay, convertToMilliseconds(event.answerTime-leaderTime))
		}
	}
	return nil
}

// summarizeRecovery requires that summarizeFault has succeeded.
func (r *strandedResult) summarizeRecovery(members *lockedMembers, failed interval, releaseTime time.Duration) {
	events, partitions := members.events, []int{r.Partition}
	leaderTime, _ := events.findNextReceiptTime(r.Partition, failed.end)
	r.ReleaseDelay = convertToMilliseconds(max(releaseTime-leaderTime, 0))
	r.Unlocked = events.summarizeCommands(interval{failed.start, leaderTime}, func(event commandEvent) bool {
		return !event.touchesAny(partitions) && !members.hasLockedMember(event)
	})
	r.Recovering = events.summarizeUnaffected(interval{leaderTime, leaderTime + recoveryPeriod}, partitions)
}

func (s *strandedSummary) writeRows(writeRow rowWriter) {
	writeRow("Stranded", "%d/s offered, %.0f/s of them cross-partition", s.OfferedRate, s.Faults[0].CrossPartitionRate)
	for _, result := range s.Faults {
		clearDelay := "not before the end"
		if result.ClearDelay >= 0 {
			clearDelay = fmt.Sprintf("after %.0f ms", result.ClearDelay)
		}
		writeRow(result.Role, "partition %d: at most %d locks (normal %d), %d on ledgers; a leader %.0f ms after the pause",
			result.Partition, result.MaxLockCount, result.NormalLockCount, result.MaxLedgerLockCount, result.LeaderDelay)
		writeRow("", "from then: stranded locks released after %.0f ms, lock count normal %s, delayed commands answered after %.0f ms",
			result.ReleaseDelay, clearDelay, result.AnswerDelay)
		writeRow("", "p99 of unrelated commands %.1f ms (normal %.1f ms, %.2fx), and %.1f ms in the next %s",
			result.Failed.P99, result.Normal.P99, computeRatio(result.Failed.P99, result.Normal.P99), result.Recovering.P99, recoveryPeriod)
		writeRow("", "without the %.2f%% whose member a stranded transaction had locked: %.1f ms (%.2fx); failed attempts %s",
			100*computeRatio(float64(result.Failed.Count-result.Unlocked.Count), float64(result.Failed.Count)),
			result.Unlocked.P99, computeRatio(result.Unlocked.P99, result.Normal.P99), formatCodeCounts(result.FailedAttemptCounts))
	}
}
