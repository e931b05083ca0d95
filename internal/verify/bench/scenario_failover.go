package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// Failover fails, under load, the node that leads the hot provider's partition.
// Each fault has a trial of three periods: normal, the fault, and the node's return.
type Failover struct {
	Rate int
	// Faults are "kill", "pause", "cut", "restart" or "slow". With "cut", all traffic between nodes passes through proxies in this process.
	Faults        []string
	FaultDuration time.Duration
}

// hotPartition holds the provider with the most claims.
const hotPartition = 0

// A slow node runs for slowRunDuration after each slowPauseDuration, which is too short to cause an election.
const (
	slowPauseDuration = 80 * time.Millisecond
	slowRunDuration   = 20 * time.Millisecond
)

type failoverSummary struct {
	OfferedRate int              `json:"offered_per_second"`
	Faults      []failoverResult `json:"faults"`
}

type failoverResult struct {
	Fault string `json:"fault"`
	Node  string `json:"node"`
	// Partitions are those that the node led.
	Partitions []int          `json:"affected_partitions"`
	Normal     failoverPeriod `json:"normal"`
	Failed     failoverPeriod `json:"failed"`
	Returned   failoverPeriod `json:"returned"`
	// FailedAttemptCounts counts the attempts that the client repeated, by code.
	FailedAttemptCounts map[client.Code]int `json:"failed_attempts"`
}

type failoverPeriod struct {
	LongestGap float64 `json:"affected_longest_gap_ms"`
	Unaffected Latency `json:"unaffected"`
}

// Configure selects the scenario in options.
func (s Failover) Configure(options *Options) error {
	options.Scenario = s.runTrials
	options.LocalCluster.PartitionCount = cmp.Or(options.LocalCluster.PartitionCount, fullPartitionCount)
	if slices.Contains(s.Faults, "cut") {
		options.network = &localcluster.Network{}
		addNodeConfiguration(options, options.network.ConfigureNode)
	}
	return errors.Join(requireLocalCluster(options), requirePositive("fault count", len(s.Faults)), requirePositive("fault duration", s.FaultDuration))
}

func (s Failover) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	summary := &failoverSummary{OfferedRate: s.Rate}
	for _, fault := range s.Faults {
		result := failoverResult{Fault: fault}
		if trial, err = s.runFault(ctx, h, &result); err != nil {
			return nil, fmt.Errorf("fault %s: %w", fault, err)
		}
		summary.Faults = append(summary.Faults, result)
	}
	h.summary = summary
	return trial, nil
}

func (s Failover) runFault(ctx context.Context, h *Harness, result *failoverResult) (*Trial, error) {
	if err := h.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	events, duration := newTimeline(h.LocalCluster.PartitionCount), h.options.Duration
	var window, failed interval
	injectFault := func(ctx context.Context, windowStart time.Time) error {
		window.start = windowStart.Sub(events.origin)
		window.end = window.start + 2*duration + s.FaultDuration
		if err := sleepFor(ctx, duration); err != nil {
			return err
		}
		node, err := h.findHotLeader(ctx, result)
		if err != nil {
			return err
		}
		failed.start = events.getOffset()
		endFault, err := h.startFault(node, result.Fault)
		if err != nil {
			return err
		}
		err = sleepFor(ctx, s.FaultDuration)
		failed.end = events.getOffset()
		return errors.Join(err, endFault())
	}
	trial, err := h.RunTrial(ctx, TrialOptions{
		Rate: s.Rate, Duration: 2*duration + s.FaultDuration, Observe: events.recordCompletion, RunConcurrently: injectFault,
	})
	if err != nil {
		return nil, err
	}
	result.FailedAttemptCounts = trial.FailedAttemptCounts
	summarizePeriod := func(period interval) failoverPeriod {
		return failoverPeriod{convertToMilliseconds(events.findLongestGap(period, result.Partitions)), events.summarizeUnaffected(period, result.Partitions)}
	}
	// The normal period ends early, so that it has no command or gap that the fault prolongs.
	result.Normal = summarizePeriod(interval{window.start, failed.start - duration/10})
	result.Failed, result.Returned = summarizePeriod(failed), summarizePeriod(interval{failed.end, window.end})
	return trial, h.waitUntilCurrent(ctx)
}

// findHotLeader returns the leader of hotPartition, and writes what it leads to result.
func (h *Harness) findHotLeader(ctx context.Context, result *failoverResult) (*localcluster.Node, error) {
	node, err := h.LocalCluster.GetLeader(ctx, hotPartition)
	if err != nil {
		return nil, err
	}
	partitions, err := h.readReplicaStatus(ctx, node)
	result.Node = node.Name
	for _, partition := range partitions {
		if partition.Leader == node.Name {
			result.Partitions = append(result.Partitions, partition.ID)
		}
	}
	return node, err
}

func (h *Harness) startFault(node *localcluster.Node, fault string) (endFault func() error, err error) {
	switch fault {
	case "kill":
		node.Kill()
		return node.Start, nil
	case "restart":
		var stopped sync.WaitGroup
		stopped.Go(node.Stop)
		return func() error {
			stopped.Wait()
			return node.Start()
		}, nil
	case "slow":
		return slowDownNode(node), nil
	case "pause":
		return node.Resume, node.Pause()
	case "cut":
		setLinks := func(state localcluster.LinkState) error {
			network, failedNodes := h.options.network, []*localcluster.Node{node}
			network.SetLinks(failedNodes, h.LocalCluster.Nodes, state)
			network.SetLinks(h.LocalCluster.Nodes, failedNodes, state)
			return network.GetError()
		}
		return func() error { return setLinks(localcluster.LinkOpen) }, setLinks(localcluster.LinkStalled)
	}
	return nil, fmt.Errorf("fault is %q, expected kill, pause, cut, restart or slow", fault)
}

func slowDownNode(node *localcluster.Node) (endFault func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		var err error
		for ; err == nil && ctx.Err() == nil; time.Sleep(slowRunDuration) {
			err = node.Pause()
			time.Sleep(slowPauseDuration)
			err = errors.Join(err, node.Resume())
		}
		ended <- err
	}()
	return func() error {
		cancel()
		return <-ended
	}
}

func (s *failoverSummary) writeRows(writeRow rowWriter) {
	writeRow("Failover", "%d/s offered; each triple is normal / during the fault / after the node's return", s.OfferedRate)
	for _, result := range s.Faults {
		normal, failed, returned := result.Normal, result.Failed, result.Returned
		writeRow(result.Fault, "%s led %d partitions: their longest gap %.0f / %.0f / %.0f ms; failed attempts %s",
			result.Node, len(result.Partitions), normal.LongestGap, failed.LongestGap, returned.LongestGap, formatCodeCounts(result.FailedAttemptCounts))
		writeRow("", "p99 of commands that touch none of them %.1f / %.1f / %.1f ms (%.2fx during the fault)",
			normal.Unaffected.P99, failed.Unaffected.P99, returned.Unaffected.P99, computeRatio(failed.Unaffected.P99, normal.Unaffected.P99))
	}
}
