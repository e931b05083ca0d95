package schema

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/limits"
)

// validateSettlements belongs to a deployment and not to Compile, because earlier releases accept any values.
func validateSettlements(manifest *wire.Manifest) error {
	for _, effect := range manifest.Effects {
		shorter, longer := min(effect.LookupAfterNanos, effect.ReturnPeriodNanos), max(effect.LookupAfterNanos, effect.ReturnPeriodNanos)
		switch {
		case shorter == 0 && longer == 0:
		case shorter < limits.MinSettlementNanos || longer > limits.MaxSettlementNanos:
			return fmt.Errorf("effect %s: lookup_after_nanos and return_period_nanos must each be between 1 second and 10 years", effect.Name)
		case effect.Callback == "" || effect.AppliedUpdate != nil:
			return fmt.Errorf("effect %s has a settlement, expected a callback without a declared update", effect.Name)
		}
	}
	return nil
}
