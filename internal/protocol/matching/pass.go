package matching

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

var (
	stepRecordLostPayment = probe.NewStep("matching.record_lost_payment")
	stepReleaseHold       = probe.NewStep("matching.release_hold")
)

// errNothingToDo ends a pass without a warning.
var errNothingToDo = errors.New("nothing to do")

// errBusy is a refusal for load, or because an entity is locked.
var errBusy = errors.New("is busy")

// errUnanswered is the failure of a request that found no leader, or got no response in time.
var errUnanswered = errors.New("did not answer")

// pass is one attempt to release a gateway's holds.
type pass struct {
	*gatewayMatcher
	// epochs and holds have one element for each partition. A hold is nil if the partition has none.
	epochs []uint64
	holds  []*wire.PaymentHold
	// statementDigest is that of the statement that this pass matches, or nil.
	statementDigest []byte
	// records has the lost payments by key.
	records map[string]*wire.LostPayment
	// scope is the key scope of this pass's calls. hasOtherScope is true if a lost payment may have had another.
	scope         uint64
	hasOtherScope bool
	// isOtherGatewayHeld is true if a partition has a hold for another gateway, whose listing may have a held intent's key.
	isOtherGatewayHeld bool
	// resolutions are the archive's records of the period, for all gateways.
	resolutions []ledger.Resolution
	// lostDiscardTargets are those of the period's discards that a partition lacks.
	lostDiscardTargets []string
	// pauseTimes has the time of the last recorded pause that applies to each partition.
	pauseTimes map[group.ID]int64
	// recordedGateways has the gateways that the archive records in the period, as its keys.
	recordedGateways map[string]time.Duration
	// subjectMarks are those of the payments that modules have accepted in this pass.
	subjectMarks wire.IntentMarkList
	// recordedVersions were deployed in the period of the holds, and have Module.Required.
	recordedVersions []*wire.ModuleVersion
}

func (p *pass) run(done func(error)) {
	finish := func(err error) {
		if errors.Is(err, errNothingToDo) {
			err = nil
		}
		done(err)
	}
	// A payment is recorded before its module is told, so that the operator sees it whatever happens next.
	runSteps(finish, p.readHolds, p.selectComparison, p.compareListing, p.readRecords, p.reopenRecords,
		p.recordPayments, p.readRecordedVersions, p.deliverPayments, p.readRecords, p.requireAllClosed, p.readArchive, p.markKeys,
		p.confirmPeriod, p.declineHeldIntents, p.readPauses, p.confirmEpochs, p.releaseHolds)
}

func (p *pass) readHolds(done func(error)) { runSteps(done, p.readStatuses, p.requireCheckedScopes) }

func (p *pass) requireCheckedScopes(done func(error)) {
	if partition := slices.IndexFunc(p.holds, (*wire.PaymentHold).GetIsScopeUnchecked); partition >= 0 {
		done(fmt.Errorf("partition %d has not compared its key scope and request_timeout with the archive yet", partition))
		return
	}
	done(nil)
}

func (p *pass) readStatuses(done func(error)) {
	p.scope = p.Client.GetScope(p.gateway)
	partitionCount := p.ClusterConfig.Placement.PartitionCount
	p.epochs, p.holds = make([]uint64, partitionCount), make([]*wire.PaymentHold, partitionCount)
	p.runForEach(partitionCount, func(partition int, done func(error)) {
		p.sendWithRetries(
			func() *wire.Request {
				// A leader from before a cold start can outlive it, and would report no hold.
				operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{ConfirmLeadership: true}}
				return &wire.Request{Group: uint32(partition), Operation: operation}
			},
			done,
			func(response *wire.Response) {
				status := response.GetPartitionStatus()
				// A partition that has not compared its channels may still have to halt, or to finish a transaction.
				if p.epochs[partition] = status.GetEpoch(); !status.GetServing() {
					done(fmt.Errorf("partition %d does not serve", partition))
					return
				}
				for _, outbox := range status.Outboxes {
					if outbox.Gateway == p.gateway.Name {
						p.holds[partition] = outbox.Hold
						p.hasOtherScope = p.hasOtherScope || hasOtherScope(p.gateway, outbox, p.scope)
					} else if outbox.Hold != nil {
						p.isOtherGatewayHeld = true
					}
				}
				done(nil)
			},
		)
	}, done)
}

// hasOtherScope reports whether a held outbox may have had a key scope other than scope in the period of its loss.
func hasOtherScope(gateway *config.Gateway, outbox *wire.OutboxState, scope uint64) bool {
	switch {
	case outbox.Hold == nil:
		return false
	case gateway.LostScopes.HasOtherScope(scope, outbox.Hold.SinceUnixNanos):
		return true
	case outbox.KeyScope == wire.ScopeUnrecorded:
		return outbox.LastSequence > 0 && gateway.FirstProtocolScope != scope
	}
	return outbox.KeyScope > wire.ScopeUnused &&
		(outbox.KeyScope != scope || outbox.ScopeChangedUnixNanos >= outbox.Hold.SinceUnixNanos)
}

// getRequiredPeriod returns the period that a listing must cover for holds, of which some may be nil.
func getRequiredPeriod(holds []*wire.PaymentHold) period {
	required := period{sinceUnixNanos: math.MaxInt64}
	for _, hold := range holds {
		if hold != nil {
			required.sinceUnixNanos = min(required.sinceUnixNanos, hold.StatementSinceUnixNanos)
			required.untilUnixNanos = max(required.untilUnixNanos, hold.StatementUntilUnixNanos)
		}
	}
	return required
}

func (p *pass) selectComparison(done func(error)) {
	lowest := slices.IndexFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil })
	required, previous := getRequiredPeriod(p.holds), p.comparison
	if p.comparison = nil; lowest < 0 {
		p.supplied, p.lastError = nil, ""
	}
	p.statementDigest = p.supplied.getDigest()
	switch {
	case lowest < 0 || p.supplied == nil && !slices.Contains(p.ListHoldingPartitions(), group.ID(lowest)):
		done(errNothingToDo)
		return
	case p.needsOtherStatement():
		done(errors.New("the node that received the last statement must match it; if it has restarted, repeat 'quorate effects match'"))
		return
	case p.supplied == nil && !slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil && !hold.IsForPeer }):
		// The peer's payments have been matched, or the gateway was added after that.
		runSteps(func(err error) { done(cmp.Or(err, errNothingToDo)) }, p.confirmEpochs, p.releaseHolds)
		return
	case previous != nil && previous.supplied == p.supplied && slices.Equal(previous.epochs, p.epochs) &&
		previous.period.sinceUnixNanos <= required.sinceUnixNanos && previous.period.untilUnixNanos >= required.untilUnixNanos &&
		(!p.hasOtherScope || p.supplied != nil || previous.candidates != nil):
		p.comparison = previous
	case p.supplied != nil:
		if err := p.supplied.checkPeriod(required, p.Loop.GetUnixNanos()); err != nil {
			p.supplied = nil
			done(fmt.Errorf("discarded the supplied statement: %w", err))
			return
		}
		p.comparison = &comparison{epochs: p.epochs, period: required, supplied: p.supplied}
	case p.gateway.ListURL == "":
		done(errors.New("the gateway has no list_url; supply its statement with 'quorate effects match'"))
		return
	case p.hasOtherScope:
		done(errors.New("the gateway's URL or credential has changed, so its listing may omit payments; " +
			"supply a statement that covers the earlier ones with 'quorate effects match'"))
		return
	default:
		// The hold may be younger than its epoch, as after an upgrade, so calls may have begun until now.
		required.untilUnixNanos = max(required.untilUnixNanos, p.Loop.GetUnixNanos()+int64(GetSettlingTime(p.gateway)))
		p.comparison = &comparison{epochs: p.epochs, period: required}
	}
	done(nil)
}

func (p *pass) readRecords(done func(error)) {
	p.records = map[string]*wire.LostPayment{}
	p.scanPartition(
		RecordPartition,
		wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS,
		func(page *wire.MatchingPage) {
			for _, record := range page.LostPayments {
				p.records[record.Key] = record
			}
		},
		done,
	)
}

func (p *pass) recordPayments(done func(error)) {
	var added []*wire.LostPayment
	for _, key := range slices.Sorted(maps.Keys(p.comparison.candidates)) {
		if payment := p.comparison.candidates[key]; p.records[key] == nil &&
			(!payment.hasSameBody || payment.isRepeated) {
			stepRecordLostPayment.Record()
			p.records[key] = &wire.LostPayment{Key: key, Body: payment.body, HasOtherBody: payment.hasOtherBody, Detail: payment.operatorDetail}
			if payment.isRepeated {
				p.records[key].Detail = repeatedDetail // Another leader's comparison may lack the repeat.
			}
			added = append(added, p.records[key].CloneVT())
		}
	}
	p.writeRecords(added, done)
}

func (p *pass) writeRecords(records []*wire.LostPayment, done func(error)) {
	batches := splitBatches(records)
	p.runForEach(len(batches), func(index int, done func(error)) {
		step := &wire.MatchingStep{
			Step: &wire.MatchingStep_Record{Record: &wire.LostPaymentList{Payments: batches[index]}},
		}
		p.commitStep(RecordPartition, step, done, func(*wire.Response) { done(nil) })
	}, done)
}

// listOpenRecords returns them in order of key.
func (p *pass) listOpenRecords() (open []*wire.LostPayment) {
	for _, key := range slices.Sorted(maps.Keys(p.records)) {
		if p.records[key].State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN {
			open = append(open, p.records[key])
		}
	}
	return open
}

func (p *pass) requireAllClosed(done func(error)) {
	if openCount := len(p.listOpenRecords()); openCount > 0 {
		done(fmt.Errorf("%d lost payments are open; see 'quorate effects lost'", openCount))
		return
	}
	done(nil)
}

// confirmPeriod follows markKeys, which needs protocol 3. An upgrade since readHolds has extended the period.
func (p *pass) confirmPeriod(done func(error)) {
	if len(p.records) == 0 && p.comparison.supplied == nil {
		done(nil)
		return
	}
	p.confirmHolds(func(current *pass) bool {
		return getRequiredPeriod(current.holds).untilUnixNanos <= p.comparison.period.untilUnixNanos
	}, done)
}

// confirmHolds reads the holds again, and ends the pass unless isCovered accepts them.
func (p *pass) confirmHolds(isCovered func(current *pass) bool, done func(error)) {
	current := &pass{gatewayMatcher: p.gatewayMatcher}
	runSteps(done, current.readHolds, func(done func(error)) {
		if !isCovered(current) {
			done(errNothingToDo) // The next pass compares the current holds.
			return
		}
		done(nil)
	})
}

// getDeclineCutoffs returns, for each effect or "" for all, the last time at which its held intents were to be declined.
func (p *pass) getDeclineCutoffs() map[string]int64 {
	cutoffs := map[string]int64{}
	for _, record := range p.records {
		if record.DeclinesHeld {
			cutoffs[record.Effect] = max(cutoffs[record.Effect], record.ClosedUnixNanos+int64(clockSkewMargin))
		}
	}
	return cutoffs
}

// declineHeldIntents runs after every lost payment was closed, so an intent that it misses was emitted with knowledge
// of them all.
func (p *pass) declineHeldIntents(done func(error)) {
	closedTimes := p.getDeclineCutoffs()
	// An operator may have resolved such an intent as applied, after paying by other means.
	isResolved := map[string]bool{}
	for _, resolution := range p.resolutions {
		isResolved[resolution.Key] = true
	}
	p.runForEach(len(p.holds), func(partition int, done func(error)) {
		if p.holds[partition] == nil || len(closedTimes) == 0 {
			done(nil)
			return
		}
		var declined []*wire.ScannedIntent
		selectIntents := func(page *wire.MatchingPage) {
			for _, intent := range page.Intents {
				// An older intent may have been paid before the listing begins. So has a listed one, unless it is
				// booked as lost.
				isUnpaid := p.comparison.candidates[intent.Key] == nil || p.isBookedAsLost(intent.Key)
				if intent.IsPending && (isUnpaid || isResolved[intent.Key]) && intent.CreatedUnixNanos >= p.holds[partition].SinceUnixNanos &&
					intent.CreatedUnixNanos <= max(closedTimes[""], closedTimes[intent.Effect]) {
					declined = append(declined, &wire.ScannedIntent{Sequence: intent.Sequence, Key: intent.Key})
				}
			}
		}
		runSteps(done,
			func(done func(error)) {
				p.scanPartition(partition, wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS, selectIntents, done)
			},
			func(done func(error)) { p.declineOrMarkIntents(partition, declined, isResolved, done) })
	}, done)
}

// isBookedAsLost reports whether a module has the payment of key from its lost-payment handler. An intent's callback
// would repeat it. A module that returned SendsHeld expects that callback.
func (p *pass) isBookedAsLost(key string) bool {
	record := p.records[key]
	return record.GetState() == wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED && record.DeclinesHeld
}

// declineOrMarkIntents leaves an intent to review if its key is resolved, or another held gateway may have paid it.
// That gateway's comparison would take a declined key for a finished payment.
func (p *pass) declineOrMarkIntents(partition int, intents []*wire.ScannedIntent, isResolved map[string]bool, done func(error)) {
	var declined []*wire.ScannedIntent
	list := &wire.IntentMarkList{}
	for _, intent := range intents {
		if (p.isOtherGatewayHeld || isResolved[intent.Key]) && !p.isBookedAsLost(intent.Key) {
			list.Marks = append(list.Marks, &wire.IntentMark{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT})
		} else {
			declined = append(declined, intent)
		}
	}
	runSteps(done,
		func(done func(error)) { p.writeMarks(p.gateway.Name, partition, list, done) },
		func(done func(error)) { p.declineIntents(partition, declined, done) })
}

func (p *pass) declineIntents(partition int, intents []*wire.ScannedIntent, done func(error)) {
	batches := splitBatches(intents)
	p.runForEach(len(batches), func(index int, done func(error)) {
		list := &wire.HeldIntentList{Epoch: p.epochs[partition], Intents: batches[index], StatementDigest: p.statementDigest}
		p.commitStep(
			partition,
			&wire.MatchingStep{Step: &wire.MatchingStep_Decline{Decline: list}},
			done,
			func(*wire.Response) { done(nil) },
		)
	}, done)
}

// confirmEpochs precedes releaseHolds. readHolds is not atomic, so a hold's PeerFenceUnixNanos can
// be that of a cold start which followed the peer's own status, and which this pass has not matched.
func (p *pass) confirmEpochs(done func(error)) {
	if !slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold.GetPeerFenceUnixNanos() != 0 }) {
		done(nil)
		return
	}
	p.confirmHolds(func(current *pass) bool { return slices.Equal(current.epochs, p.epochs) }, done)
}

func (p *pass) releaseHolds(done func(error)) {
	p.runForEach(len(p.holds), func(partition int, done func(error)) {
		if p.holds[partition] == nil {
			done(nil)
			return
		}
		release := &wire.HoldRelease{
			Epoch: p.epochs[partition], ClusterId: p.ClusterConfig.ID, PeerFenceUnixNanos: p.holds[partition].PeerFenceUnixNanos,
			PauseUnixNanos: p.pauseTimes[group.ID(partition)], StatementDigest: p.statementDigest,
		}
		p.commitStep(
			partition,
			&wire.MatchingStep{Step: &wire.MatchingStep_Release{Release: release}},
			done,
			func(*wire.Response) {
				stepReleaseHold.Record()
				p.Logger.Info("payments are matched and resume", "gateway", p.gateway.Name, "partition", partition)
				done(nil)
			},
		)
	}, done)
}
