package bench

import (
	"context"
	"time"
)

const (
	// minSearchRate is the rate below which a search gives up.
	minSearchRate = 50
	// searchTolerance is the relative distance between a passing and a failing rate at which a search ends.
	searchTolerance = 0.05
	// maxPayoutDelay is the payout backlog, in time at the offered rate, up to which delivery counts as keeping up.
	maxPayoutDelay = time.Second
)

// NewSearchScenario finds the highest rate at which the p99 of commands is at
// most p99Limit and, unless payouts are paused, their delivery keeps up.
func NewSearchScenario(startRate int, p99Limit time.Duration) Scenario {
	return func(ctx context.Context, harness *Harness) (best *Trial, err error) {
		err = searchRate(startRate, func(rate int) (bool, error) {
			trial, err := harness.RunTrial(ctx, TrialOptions{Rate: rate, AbortOnOverload: true})
			if err != nil {
				return false, err
			}
			isDeliveryCurrent := harness.options.PayoutsPaused || float64(trial.PayoutBacklog) <= float64(rate)*maxPayoutDelay.Seconds()
			passed := !trial.Aborted && trial.Commands.P99 <= convertToMilliseconds(p99Limit) && isDeliveryCurrent
			if passed {
				best = trial
			}
			return passed, nil
		})
		return best, err
	}
}

// searchRate doubles the rate until a trial fails, then bisects. Each rate that passes is above the earlier ones that passed.
func searchRate(rate int, runTrial func(rate int) (passed bool, err error)) error {
	for passingRate, failingRate := 0, 0; ; {
		passed, err := runTrial(rate)
		if err != nil {
			return err
		}
		if passed {
			passingRate = rate
		} else {
			failingRate = rate
		}
		if failingRate == 0 {
			rate *= 2
		} else {
			rate = (passingRate + failingRate) / 2
		}
		isResolved := failingRate != 0 && float64(failingRate) <= float64(passingRate)*(1+searchTolerance)
		if isResolved || rate < minSearchRate || rate > MaxRate {
			return nil
		}
	}
}
