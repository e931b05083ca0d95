package matching

// One cause on one partition, for one gateway, makes the hold of every outbox manual: lost
// history may have paid from another partition, or through another gateway, than the kept one will.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// detectLoss ends the pass, and begins a manual hold, if the listing shows a payment of history that is gone.
func (p *pass) detectLoss(done func(error)) {
	hasLoss := p.openRecordCount > 0
	for key, payment := range p.comparison.candidates {
		hasLoss = hasLoss || p.records[key] == nil && (payment.isLost() || payment.isEmittedDuringHold)
	}
	if !hasLoss {
		done(nil)
		return
	}
	p.addCauses(string(config.HoldCauseLostPayment))
	p.beginManualHolds(func(err error) { done(cmp.Or(err, errNothingToDo)) })
}

// beginManualHolds ends the pass if it has changed a hold, since that can extend the period.
func (p *pass) beginManualHolds(done func(error)) { p.spreadManualHold(false, done) }

// spreadManualHold logs the hold in each outbox that lacks part of it. Unless hasNewLostPayment, it omits those that an operator has released.
func (p *pass) spreadManualHold(hasNewLostPayment bool, done func(error)) {
	gateways, hasChanged, sinceUnixNanos := p.ClusterConfig.ListMatchedGateways(), false, p.getLossStart()
	hasOtherScope, requestTimeoutNanos := p.summarizeLostSettings()
	p.runForEach(len(p.holds)*len(gateways), func(index int, done func(error)) {
		partition, gateway := index/len(gateways), gateways[index%len(gateways)].Name
		change := &wire.ManualHoldChange{Hold: &wire.ManualHold{Causes: p.causes, SinceUnixNanos: sinceUnixNanos, Epoch: p.epochs[partition]}}
		if gateway == p.gateway.Name {
			change.Hold.HasOtherScope, change.Hold.RequestTimeoutNanos = hasOtherScope, requestTimeoutNanos
			change.HasNewLostPayment = hasNewLostPayment
		}
		if slices.ContainsFunc(p.outboxes[partition], func(outbox *wire.OutboxState) bool {
			return outbox.Gateway == gateway && isChangeRedundant(outbox, change)
		}) {
			done(nil)
			return
		}
		hasChanged = true
		step := &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: change}}
		p.commitOutboxStep(gateway, partition, step, done, func(*wire.Response) { done(nil) })
	}, func(err error) {
		if hasChanged {
			err = cmp.Or(err, errNothingToDo)
		}
		done(err)
	})
}

func isChangeRedundant(outbox *wire.OutboxState, change *wire.ManualHoldChange) bool {
	logged, added := outbox.Matching.GetManualHold(), change.Hold
	if logged == nil {
		return outbox.Hold == nil && outbox.Matching.GetIsManuallyReleased() && !change.HasNewLostPayment
	}
	return logged.SinceUnixNanos <= added.SinceUnixNanos && logged.RequestTimeoutNanos >= added.RequestTimeoutNanos &&
		(logged.HasOtherScope || !added.HasOtherScope)
}

func (p *pass) finishComparison(done func(error)) {
	p.advanceStage(wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, done)
}

func (p *pass) advanceStage(stage wire.ManualHoldStage, done func(error)) {
	p.commitOnHeldPartitions(func(partition int, hold *wire.PaymentHold) *wire.MatchingStep {
		return &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: &wire.ManualHoldChange{
			Hold:            &wire.ManualHold{Stage: stage, Epoch: p.epochs[partition], PeerFenceUnixNanos: hold.PeerFenceUnixNanos},
			StatementDigest: hold.StatementDigest,
		}}}
	}, done)
}

// requireStableStage precedes the first handler and the first release. A later loss of
// one partition's handler runs then leaves that partition in its manual hold, which repeats them.
func (p *pass) requireStableStage(done func(error)) {
	if slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil && !hold.IsStageStable }) {
		done(errors.New("the release waits for the archive"))
		return
	}
	done(nil)
}
