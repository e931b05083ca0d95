package matching

// This file takes an operator's statement, attestation and release.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// RefusalError is the error of an operator's request that does not fit the hold, and has changed nothing.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }

// operatorInput is what an operator has given this node in place of the gateway's listing.
type operatorInput struct {
	supplied *Statement
	// attestedEpochs are those for which an operator has attested that the archive is the original.
	attestedEpochs []uint64
}

// runOperatorRequest calls serve on the loop with the present holds of gateway, if there are any.
func (m *Matcher) runOperatorRequest(gateway string, done func(error), serve func(p *pass)) {
	index := slices.IndexFunc(m.gateways, func(g *gatewayMatcher) bool { return g.gateway.Name == gateway })
	if index < 0 {
		done(RefusalError(fmt.Sprintf("this node's config has no gateway %.64q", gateway)))
		return
	}
	p := &pass{gatewayMatcher: m.gateways[index]}
	m.config.Loop.Post(func() {
		p.readStatuses(func(err error) {
			switch {
			case err != nil:
				done(err)
			case p.findLowestHeldPartition() < 0:
				done(errNotHeld)
			default:
				serve(p)
			}
		})
	})
}

const errNotHeld = RefusalError("no partition holds the payments of this gateway")

// SupplyStatement makes this node match gateway against statement, which it keeps in memory until then.
// It calls done with nil once no hold can end without that matching.
func (m *Matcher) SupplyStatement(gateway string, statement *Statement, done func(error)) {
	statement.digest = computeDigest(statement.Payments)
	m.runOperatorRequest(gateway, done, func(p *pass) {
		if err := p.checkStatement(statement, getRequiredPeriod(p.holds)); err != nil {
			done(RefusalError("statement: " + err.Error()))
			return
		}
		// One partition decides, so that a refused statement changes no other.
		reservation := &wire.MatchingStep{Step: &wire.MatchingStep_ReserveStatement{ReserveStatement: statement.digest}}
		p.commitStep(p.findLowestHeldPartition(), reservation, done, func(*wire.Response) {
			p.commitOnHeldPartitions(func(int, *wire.PaymentHold) *wire.MatchingStep {
				return &wire.MatchingStep{Step: &wire.MatchingStep_RequireStatement{RequireStatement: statement.digest}}
			}, func(err error) {
				p.nextInput, p.nextPassTime = &operatorInput{supplied: statement}, 0 // After an error too, since some partitions require it.
				done(err)
			})
		})
	})
}

// AttestArchive makes this node end the present hold of gateway without a listing, unless it is or becomes manual.
func (m *Matcher) AttestArchive(gateway string, done func(error)) {
	m.runOperatorRequest(gateway, ignoreEndedHold(done), func(p *pass) {
		switch {
		case len(p.causes) > 0:
			done(RefusalError(fmt.Sprintf("history is known to be lost (%s), so the hold needs the gateway's listing or a statement", p.causes[0])))
		case p.gateway.ListURL != "" && !p.hasOtherScope:
			done(RefusalError("the gateway has a list_url, so the nodes compare its listing themselves"))
		case p.needsOtherStatement(nil):
			done(RefusalError("a statement was supplied, so the hold ends only with it or a later one"))
		default:
			p.nextInput, p.nextPassTime = &operatorInput{attestedEpochs: p.epochs}, 0
			done(nil)
		}
	})
}

// ReleaseManualHold calls done with nil once every held partition has logged the request. The lost-payment handlers and the release follow.
func (m *Matcher) ReleaseManualHold(gateway string, done func(error)) {
	m.runOperatorRequest(gateway, ignoreEndedHold(done), func(p *pass) {
		switch {
		case len(p.causes) == 0:
			done(RefusalError("the hold is not manual; it ends with the gateway's listing, a statement, or original_archive"))
		case p.getStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING && slices.ContainsFunc(p.holds, (*wire.PaymentHold).GetRefusesCommands):
			done(RefusalError("the history has not been compared yet, which waits while a lost deployment is open; see 'quorate effects lost'"))
		case p.getStage() == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
			done(RefusalError("the gateway's listing or statement has not been compared with the history yet"))
		default:
			p.advanceStage(wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING, done)
		}
	})
}

// ignoreEndedHold lets the retry of a release succeed.
func ignoreEndedHold(done func(error)) func(error) {
	return func(err error) {
		if errors.Is(err, errNotHeld) {
			err = nil
		}
		done(err)
	}
}

// computeDigest omits the period, so that a second statement of the same payments interrupts no pass.
func computeDigest(payments []Payment) []byte {
	hash := sha256.New()
	for _, payment := range payments {
		_, _ = fmt.Fprintf(hash, "%q%d:%s", payment.Key, len(payment.Body), payment.Body)
	}
	return hash.Sum(nil)
}

// needsOtherStatement reports whether a hold requires a statement other than statement, which may be nil.
func (p *pass) needsOtherStatement(statement *Statement) bool {
	return slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool {
		return len(hold.GetStatementDigest()) > 0 && (statement == nil || !bytes.Equal(hold.StatementDigest, statement.digest))
	})
}

// requireOwnStatement lets the later steps of the pass name the digests of the holds as the one that it has matched.
func (p *pass) requireOwnStatement(done func(error)) {
	if p.needsOtherStatement(p.supplied) {
		done(errors.New("the node that received the last statement must match it; if it has restarted, repeat 'quorate effects match'"))
		return
	}
	done(nil)
}
