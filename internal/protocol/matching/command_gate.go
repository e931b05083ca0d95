package matching

// After discarded history, the partitions take no command until this file's step (see package paymenthold).

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

var stepAdmitCommands = probe.NewStep("matching.admit_commands")

// closesGate is true for a deployment that may bar the active version, and for unreadable history, which may have one.
func closesGate(decision *ledger.LostDecision) bool {
	return mayBarVersion(decision) || decision.Action == actionUnreadable
}

// openCommandGate follows recordDecisions, of this pass or of the one that ended the comparison. It ends the pass while the gate must stay closed.
func (p *pass) openCommandGate(done func(error)) {
	if !slices.ContainsFunc(p.holds, (*wire.PaymentHold).GetRefusesCommands) {
		done(nil)
		return
	}
	runSteps(done, p.requireClosedDeployments, p.confirmEpochs, p.admitCommands)
}

func (p *pass) requireClosedDeployments(done func(error)) {
	p.settleDecisions(closesGate, func(err error) {
		if err != nil {
			err = fmt.Errorf("commands wait too: %w", err)
		}
		done(err)
	})
}

func (p *pass) admitCommands(done func(error)) {
	p.runForEach(len(p.holds), func(partition int, done func(error)) {
		if !p.holds[partition].GetRefusesCommands() {
			done(nil)
			return
		}
		stepAdmitCommands.Record()
		step := &wire.MatchingStep{Step: &wire.MatchingStep_AdmitCommands{AdmitCommands: p.epochs[partition]}}
		p.commitStep(partition, step, done, func(*wire.Response) { done(nil) })
	}, done)
}
