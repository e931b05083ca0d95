package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func TestOnlyTheRequestThatTookADebtPastItsBoundIsExempt(t *testing.T) {
	metadata, resolved := &corepb.Metadata{}, Call{Version: &modules.Version{}, Handler: &schema.Handler{}}
	missingRead := &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ, MissingRead: &corepb.Read{}}
	exhausted := &corepb.Outcome{Rejection: &wire.Rejection{Code: execution.RejectionFuelExhausted}}
	// chargeRun returns the fuel limit of a restart, or of a first run if priority is empty.
	chargeRun := func(priority string, outcome *corepb.Outcome, consumedFuel uint64) uint64 {
		resolved.priority = []byte(priority)
		throttle := runThrottle{debts: &metadata.RunDebts, unixNanos: 1e18, hasOtherModules: true, hasPriorities: true}
		require.True(t, throttle.limitFuel(&resolved, priority != ""))
		throttle.chargeRun(&resolved, outcome, consumedFuel)
		return resolved.fuelLimit
	}
	const boundFuel = uint64(MaxDebtNanos / ThrottleNanosPerFuel)

	require.Zero(t, chargeRun("", missingRead, boundFuel))
	require.Zero(t, chargeRun("heavy", missingRead, boundFuel), "the restart of a first run on the home")
	// A decider runs a handler twice if a row is missing, so two short runs are charged together.
	for range 2 {
		require.EqualValues(t, ShortRunFuel, chargeRun("other", missingRead, 2*(ShortRunFuel-1)))
	}
	require.Zero(t, chargeRun("heavy", missingRead, boundFuel))

	metadata.RunDebts = nil
	require.Zero(t, chargeRun("", exhausted, boundFuel))
	require.EqualValues(t, ShortRunFuel, chargeRun("other", missingRead, 0), "the request with the debt has ended")
}
