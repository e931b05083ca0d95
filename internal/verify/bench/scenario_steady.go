package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// SteadyMemberCount is the full size.
	SteadyMemberCount = 5_000_000
	// steadyDedupRetention is short enough that IDs are collected as fast as they are recorded.
	steadyDedupRetention = 5 * time.Minute

	// preloadStepCount divides the loading, so that its payouts do not queue up.
	preloadStepCount = 20
	// maxSteadyTrialCount bounds the long trials of a search, each searchTolerance below the last.
	maxSteadyTrialCount = 8
)

// Steady loads a large state, and then finds the highest rate that meets P99Limit in every minute of Duration.
type Steady struct {
	// Rate, if not 0, replaces the search.
	Rate      int
	StartRate int
	P99Limit  time.Duration
	// PreloadCount operations precede the first trial.
	PreloadCount int
	Duration     time.Duration
}

// Configure selects the scenario in options, for a cluster or a peer.
func (s Steady) Configure(options *Options) error {
	options.Scenario = s.runTrials
	options.LocalCluster.DedupRetention = cmp.Or(options.LocalCluster.DedupRetention, steadyDedupRetention)
	return errors.Join(requirePositive("preload count", s.PreloadCount), requirePositive("steady duration", s.Duration))
}

func (s Steady) runTrials(ctx context.Context, h *Harness) (*Trial, error) {
	if err := s.preloadOperations(ctx, h); err != nil {
		return nil, err
	}
	if s.Rate != 0 {
		return h.RunTrial(ctx, TrialOptions{Rate: s.Rate, Duration: s.Duration})
	}
	best, err := NewSearchScenario(s.StartRate, s.P99Limit)(ctx, h)
	if best == nil || err != nil {
		return nil, err
	}
	rate := best.OfferedRate
	for range maxSteadyTrialCount {
		h.options.ReportProgress(fmt.Sprintf("Offering %d/s for %s", rate, s.Duration))
		options := TrialOptions{Rate: rate, Duration: s.Duration, AbortOnOverload: true, AbortAboveP99: s.P99Limit}
		if trial, err := h.RunTrial(ctx, options); err != nil || h.meetsLimits(trial, s.P99Limit) {
			return trial, err
		}
		rate -= int(float64(rate) * searchTolerance)
	}
	return nil, nil
}

func (s Steady) preloadOperations(ctx context.Context, h *Harness) error {
	for step := range preloadStepCount {
		stepSize := s.PreloadCount*(step+1)/preloadStepCount - h.preloadedCount
		sample, err := h.runClosedLoop(ctx, func(sentCount int) bool { return sentCount < stepSize })
		if err = cmp.Or(err, h.waitForPayouts(ctx)); err != nil {
			return err
		}
		h.preloadedCount += sample.OperationCount
		h.options.ReportProgress(fmt.Sprintf("Loaded %d of %d operations: %.0f/s, %.0f µs CPU each",
			h.preloadedCount, s.PreloadCount, sample.OperationsPerSecond, sample.CPUPerOperation))
	}
	return nil
}
