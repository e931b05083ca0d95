package matching

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// comparison is what a listing says about one set of epochs.
type comparison struct {
	// epochs has one element for each partition. A new epoch may have lost a key that was seen.
	epochs   []uint64
	period   period
	supplied *Statement
	scope    uint64
	// candidates is nil while the reader runs. It then has those of the whole listing, or of one part if they are many.
	// The reader stays only while a part remains, or until slices have confirmed an inexact count.
	reader     *listingReader
	candidates map[string]*candidate
	// hasUnmarkedPart is true if an earlier part lacks the marks that a manual hold needs.
	hasUnmarkedPart bool
	marking         markingProgress
}

// isPartial requires candidates.
func (c *comparison) isPartial() bool { return c.reader != nil && !c.reader.hasLastPage() }

// candidate is a payment that no finished intent accounts for.
type candidate struct {
	body []byte
	// isEmitted is true if a partition has emitted the key.
	isEmitted bool
	// An intent has been seen with the key, and with the same or another body.
	hasSameBody, hasOtherBody bool
	// otherGateway is set instead if the kept history has that intent, with the same body, at another gateway.
	otherGateway string
	// intentPartition has that intent.
	intentPartition int
	// isEmittedDuringHold is true if that intent follows its partition's cold start, so that only lost history can have sent the key.
	isEmittedDuringHold bool
	// isPending is true if the executor, and not an operator, acts on that intent next.
	isPending bool
	// isRepeated is true if the gateway has paid the key more than once, and isDeclined if an operator has resolved it as declined.
	isRepeated, isDeclined bool
	// mayHaveExpired is true if no partition has the key, and the listing begins before the last one that has expired.
	mayHaveExpired bool
}

func (c *candidate) hasIntent() bool { return c.hasSameBody || c.hasOtherBody || c.otherGateway != "" }

func (c *candidate) isLost() bool {
	return !c.hasSameBody && c.otherGateway == "" || c.isRepeated || c.isDeclined
}

func (c *candidate) getKind() wire.LostPaymentKind {
	switch {
	case c.isRepeated:
		return wire.LostPaymentKind_LOST_PAYMENT_KIND_REPEATED
	case c.isDeclined:
		return wire.LostPaymentKind_LOST_PAYMENT_KIND_DECLINED
	case c.mayHaveExpired:
		return wire.LostPaymentKind_LOST_PAYMENT_KIND_POSSIBLY_EXPIRED
	}
	return wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING
}

func (p *pass) selectComparison(done func(error)) {
	required, previous := getRequiredPeriod(p.holds), p.comparison
	var err error
	switch p.comparison = nil; {
	case previous != nil && previous.supplied.isEquivalent(p.supplied) && slices.Equal(previous.epochs, p.epochs) && previous.period.covers(required) &&
		(len(p.causes) == 0 || !previous.hasUnmarkedPart) &&
		(p.supplied != nil || !p.hasOtherScope && !p.hasUnknownEnd() && previous.scope == p.scope):
		p.comparison = previous
	case p.supplied != nil:
		if err = p.checkStatement(p.supplied, required); err != nil {
			p.supplied, err = nil, fmt.Errorf("discarded the supplied statement: %w", err)
		} else {
			p.comparison = &comparison{epochs: p.epochs, period: required, supplied: p.supplied}
		}
	case p.gateway.ListURL == "":
		err = errors.New("the gateway has no list_url; supply its statement with 'quorate effects match'")
	case p.hasOtherScope:
		err = errors.New("the gateway's URL or credential has changed, so its listing may omit payments; " +
			"supply a statement that covers the earlier ones with 'quorate effects match'")
	case p.hasUnknownEnd():
		err = errors.New("the archive cannot show when the lost history ends; supply a statement " +
			"that ends at the gateway's present time with 'quorate effects match'")
	default:
		// The hold may be younger than its epoch, so calls may have begun until this node first saw it. A stored listing replaces this period.
		remainingTime := max(p.held.startTime+GetSettlingTime(p.gateway)-p.Loop.GetElapsed(), 0)
		required.untilUnixNanos = max(required.untilUnixNanos, p.Loop.GetUnixNanos()+int64(remainingTime))
		p.comparison = &comparison{epochs: p.epochs, period: required, scope: p.scope}
	}
	done(err)
}

func (p *pass) checkStatement(statement *Statement, required period) error {
	return cmp.Or(statement.checkPeriod(required, p.Loop.GetUnixNanos()), p.checkListingStart(statement.getSinceUnixNanos(), required))
}

// hasUnknownEnd reports whether the holds' period may end before the last lost payment.
func (p *pass) hasUnknownEnd() bool {
	return slices.Contains(p.causes, string(config.HoldCauseUnreadableHistory))
}

func (p *pass) compareListing(done func(error)) {
	c := p.comparison
	if c.candidates != nil {
		p.scanIntents(c.candidates, done)
		return
	}
	if c.reader == nil {
		c.reader = p.createListingReader()
	}
	p.runReader(c.reader.advance, func(err error) {
		if err != nil {
			done(err)
			return
		}
		if c.candidates = c.reader.takeCandidates(); !c.isPartial() && c.reader.position.ReadCount >= c.reader.position.FirstTotalCount {
			c.reader = nil
		}
		done(nil)
	})
}

// runReader runs a step of the comparison's reader, which ends the pass after maxReadingDuration.
func (p *pass) runReader(read step, done func(error)) {
	startTime := p.Loop.GetElapsed()
	p.comparison.reader.pass, p.readingDeadline = p, startTime+maxReadingDuration
	read(func(err error) {
		if p.readingDeadline, p.readingDuration = 0, p.readingDuration+p.Loop.GetElapsed()-startTime; err != nil {
			err = fmt.Errorf("compare the gateway's listing: %w", err)
		}
		done(err)
	})
}

// requireLastPart follows the recording and marking of the candidates. Unless they were the last, the next pass reads on.
func (p *pass) requireLastPart(done func(error)) {
	if p.comparison.isPartial() {
		p.comparison.candidates = nil
		done(errNothingToDo)
		return
	}
	done(nil)
}

// scanIntents compares the bodies of payments with those of their intents.
func (p *pass) scanIntents(payments map[string]*candidate, done func(error)) {
	p.runScan(p.createBodyScan(payments, false, func(*candidate) bool { return true }), done)
}

// createBodyScan returns a scan that ends once it has found the intent of each of payments that isExpected accepts.
func (p *pass) createBodyScan(payments map[string]*candidate, omitsPending bool, isExpected func(*candidate) bool) *clusterScan {
	expected := map[*candidate]struct{}{}
	for _, payment := range payments {
		if isExpected(payment) {
			expected[payment] = struct{}{}
		}
	}
	scan := p.createIntentScan(omitsPending, func(outbox outboxCursor, intent *wire.ScannedIntent) {
		if payment := payments[intent.Key]; payment != nil {
			delete(expected, payment)
			p.compareIntent(payment, outbox, intent)
		}
	})
	scan.isSatisfied = func() bool { return len(expected) == 0 }
	return scan
}

func (p *pass) compareIntent(payment *candidate, outbox outboxCursor, intent *wire.ScannedIntent) {
	hold, isEqual := p.holds[outbox.partition], areBodiesEqual(payment.body, intent.Body)
	payment.intentPartition, payment.isPending, payment.otherGateway = outbox.partition, intent.IsPending, ""
	payment.isEmittedDuringHold = hold != nil && !hold.IsForPeer && intent.CreatedUnixNanos > hold.SinceUnixNanos
	// An intent never changes its gateway, so a kept one has paid through its own, whose payments this one lists too.
	// Lost history may have paid a later one through this gateway, and the other would not recognize the repeat.
	if isEqual && outbox.gateway != p.gateway.Name && !payment.isEmittedDuringHold {
		payment.otherGateway = outbox.gateway
	}
	payment.hasSameBody = isEqual && outbox.gateway == p.gateway.Name
	payment.hasOtherBody = !payment.hasSameBody && payment.otherGateway == ""
}

// areBodiesEqual takes results of wire.AbridgePaymentBody. White space can make only one of them large.
func areBodiesEqual(listed, emitted []byte) bool {
	if wire.IsAbridgedBody(listed) != wire.IsAbridgedBody(emitted) {
		return wire.DigestPaymentBody(listed) == wire.DigestPaymentBody(emitted)
	}
	return executor.IsEqualJSON(listed, emitted)
}
