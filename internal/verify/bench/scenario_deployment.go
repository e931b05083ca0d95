package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// deploymentTail extends a deployment's period, to cover the new version's first commands and the last followers.
const deploymentTail = time.Second

// Deployment deploys, under load, versions of the claims module that no node has compiled, and rolls each back.
type Deployment struct {
	Rate            int
	DeploymentCount int
}

type deploymentSummary struct {
	OfferedRate int `json:"offered_per_second"`
	// ErrorCount counts the commands without a receipt, and FailedAttemptCount the attempts that were repeated.
	ErrorCount         int                `json:"errors"`
	FailedAttemptCount int                `json:"failed_attempts"`
	Periods            []deploymentPeriod `json:"periods"`
}

type deploymentPeriod struct {
	// Name is "normal", "deploy" or "rollback".
	Name string `json:"name"`
	// OperationSeconds is the time until every partition had activated the version.
	OperationSeconds float64 `json:"operation_seconds"`
	LongestGap       float64 `json:"longest_gap_ms"`
	Commands         Latency `json:"commands"`
}

// Configure selects the scenario in options.
func (s Deployment) Configure(options *Options) error {
	options.Scenario = s.runTrials
	return errors.Join(requireLocalCluster(options), requirePositive("deployment count", s.DeploymentCount))
}

func (s Deployment) runTrials(ctx context.Context, h *Harness) (trial *Trial, err error) {
	original, err := modulebuild.BuildClaims(ctx)
	if err != nil {
		return nil, err
	}
	rollBack := func(ctx context.Context) error {
		return h.Client.RollBack(ctx, workload.ModuleName, client.Hash(execution.ComputeCodeHash(original)))
	}
	summary := &deploymentSummary{OfferedRate: s.Rate}
	for revision := 1; revision <= s.DeploymentCount; revision++ {
		artifact, err := modulebuild.BuildExample(ctx, modulebuild.ClaimsDirectory, revision)
		if err != nil {
			return nil, err
		}
		compressed := execution.CompressArtifact(artifact)
		deploy := func(ctx context.Context) error {
			_, err := h.Client.Deploy(ctx, compressed)
			return err
		}
		if _, err = s.runOperation(ctx, h, summary, "deploy", deploy); err == nil {
			trial, err = s.runOperation(ctx, h, summary, "rollback", rollBack)
		}
		if err != nil {
			return nil, err
		}
	}
	h.summary = summary
	return trial, nil
}

// runOperation runs a trial of three durations, and begins operation after the first.
func (s Deployment) runOperation(ctx context.Context, h *Harness, summary *deploymentSummary, name string, operation func(context.Context) error) (*Trial, error) {
	events, duration := newTimeline(h.LocalCluster.PartitionCount), h.options.Duration
	var normal, active interval
	trial, err := h.RunTrial(ctx, TrialOptions{
		Rate: s.Rate, Duration: 3*duration + deploymentTail, Observe: events.recordCompletion,
		RunConcurrently: func(ctx context.Context, windowStart time.Time) error {
			if err := sleepFor(ctx, duration); err != nil {
				return err
			}
			// The normal period ends early, so that it has no command that the operation prolongs.
			active.start = events.getOffset()
			normal = interval{windowStart.Sub(events.origin), active.start - duration/10}
			err := operation(ctx)
			active.end = events.getOffset()
			return err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if active.end > normal.start+3*duration {
		return nil, fmt.Errorf("%s took %s and outlasted the load, expected at most twice the duration of %s", name, active.end-active.start, duration)
	}
	partitions := make([]int, h.LocalCluster.PartitionCount)
	for index := range partitions {
		partitions[index] = index
	}
	addPeriod := func(name string, period interval, operationTime time.Duration) {
		summary.Periods = append(summary.Periods, deploymentPeriod{
			name, operationTime.Seconds(), convertToMilliseconds(events.findLongestGap(period, partitions)), events.summarizeUnaffected(period, nil),
		})
	}
	addPeriod("normal", normal, 0)
	addPeriod(name, interval{active.start, active.end + deploymentTail}, active.end-active.start)
	summary.ErrorCount += trial.ErrorCount
	for _, count := range trial.FailedAttemptCounts {
		summary.FailedAttemptCount += count
	}
	return trial, nil
}

func (s *deploymentSummary) writeRows(writeRow rowWriter) {
	writeRow("Deployment", "%d/s offered: %d failed commands, %d repeated attempts", s.OfferedRate, s.ErrorCount, s.FailedAttemptCount)
	for _, period := range s.Periods {
		operationTime := ""
		if period.OperationSeconds > 0 {
			operationTime = fmt.Sprintf("; active everywhere after %.2f s", period.OperationSeconds)
		}
		writeRow(period.Name, "p50 %.1f ms, p99 %.1f ms, longest gap %.0f ms%s", period.Commands.P50, period.Commands.P99, period.LongestGap, operationTime)
	}
}
