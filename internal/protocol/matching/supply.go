package matching

// A statement may list payments that the gateway's own listing lacks, and only one node has it, in memory. The held
// partitions therefore record its digest, and from then on accept a decline or a release only from a pass over it.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// SupplyStatement makes this node match gateway against statement, which it keeps in memory until the release.
// It calls done with nil once no hold can end without that matching.
func (m *Matcher) SupplyStatement(gateway string, statement *Statement, done func(error)) {
	index := slices.IndexFunc(m.gateways, func(g *gatewayMatcher) bool { return g.gateway.Name == gateway })
	if index < 0 {
		done(fmt.Errorf("this node's config has no gateway %.64q", gateway))
		return
	}
	statement.digest = computeDigest(statement.Payments)
	p := &pass{gatewayMatcher: m.gateways[index]}
	finish := func(err error) {
		p.supplied, p.nextPassTime = statement, 0 // After an error too, since some partitions may require it.
		done(err)
	}
	m.config.Loop.Post(func() {
		runSteps(finish, p.readStatuses, func(done func(error)) { p.requireStatement(statement.digest, done) })
	})
}

// computeDigest omits the period, so that a second statement of the same payments interrupts no pass.
func computeDigest(payments []Payment) []byte {
	hash := sha256.New()
	for _, payment := range payments {
		_, _ = fmt.Fprintf(hash, "%q%d:%s", payment.Key, len(payment.Body), payment.Body)
	}
	return hash.Sum(nil)
}

// getDigest returns nil if s is nil.
func (s *Statement) getDigest() []byte {
	if s == nil {
		return nil
	}
	return s.digest
}

func (p *pass) requireStatement(digest []byte, done func(error)) {
	if !slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil }) {
		done(errors.New("the hold has ended before the statement arrived"))
		return
	}
	p.runForEach(len(p.holds), func(partition int, done func(error)) {
		if hold := p.holds[partition]; !hold.GetCanRequireStatement() {
			done(nil)
			return
		}
		step := &wire.MatchingStep{Step: &wire.MatchingStep_RequireStatement{RequireStatement: digest}}
		p.commitStep(partition, step, done, func(*wire.Response) { done(nil) })
	}, done)
}

// needsOtherStatement reports whether a hold requires a statement that this node lacks.
func (p *pass) needsOtherStatement() bool {
	return slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool {
		return len(hold.GetStatementDigest()) > 0 && !bytes.Equal(hold.StatementDigest, p.statementDigest)
	})
}
