package sim

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

// faultyReceiverShare of the receiver's new versions fail every send.
const faultyReceiverShare = 0.3

// faultyReceiver ends each run of one handler, after its writes, with a rejection of the runtime.
type faultyReceiver struct {
	execution.Program
	handlerIndex int
}

// Invoke implements execution.Program. The seed makes one run in 16 exhaust its fuel, and the others panic.
func (r faultyReceiver) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	outcome, err := r.Program.Invoke(invocation, host)
	if err != nil || invocation.HandlerIndex != r.handlerIndex {
		return outcome, err
	}
	outcome.Result, outcome.Rejection = nil, &wire.Rejection{Code: execution.RejectionPanic}
	if invocation.Seed[0]%16 == 0 {
		outcome.Rejection.Code, outcome.ConsumedFuel = execution.RejectionFuelExhausted, sandbox.DefaultFuelLimit
	}
	return outcome, nil
}

// drawExampleVersion returns the example with name or, sometimes, a faulty version of the receiver.
func (s *simulation) drawExampleVersion(name string) *compiledModule {
	correct := s.module.examples[name]
	if name != transferload.StatementsModule || !s.permitsFaultyReceiver() || !s.drawChance(faultyReceiverShare) {
		return correct
	}
	return createFaultyReceiver(correct)
}

// permitsFaultyReceiver is false for a cluster that began with protocol 1, which commits a send's failure.
func (s *simulation) permitsFaultyReceiver() bool {
	return version.SendSubqueues.AppliesAt(s.cluster.ProtocolVersion)
}

func createFaultyReceiver(correct *compiledModule) *compiledModule {
	faulty := *correct
	faulty.program = faultyReceiver{correct.program, correct.schema.GetHandler("record_entry").Index}
	return &faulty
}
