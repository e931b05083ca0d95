package bench

import "context"

// NewFixedRateScenario runs one trial that offers rate operations a second.
func NewFixedRateScenario(rate int) Scenario {
	return func(ctx context.Context, harness *Harness) (*Trial, error) {
		return harness.RunTrial(ctx, TrialOptions{Rate: rate, DefersRefused: true})
	}
}
