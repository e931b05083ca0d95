package bench

import (
	"context"
	"time"
)

const (
	// minSearchRate is the rate below which a search gives up.
	minSearchRate = 50
	// searchStep is the relative rise from one trial to the next. A larger one would overload the
	// system, and leave its compactions, or a peer's vacuum, to the trials after it.
	searchStep = 0.1
	// searchTolerance is the relative distance between a passing and a failing rate at which a search ends.
	searchTolerance = 0.05
	// maxPayoutDelay is the payout backlog, in time at the offered rate, up to which delivery counts as keeping up.
	// About half of it is the wait for the archive.
	maxPayoutDelay = 5 * time.Second
)

// NewSearchScenario finds the highest rate at which the p99 of commands is at most
// p99Limit in every minute and, unless payouts are paused, their delivery keeps up.
func NewSearchScenario(startRate int, p99Limit time.Duration) Scenario {
	return func(ctx context.Context, harness *Harness) (best *Trial, err error) {
		err = searchRate(startRate, func(rate int) (bool, error) {
			trial, err := harness.RunTrial(ctx, TrialOptions{Rate: rate, AbortOnOverload: true})
			passed := err == nil && harness.meetsLimits(trial, p99Limit)
			if passed {
				best = trial
			}
			return passed, err
		})
		return best, err
	}
}

func (h *Harness) meetsLimits(trial *Trial, p99Limit time.Duration) bool {
	maxBacklog := float64(trial.OfferedRate) * maxPayoutDelay.Seconds()
	isDeliveryCurrent := h.options.PayoutsPaused || float64(trial.PayoutBacklog) <= maxBacklog
	return !trial.Aborted && trial.WorstMinute.P99 <= convertToMilliseconds(p99Limit) && isDeliveryCurrent
}

// searchRate halves the rate until a trial passes, raises it by searchStep until one
// fails, and then bisects. Each rate that passes is above the earlier ones that passed.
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
		if rate = (passingRate + failingRate) / 2; passingRate != 0 {
			if nextRate := passingRate + int(float64(passingRate)*searchStep); failingRate == 0 || nextRate < rate {
				rate = nextRate
			}
		}
		isResolved := failingRate != 0 && float64(failingRate-1) <= float64(passingRate)*(1+searchTolerance)
		if isResolved || rate < minSearchRate || rate > MaxRate {
			return nil
		}
	}
}
