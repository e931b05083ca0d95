package matching

// Before a release, the partitions get a permanent mark for each key that lost history has paid or an operator
// has resolved in it, and for the subject of each lost payment. Package losthistory applies them.

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// markingProgress lets a later pass continue markRecords.
type markingProgress struct {
	// The records before cursor are marked, with sinceUnixNanos, on the partitions of isHeld.
	cursor         []byte
	sinceUnixNanos int64
	isHeld         []bool
}

// markRecords marks the lost payments on every held partition, since a key does not show which one has emitted it.
func (p *pass) markRecords(done func(error)) {
	current := markingProgress{sinceUnixNanos: p.getLossStart()}
	for _, hold := range p.holds {
		current.isHeld = append(current.isHeld, hold != nil)
	}
	progress := &p.comparison.marking
	if progress.sinceUnixNanos != current.sinceUnixNanos || !slices.Equal(progress.isHeld, current.isHeld) {
		*progress = current
	}
	p.runForRecordChunks(&progress.cursor, p.isPaymentOfHold, func(done func(error)) {
		var paid wire.IntentMarkList
		for _, record := range p.listRecords(p.isPaymentOfHold) {
			paid.Marks = append(paid.Marks, createPaidMark(record.Key, record.Body, current.sinceUnixNanos))
			if record.DeclinesHeld { // An earlier protocol has closed it, but not yet declined the held intents.
				paid.ReplaceableUntilUnixNanos = max(paid.ReplaceableUntilUnixNanos, record.ClosedUnixNanos+int64(clockSkewMargin))
			}
		}
		p.markHeldPartitions(func(int) *wire.IntentMarkList { return &paid }, done)
	}, done)
}

// markIntents marks the candidates that are not lost, and the lost resolutions, each on its own partition.
func (p *pass) markIntents(done func(error)) {
	c, sinceUnixNanos, ownMarks := p.comparison, p.getLossStart(), make([][]*wire.IntentMark, len(p.holds))
	// Only an intent that the executor settles needs no mark: the gateway has paid it in the present key scope.
	areSettledUnaided := c.supplied == nil && len(p.causes) == 0
	c.hasUnmarkedPart = c.hasUnmarkedPart || areSettledUnaided && c.isPartial()
	for _, key := range slices.Sorted(maps.Keys(c.candidates)) {
		if payment := c.candidates[key]; !payment.isLost() && p.needsMark(payment, areSettledUnaided) {
			ownMarks[payment.intentPartition] = append(ownMarks[payment.intentPartition], createPaidMark(key, payment.body, sinceUnixNanos))
		}
	}
	p.markHeldPartitions(func(partition int) *wire.IntentMarkList {
		return &wire.IntentMarkList{Marks: slices.Concat(ownMarks[partition], p.listResolvedMarks(partition))}
	}, done)
}

// markHeldPartitions writes to one at a time, which bounds the memory.
func (p *pass) markHeldPartitions(getMarks func(partition int) *wire.IntentMarkList, done func(error)) {
	var steps []step
	for partition, hold := range p.holds {
		if hold != nil {
			steps = append(steps, func(done func(error)) { p.writeMarks(partition, getMarks(partition), done) })
		}
	}
	runSteps(done, steps...)
}

// needsMark takes a payment that is not lost. The intent of another gateway is that one's concern if it has the same listing.
func (p *pass) needsMark(payment *candidate, areSettledUnaided bool) bool {
	if payment.otherGateway != "" {
		return !p.sharesListing(payment.otherGateway)
	}
	return !payment.isPending || !areSettledUnaided
}

// createPaidMark returns a mark that keeps key from being sent, even if the gateway has forgotten it.
func createPaidMark(key string, body []byte, sinceUnixNanos int64) *wire.IntentMark {
	return &wire.IntentMark{
		Key: key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, SinceUnixNanos: sinceUnixNanos,
		IsInStatement: true, BodyDigests: []string{wire.DigestPaymentBody(body)},
	}
}

func (p *pass) listResolvedMarks(partition int) (marks []*wire.IntentMark) {
	for _, decision := range p.decisions.listDecisions(partition) {
		if decision.IsResolution {
			mark := &wire.IntentMark{Key: decision.Target, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED}
			if marks = append(marks, mark); decision.Payment != nil {
				mark.BodyDigests = []string{wire.DigestPaymentBody(decision.Payment)}
			}
		}
	}
	return marks
}

func addSubjectMark(list *wire.IntentMarkList, subject *wire.PaymentSubject, body []byte) {
	if len(subject.Fields) == 0 {
		return
	}
	list.Marks = append(list.Marks, &wire.IntentMark{Key: subject.MakeMarkKey(body), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
	if !slices.ContainsFunc(list.Subjects, subject.IsEqual) {
		list.Subjects = append(list.Subjects, subject)
	}
}

func (p *pass) writeMarks(partition int, list *wire.IntentMarkList, done func(error)) {
	batches := splitBatches(list.Marks)
	if len(batches) == 0 && len(list.ReplacedEffects) > 0 {
		batches = append(batches, nil)
	}
	p.runForEach(len(batches), func(index int, done func(error)) {
		batch := &wire.IntentMarkList{
			Marks: batches[index], Subjects: list.Subjects, ReplaceableUntilUnixNanos: list.ReplaceableUntilUnixNanos,
			ReplacedEffects: list.ReplacedEffects, HeldSinceUnixNanos: list.HeldSinceUnixNanos,
		}
		p.commitBatch(partition, &wire.MatchingStep{Step: &wire.MatchingStep_Mark{Mark: batch}}, 0, done)
	}, done)
}
