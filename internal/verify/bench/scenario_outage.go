package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// pauseIntervalCount is the length of the pause in kill intervals. By
// default it outlasts the timeout of the calls that the node has in flight.
const pauseIntervalCount = 3

// steadyBacklogDuration of the continuing load is a backlog that counts as drained, since each payout waits for the archive.
const steadyBacklogDuration = 5 * time.Second

// Outage queues payouts while the gateway is down, and then drains them while
// replies are dropped, a leader is killed at each interval and one is paused.
type Outage struct {
	Rate           int
	PayoutCount    int
	GatewayRate    int
	GatewayLatency time.Duration
	KillInterval   time.Duration
	// DropPercent is the share of the gateway's replies that are lost.
	DropPercent float64
	// DrainRate, unless 0, is offered during the drain. A majority of one partition's replicas is then paused once,
	// for FaultDuration, which strands the locks of its transactions.
	DrainRate     int
	FaultDuration time.Duration
}

type outageSummary struct {
	GatewayRate int    `json:"gateway_calls_per_second_limit"`
	QueuedCount uint64 `json:"queued_payouts"`
	// QueueResidentBytes is the largest node's memory after each trial of the outage.
	QueueResidentBytes    []int64 `json:"queue_max_node_resident_bytes"`
	MaxDrainResidentBytes int64   `json:"drain_max_node_resident_bytes"`
	DrainSeconds          float64 `json:"drain_seconds"`
	KillCount             int     `json:"kills"`
	// MaxStallSeconds is the longest time in which the backlog reached no new minimum.
	MaxStallSeconds float64 `json:"max_stall_seconds"`
	// StrandedLockCount is the number of locks at the end of the majority's pause.
	StrandedLockCount uint64 `json:"stranded_locks"`
	// MaxRestartSeconds is the longest time from a restart until the node was ready.
	MaxRestartSeconds float64 `json:"max_restart_seconds"`
	PauseCount        int     `json:"pauses"`
	// CallCounts counts the gateway's calls by outcome.
	CallCounts   map[gatewaystub.Outcome]int `json:"gateway_calls"`
	DroppedCount int                         `json:"dropped_replies"`
}

// Configure selects the scenario in options.
func (s Outage) Configure(options *Options) error {
	options.Scenario = s.runTrials
	options.LocalCluster.Gateway.RequestsPerSecond = s.GatewayRate
	if !(s.DropPercent >= 0 && s.DropPercent < 100) {
		return fmt.Errorf("drop percent is %v, expected at least 0 and below 100", s.DropPercent)
	}
	if s.DrainRate < 0 || s.DrainRate > 0 && s.DrainRate >= s.GatewayRate {
		return fmt.Errorf("drain rate is %d, expected at least 0 and below the gateway rate of %d", s.DrainRate, s.GatewayRate)
	}
	if options.PayoutsPaused {
		return errors.New("the scenario delivers payouts, so they cannot be paused")
	}
	return errors.Join(requireLocalCluster(options), requirePositive("payout count", s.PayoutCount),
		requirePositive("gateway rate", s.GatewayRate), requirePositive("kill interval", s.KillInterval))
}

func (s Outage) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &outageSummary{GatewayRate: s.GatewayRate, CallCounts: map[gatewaystub.Outcome]int{}}
	h.summary = summary
	if err := h.LocalCluster.UpdateGatewaySettings(ctx, map[string]any{
		"down": true, "drop_response_percent": s.DropPercent,
		"latency_ms": convertToMilliseconds(s.GatewayLatency), "requests_per_second": s.GatewayRate,
	}); err != nil {
		return nil, err
	}
	for summary.QueuedCount < uint64(s.PayoutCount) {
		if trial, err = h.RunTrial(ctx, TrialOptions{Rate: s.Rate, ContinuesLoad: true}); err != nil {
			return nil, err
		}
		if trial.PayoutBacklog <= summary.QueuedCount {
			return nil, fmt.Errorf("the backlog is %d payouts after a trial, expected more than %d", trial.PayoutBacklog, summary.QueuedCount)
		}
		summary.QueuedCount = trial.PayoutBacklog
		summary.QueueResidentBytes = append(summary.QueueResidentBytes, trial.MaxNodeResidentBytes)
	}
	if summary.QueuedCount, err = h.countPendingPayouts(ctx); err != nil {
		return nil, err
	}
	h.options.ReportProgress(fmt.Sprintf("Draining %d payouts", summary.QueuedCount))
	if err := h.LocalCluster.UpdateGatewaySettings(ctx, map[string]any{"down": false}); err != nil {
		return nil, err
	}
	drain := outageDrain{harness: h, summary: summary, killInterval: s.KillInterval, startTimes: map[*localcluster.Node]time.Time{}}
	if s.DrainRate > 0 {
		drain.strandDuration, drain.finalBacklog = s.FaultDuration, uint64(float64(s.DrainRate)*steadyBacklogDuration.Seconds())
	}
	var isDrained atomic.Bool
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer isDrained.Store(true)
		return errors.Join(drain.waitUntilDrained(taskContext), drain.restartNode(), drain.resumeNode())
	})
	tasks.Go(func() (err error) {
		for s.DrainRate > 0 && err == nil && !isDrained.Load() {
			trial, err = h.RunTrial(taskContext, TrialOptions{Rate: s.DrainRate, ContinuesLoad: true})
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	if err := h.waitForPayouts(ctx); err != nil {
		return nil, err
	}
	return trial, errors.Join(h.waitUntilCurrent(ctx), gatewaystub.ReadCallLog(h.ClusterFile.Gateway.CallLog, summary.countCall))
}

// outageDrain injects the faults of the drain. It delays a fault that would leave no
// majority, counting a restarted node as down until it is ready.
type outageDrain struct {
	harness      *Harness
	summary      *outageSummary
	killInterval time.Duration
	// strandDuration is that of the majority's pause, or 0 if none remains.
	strandDuration time.Duration
	// The drain ends at a backlog of at most finalBacklog.
	finalBacklog uint64
	// killedNode and pausedNode are nil while no node has that fault.
	killedNode, pausedNode *localcluster.Node
	killTime, pauseTime    time.Duration
	// startTimes holds the nodes that have been restarted and are not ready yet.
	startTimes map[*localcluster.Node]time.Time
}

func (d *outageDrain) waitUntilDrained(ctx context.Context) error {
	start := time.Now()
	progressTime, previousCount := start, d.summary.QueuedCount
	for {
		partitions := d.readPartitions(ctx)
		count, isComplete := countBacklog(partitions)
		d.summary.DrainSeconds = time.Since(start).Seconds()
		d.summary.MaxDrainResidentBytes = max(d.summary.MaxDrainResidentBytes, d.harness.sampleUsage().maxNodeResidentBytes)
		d.summary.MaxStallSeconds = max(d.summary.MaxStallSeconds, time.Since(progressTime).Seconds())
		switch {
		case isComplete && count <= d.finalBacklog:
			return nil
		case isComplete && count < previousCount:
			progressTime, previousCount = time.Now(), count
		case time.Since(progressTime) > progressTimeout:
			return fmt.Errorf("the backlog of %d payouts did not shrink for %s", previousCount, progressTimeout)
		}
		if err := errors.Join(d.injectDueFault(ctx, time.Since(start), partitions, count), sleepFor(ctx, backlogPollInterval)); err != nil {
			return err
		}
	}
}

// injectDueFault kills a leader at each interval and restarts it a fifth of an
// interval later. It pauses another leader half an interval after the first kill.
func (d *outageDrain) injectDueFault(ctx context.Context, elapsed time.Duration, partitions []client.PartitionStatus, backlog uint64) error {
	switch {
	case d.killedNode != nil && elapsed >= d.killTime+d.killInterval/5:
		return d.restartNode()
	case d.pausedNode != nil && elapsed >= d.pauseTime+pauseIntervalCount*d.killInterval:
		return d.resumeNode()
	case d.strandDuration > 0 && d.summary.PauseCount > 0 && d.pausedNode == nil:
		if d.countDownNodes() == 0 {
			return d.strandLocks(ctx, &partitions[min(busyHomePartition, len(partitions)-1)])
		}
	case 2*(d.countDownNodes()+1) >= max(len(partitions[0].Replicas), 3):
	case d.summary.PauseCount == 0 && elapsed >= d.killInterval*3/2:
		if d.pausedNode = d.selectLeader(partitions); d.pausedNode != nil {
			d.harness.options.ReportProgress("Pausing " + d.pausedNode.Name)
			d.pauseTime = elapsed
			d.summary.PauseCount++
			return d.pausedNode.Pause()
		}
	case d.killedNode == nil && elapsed >= (d.killTime/d.killInterval+1)*d.killInterval:
		if d.killedNode = d.selectLeader(partitions); d.killedNode != nil {
			d.harness.options.ReportProgress(fmt.Sprintf("Killing %s; %d payouts are left", d.killedNode.Name, backlog))
			d.killedNode.Kill()
			d.killTime = elapsed
			d.summary.KillCount++
		}
	}
	return nil
}

// strandLocks pauses a majority of the replicas of partition, and counts the locks on the other nodes.
func (d *outageDrain) strandLocks(ctx context.Context, partition *client.PartitionStatus) (err error) {
	var pausedNodes []*localcluster.Node
	for _, name := range partition.Replicas[:len(partition.Replicas)/2+1] {
		node := d.harness.LocalCluster.GetNode(name)
		pausedNodes, err = append(pausedNodes, node), errors.Join(err, node.Pause())
	}
	d.harness.options.ReportProgress(fmt.Sprintf("Pausing %d replicas of one partition", len(pausedNodes)))
	err, d.strandDuration = errors.Join(err, sleepFor(ctx, d.strandDuration)), 0
	for _, status := range d.readPartitions(ctx) {
		d.summary.StrandedLockCount += status.LockCount
	}
	for _, node := range pausedNodes {
		err = errors.Join(err, node.Resume())
	}
	return err
}

func (d *outageDrain) countDownNodes() (count int) {
	for _, node := range d.harness.LocalCluster.Nodes {
		if _, isStarting := d.startTimes[node]; isStarting || node == d.killedNode || node == d.pausedNode {
			count++
		}
	}
	return count
}

// selectLeader returns a running leader of a partition with a backlog, starting at another partition each time; nil if there is none.
func (d *outageDrain) selectLeader(partitions []client.PartitionStatus) *localcluster.Node {
	for offset := range partitions {
		index := (d.summary.KillCount + offset) % len(partitions)
		backlog, _ := countBacklog(partitions[index : index+1])
		if node := d.harness.LocalCluster.GetNode(partitions[index].Leader); backlog > 0 && node != nil && node != d.pausedNode && node.IsRunning() {
			return node
		}
	}
	return nil
}

func (d *outageDrain) restartNode() (err error) {
	if d.killedNode != nil {
		d.startTimes[d.killedNode] = time.Now()
		err, d.killedNode = d.killedNode.Start(), nil
	}
	return err
}

func (d *outageDrain) resumeNode() (err error) {
	if d.pausedNode != nil {
		err, d.pausedNode = d.pausedNode.Resume(), nil
	}
	return err
}

// readPartitions returns, for each partition, the report of its most advanced replica that answers.
func (d *outageDrain) readPartitions(ctx context.Context) []client.PartitionStatus {
	latest := make([]client.PartitionStatus, d.harness.LocalCluster.PartitionCount)
	for _, node := range d.harness.LocalCluster.Nodes {
		if node == d.killedNode || node == d.pausedNode {
			continue
		}
		nodeContext, cancel := context.WithTimeout(ctx, backlogPollInterval)
		status, err := d.harness.Client.GetLocalStatus(nodeContext, node.URL)
		cancel()
		if err != nil {
			continue // A restarting node may not answer yet.
		}
		if startTime, isStarting := d.startTimes[node]; isStarting && status.Ready {
			d.summary.MaxRestartSeconds = max(d.summary.MaxRestartSeconds, time.Since(startTime).Seconds())
			delete(d.startTimes, node)
		}
		for index, partition := range status.Partitions {
			if partition.AppliedIndex > latest[index].AppliedIndex {
				latest[index] = partition
			}
		}
	}
	return latest
}

// countBacklog counts the payouts without a result. isComplete is false if a partition has no report.
func countBacklog(partitions []client.PartitionStatus) (count uint64, isComplete bool) {
	for _, partition := range partitions {
		for _, outbox := range partition.Outboxes {
			count += outbox.PendingCount + outbox.CallbackPendingCount
		}
	}
	return count, !slices.ContainsFunc(partitions, func(partition client.PartitionStatus) bool { return partition.AppliedIndex == 0 })
}

func (s *outageSummary) countCall(call *gatewaystub.Call) error {
	s.CallCounts[call.Outcome]++
	if call.Dropped {
		s.DroppedCount++
	}
	return nil
}

func (s *outageSummary) writeRows(writeRow rowWriter) {
	resident := s.QueueResidentBytes
	writeRow("Outage", "%d payouts queued; the gateway refused %d calls while down", s.QueuedCount, s.CallCounts[gatewaystub.OutcomeDown])
	writeRow("Memory", "largest node %d / %d / %d MiB after the first / middle / last trial; at most %d MiB in the drain",
		resident[0]>>20, resident[(len(resident)-1)/2]>>20, resident[len(resident)-1]>>20, s.MaxDrainResidentBytes>>20)
	writeRow("Drain", "%.1f s (kills %d, pauses %d, dropped replies %d, longest restart %.1f s): %.0f payouts/s",
		s.DrainSeconds, s.KillCount, s.PauseCount, s.DroppedCount, s.MaxRestartSeconds, float64(s.QueuedCount)/s.DrainSeconds)
	writeRow("Stalls", "the backlog did not fall for at most %.1f s; %d locks were stranded", s.MaxStallSeconds, s.StrandedLockCount)
	admittedCount := 0
	for outcome, count := range s.CallCounts {
		if outcome != gatewaystub.OutcomeDown && outcome != gatewaystub.OutcomeRateLimited {
			admittedCount += count
		}
	}
	callRate := float64(admittedCount) / s.DrainSeconds
	writeRow("Gateway", "%.0f calls/s admitted, %.1f%% of its limit of %d/s: %d applied, %d replayed or looked up; %d more were rate-limited",
		callRate, 100*callRate/float64(s.GatewayRate), s.GatewayRate, s.CallCounts[gatewaystub.OutcomeApplied],
		s.CallCounts[gatewaystub.OutcomeReplayed]+s.CallCounts[gatewaystub.OutcomeFound]+s.CallCounts[gatewaystub.OutcomeNotFound],
		s.CallCounts[gatewaystub.OutcomeRateLimited])
}
