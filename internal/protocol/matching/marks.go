package matching

// Before a release, the partitions get a permanent mark for each key that lost history has paid or an operator
// has resolved in it, and for the subject of each lost payment. internal/core/intent_marks.go applies them.

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// markKeys marks the lost payments on every held partition, since a key does not show which one has emitted it.
func (p *pass) markKeys(done func(error)) {
	// A record of this hold without a candidate is from a listing that a statement has replaced.
	paidKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(p.records)), func(key string) bool {
		return p.comparison.candidates[key] == nil && !p.wasClosedDuringAnyHold(key)
	})
	mayHaveOldArchive, unfinishedKeys := p.mayHaveOldArchive(paidKeys), p.listUnfinishedStatementKeys(paidKeys)
	// One partition at a time, which bounds the memory.
	var steps []step
	for partition, hold := range p.holds {
		for _, gateway := range p.ClusterConfig.Gateways {
			if hold == nil {
				continue
			}
			steps = append(steps, func(done func(error)) {
				list := &wire.IntentMarkList{}
				if mayHaveOldArchive && !hold.IsForPeer {
					list.UnknownUntilUnixNanos = hold.SinceUnixNanos
				}
				if gateway.Name != p.gateway.Name {
					p.markOtherGateway(gateway.Name, partition, paidKeys, list, done)
					return
				}
				p.addKeyMarks(partition, slices.Concat(paidKeys, unfinishedKeys[partition]), list)
				p.writeMarks(gateway.Name, partition, list, done)
			})
		}
	}
	runSteps(done, steps...)
}

// listUnfinishedStatementKeys returns, by partition, the keys of a supplied statement that have an intent, except
// the sorted paidKeys. Those of a fetched listing need no mark: the gateway has paid them in the present key scope.
func (p *pass) listUnfinishedStatementKeys(paidKeys []string) map[int][]string {
	if p.comparison.supplied == nil {
		return nil
	}
	keysByPartition := map[int][]string{}
	for _, key := range slices.Sorted(maps.Keys(p.comparison.candidates)) {
		if _, isPaidKey := slices.BinarySearch(paidKeys, key); !isPaidKey {
			partition := p.comparison.candidates[key].intentPartition
			keysByPartition[partition] = append(keysByPartition[partition], key)
		}
	}
	return keysByPartition
}

// isListed reports whether the record or candidate with key is from a listing, not from the archive.
func (p *pass) isListed(key string) bool {
	payment := p.comparison.candidates[key]
	return payment == nil || payment.operatorDetail == ""
}

func (p *pass) getPaidBody(key string) []byte {
	if payment := p.comparison.candidates[key]; payment != nil {
		return payment.body
	}
	return p.records[key].Body
}

func (p *pass) addKeyMarks(partition int, paidKeys []string, list *wire.IntentMarkList) {
	sinceUnixNanos := p.holds[partition].SinceUnixNanos
	for _, key := range paidKeys {
		mark := &wire.IntentMark{
			Key: key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, SinceUnixNanos: sinceUnixNanos,
			IsInStatement: p.comparison.supplied != nil && p.isListed(key),
		}
		if mark.IsInStatement {
			mark.BodyDigests = []string{wire.DigestPaymentBody(p.getPaidBody(key))}
		}
		list.Marks = append(list.Marks, mark)
		// No module has named the entity of this payment, and declineHeldIntents covers only the later intents.
		if record := p.records[key]; record.GetDeclinesHeld() && record.Effect == "" && wasClosedDuringHold(record, p.holds[partition]) {
			list.ReplaceableUntilUnixNanos = sinceUnixNanos
		}
	}
	for _, resolution := range p.resolutions {
		switch {
		case int(resolution.Partition) != partition:
		case resolution.Key == "":
			list.UnknownUntilUnixNanos = sinceUnixNanos
		default: // The key's effect may have another gateway than in the lost history.
			mark := &wire.IntentMark{Key: resolution.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED}
			if resolution.AppliedBody != "" {
				mark.BodyDigests = []string{wire.DigestPaymentBody([]byte(resolution.AppliedBody))}
			}
			list.Marks = append(list.Marks, mark)
		}
	}
}

// wasClosedDuringHold is false if the partition of hold has lost nothing, and
// for the record of an earlier hold, which a long statement lists again.
func wasClosedDuringHold(record *wire.LostPayment, hold *wire.PaymentHold) bool {
	return hold != nil && !hold.IsForPeer && record.ClosedUnixNanos >= hold.SinceUnixNanos-int64(clockSkewMargin)
}

func (p *pass) wasClosedDuringAnyHold(key string) bool {
	return slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return wasClosedDuringHold(p.records[key], hold) })
}

// mayHaveOldArchive reports whether the gateway shows lost history of which the archive has no entry.
// The archive may then have returned to an old copy with the disks, and have lost resolutions too.
func (p *pass) mayHaveOldArchive(paidKeys []string) bool {
	if p.Archive == nil || slices.ContainsFunc(p.holds, (*wire.PaymentHold).GetIsLossKnown) {
		return false
	}
	return slices.ContainsFunc(paidKeys, func(key string) bool { return p.isListed(key) && p.wasClosedDuringAnyHold(key) })
}

// markOtherGateway covers an effect that has another gateway than in the lost history. Only that gateway's own
// listing shows which of its intents may be declined, so they need review instead.
func (p *pass) markOtherGateway(gateway string, partition int, paidKeys []string, list *wire.IntentMarkList, done func(error)) {
	for _, key := range paidKeys {
		list.Marks = append(list.Marks, &wire.IntentMark{Key: key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
		if record := p.records[key]; record.DeclinesHeld && record.Effect == "" {
			list.UnknownUntilUnixNanos = max(list.UnknownUntilUnixNanos, record.ClosedUnixNanos+int64(clockSkewMargin))
			list.ReplaceableUntilUnixNanos = max(list.ReplaceableUntilUnixNanos, record.ClosedUnixNanos+int64(clockSkewMargin))
		}
	}
	cutoffs := p.getDeclineCutoffs()
	markHeldIntents := func(page *wire.MatchingPage) {
		for _, intent := range page.Intents {
			if p.holds[partition].SinceUnixNanos <= intent.CreatedUnixNanos && intent.CreatedUnixNanos <= cutoffs[intent.Effect] {
				list.Marks = append(list.Marks, &wire.IntentMark{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
			}
		}
	}
	writeList := func(done func(error)) { p.writeMarks(gateway, partition, list, done) }
	if len(cutoffs) == 0 {
		writeList(done)
		return
	}
	runSteps(done, func(done func(error)) {
		p.scanOutbox(gateway, partition, wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS, markHeldIntents, done)
	}, writeList)
}

// addSubjectMark keeps the mark for markSubjects.
func (p *pass) addSubjectMark(subject *wire.PaymentSubject, body []byte) {
	if len(subject.Fields) == 0 {
		return
	}
	list := &p.subjectMarks
	list.Marks = append(list.Marks, &wire.IntentMark{Key: subject.MakeMarkKey(body), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
	if !slices.ContainsFunc(list.Subjects, subject.IsEqual) {
		list.Subjects = append(list.Subjects, subject)
	}
}

// markSubjects precedes the closing of the records, because no later pass asks the module again.
func (p *pass) markSubjects(done func(error)) {
	p.runForEach(len(p.holds), func(partition int, done func(error)) {
		p.writeMarks(p.gateway.Name, partition, &p.subjectMarks, done)
	}, done)
}

func (p *pass) writeMarks(gateway string, partition int, list *wire.IntentMarkList, done func(error)) {
	batches := splitBatches(list.Marks)
	if len(batches) == 0 && list.UnknownUntilUnixNanos != 0 {
		batches = append(batches, nil)
	}
	p.runForEach(len(batches), func(index int, done func(error)) {
		batch := &wire.IntentMarkList{
			Marks: batches[index], Subjects: list.Subjects,
			UnknownUntilUnixNanos: list.UnknownUntilUnixNanos, ReplaceableUntilUnixNanos: list.ReplaceableUntilUnixNanos,
		}
		step := &wire.MatchingStep{Step: &wire.MatchingStep_Mark{Mark: batch}}
		p.commitOutboxStep(gateway, partition, step, done, func(*wire.Response) { done(nil) })
	}, done)
}
