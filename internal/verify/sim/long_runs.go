package sim

import "github.com/nivara-health/quorate/internal/contract/execution"

const (
	// longRunFuel throttles a module for about a second.
	longRunFuel = 1_000_000_000
	// clientIDVersion is the UUID version of the commands that clients submit.
	clientIDVersion = 7
)

// longRunProgram reports longRunFuel for one in four runs of a client's command, without the time that it would take.
type longRunProgram struct{ execution.Program }

// Invoke implements execution.Program.
func (p longRunProgram) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	outcome, err := p.Program.Invoke(invocation, host)
	if invocation.CommandID[6]>>4 == clientIDVersion && invocation.Seed[0]%4 == 0 {
		if outcome.ConsumedFuel = longRunFuel; invocation.FuelLimit > 0 {
			outcome.ConsumedFuel = invocation.FuelLimit
		}
	}
	return outcome, err
}
