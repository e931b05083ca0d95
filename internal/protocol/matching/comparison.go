package matching

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// A listing is compared in batches of comparisonBatchCount payments, and only
// those that may be lost stay in memory: at most maxCandidateCount.
const (
	comparisonBatchCount = 500_000
	maxCandidateCount    = 2_000_000
)

// comparison is what a listing says about one set of epochs.
type comparison struct {
	// epochs has one element for each partition. A new epoch may have lost a key that was seen.
	epochs   []uint64
	period   period
	supplied *Statement
	// candidates is nil until the whole listing has been compared.
	candidates map[string]*candidate
}

// candidate is a payment that no finished intent accounts for.
type candidate struct {
	body []byte
	// isEmitted is true if a partition has emitted the key.
	isEmitted bool
	// An intent has been seen with the key, and with the same or another body.
	hasSameBody, hasOtherBody bool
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

func (c *candidate) isLost() bool { return !c.hasSameBody || c.isRepeated || c.isDeclined }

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
	case previous != nil && previous.supplied == p.supplied && slices.Equal(previous.epochs, p.epochs) &&
		previous.period.sinceUnixNanos <= required.sinceUnixNanos && previous.period.untilUnixNanos >= required.untilUnixNanos &&
		(!p.hasOtherScope || p.supplied != nil):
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
	default:
		// The hold may be younger than its epoch, as after an upgrade, so calls may have begun until now.
		required.untilUnixNanos = max(required.untilUnixNanos, p.Loop.GetUnixNanos()+int64(GetSettlingTime(p.gateway)))
		p.comparison = &comparison{epochs: p.epochs, period: required}
	}
	done(err)
}

func (p *pass) checkStatement(statement *Statement, required period) error {
	return cmp.Or(statement.checkPeriod(required, p.Loop.GetUnixNanos()), p.checkListingStart(statement.getSinceUnixNanos(), required))
}

// listingReader compares one listing.
type listingReader struct {
	*pass
	// batch has the payments that have not been compared, and kept the candidates among the others.
	batch, kept map[string]*candidate
	count       int
	// expectedCount is the first page's PaymentCount.
	expectedCount *int
	// sinceUnixNanos is the earliest start that a page has stated.
	sinceUnixNanos int64
}

func (p *pass) compareListing(done func(error)) {
	c := p.comparison
	if c.candidates != nil {
		p.scanIntents(c.candidates, done)
		return
	}
	reader := &listingReader{pass: p, batch: map[string]*candidate{}, kept: map[string]*candidate{}, sinceUnixNanos: c.period.sinceUnixNanos}
	finish := func(err error) {
		if err != nil {
			done(fmt.Errorf("compare the gateway's listing: %w", err))
			return
		}
		c.candidates = reader.kept
		p.scanIntents(c.candidates, done)
	}
	switch {
	case c.supplied != nil:
		reader.addPage(c.supplied, finish)
	case p.Loop.GetUnixNanos() < c.period.untilUnixNanos:
		done(errNothingToDo)
	default:
		reader.fetchPage("", finish)
	}
}

func (r *listingReader) fetchPage(cursor string, done func(error)) {
	requested, timeout := r.comparison.period, time.Duration(r.gateway.RequestTimeout)
	query := url.Values{
		"since": {formatTime(requested.sinceUnixNanos)},
		"until": {formatTime(requested.untilUnixNanos)},
	}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	call := executor.Call{
		Gateway: r.gateway, Scope: r.scope, IsLookup: true, ListQuery: query.Encode(),
		Timeout: timeout, NotAfterUnixNanos: r.Loop.GetUnixNanos() + int64(timeout),
	}
	r.Client.StartCall(call, func(reply executor.Reply) {
		r.Loop.Post(func() {
			if reply.Status != http.StatusOK {
				done(cmp.Or(reply.Err, fmt.Errorf("list_url answered status %d, expected 200", reply.Status)))
			} else if page, err := parsePage(reply.Body); err != nil {
				done(err)
			} else {
				r.addPage(page, done)
			}
		})
	})
}

func (r *listingReader) checkPage(page *Statement) error {
	if r.expectedCount = cmp.Or(r.expectedCount, page.PaymentCount); *r.expectedCount != *page.PaymentCount {
		return fmt.Errorf("payment_count has changed from %d to %d between pages", *r.expectedCount, *page.PaymentCount)
	}
	return cmp.Or(page.checkPeriod(r.comparison.period, r.Loop.GetUnixNanos()), page.checkCount(r.count))
}

func (r *listingReader) addPage(page *Statement, done func(error)) {
	r.count += len(page.Payments)
	if err := r.checkPage(page); err != nil {
		done(err)
		return
	}
	r.sinceUnixNanos = min(r.sinceUnixNanos, page.getSinceUnixNanos())
	for _, payment := range page.Payments {
		if earlier := cmp.Or(r.batch[payment.Key], r.kept[payment.Key]); earlier != nil {
			earlier.isRepeated = true
		} else {
			r.batch[payment.Key] = &candidate{body: payment.Body}
		}
	}
	fetchNext := func(done func(error)) { r.fetchPage(page.NextCursor, done) }
	switch {
	case page.NextCursor == "":
		r.compareBatch(done)
	case len(r.batch) >= comparisonBatchCount:
		runSteps(done, r.compareBatch, fetchNext)
	default:
		fetchNext(done)
	}
}

func (r *listingReader) compareBatch(done func(error)) {
	if len(r.batch) == 0 {
		done(nil)
		return
	}
	runSteps(done, r.findEmittedKeys, r.classifyUnknownKeys, r.scanDeclinedKeys, r.keepCandidates)
}

func (r *listingReader) keepCandidates(done func(error)) {
	maps.DeleteFunc(r.batch, func(_ string, payment *candidate) bool {
		return payment.isEmitted && !payment.hasSameBody && !payment.hasOtherBody && !payment.isRepeated && !payment.isDeclined
	})
	maps.Copy(r.kept, r.batch)
	if clear(r.batch); len(r.kept) > maxCandidateCount {
		done(fmt.Errorf("%d payments are lost or pending, limit is %d", len(r.kept), maxCandidateCount))
		return
	}
	done(nil)
}

// scanIntents compares the bodies of every partition's intents with those of payments.
func (p *pass) scanIntents(payments map[string]*candidate, done func(error)) {
	if len(payments) == 0 {
		done(nil)
		return
	}
	gateways := p.ClusterConfig.Gateways
	p.runForEach(len(p.holds)*len(gateways), func(index int, done func(error)) {
		gateway := gateways[index%len(gateways)].Name
		compareBodies := func(page *wire.MatchingPage) {
			for _, intent := range page.Intents {
				if payment := payments[intent.Key]; payment != nil {
					// Another gateway would not recognize the repeat.
					payment.hasSameBody = gateway == p.gateway.Name && executor.IsEqualJSON(payment.body, intent.Body)
					payment.hasOtherBody, payment.intentPartition = !payment.hasSameBody, index/len(gateways)
					payment.isPending = intent.IsPending
					hold := p.holds[payment.intentPartition]
					payment.isEmittedDuringHold = hold != nil && !hold.IsForPeer && intent.CreatedUnixNanos > hold.SinceUnixNanos
				}
			}
		}
		p.scanOutbox(gateway, index/len(gateways), &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS}, compareBodies, done)
	}, done)
}
