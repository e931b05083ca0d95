package matching

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepReleaseHold = probe.NewStep("matching.release_hold")

// errNothingToDo ends a pass without a warning.
var errNothingToDo = errors.New("nothing to do")

// ErrBusy is a refusal for load, because an entity is locked, or because another statement is being matched.
var ErrBusy = errors.New("is busy")

// errUnanswered is the failure of a request that found no leader, or got no response in time.
var errUnanswered = errors.New("did not answer")

// pass is one attempt to advance a gateway's holds.
type pass struct {
	*gatewayMatcher
	// epochs, holds and outboxes have one element for each partition. A hold is nil if the partition has none.
	epochs   []uint64
	holds    []*wire.PaymentHold
	outboxes [][]*wire.OutboxState
	expiries [][]*wire.ExpiryStatus
	// activeCodeHashes has each partition's active versions by module.
	activeCodeHashes []map[string][]byte
	// causes are those of all partitions and gateways, sorted. The hold is manual unless there is none.
	causes []string
	// records has the lost payments and decisions that the present step needs, by key. openRecordCount is of all, at the last readRecords.
	records         map[string]*wire.LostPayment
	openRecordCount int
	// decisionRecords are those of all lost decisions, from requireSettledDecisions on.
	decisionRecords []*wire.LostPayment
	// scope is the key scope of this pass's calls. hasOtherScope is true if a lost payment may have had another.
	scope         uint64
	hasOtherScope bool
	// expiredKeyUnixNanos is the greatest of all partitions and modules.
	expiredKeyUnixNanos int64
	// otherEffectsByName caches listEffectsOfOtherVersions.
	otherEffectsByName map[string][]string
	// otherRecords has those of each other gateway with the keys of records, during their delivery.
	otherRecords map[string]map[string]*wire.LostPayment

	wasResponsible bool
	// readingDeadline is 0 unless the listingReader runs. readingDuration is the time that it has taken.
	readingDeadline, readingDuration time.Duration
	// statusDuration is the time for which the pass has waited for the partitions' statuses.
	statusDuration time.Duration
}

func (p *pass) run(done func(error)) {
	finish := func(err error) {
		if errors.Is(err, errNothingToDo) {
			err = nil
		}
		done(err)
	}
	runSteps(finish, p.readHolds, p.requireResponsibility, func(done func(error)) { runSteps(done, p.selectSteps()...) })
}

func (p *pass) selectSteps() []step {
	switch stage := p.getStage(); {
	case p.ClusterConfig.HasPlaceholderGateway() && len(p.causes) == 0:
		return []step{p.confirmEpochs, p.releaseHolds}
	case p.ClusterConfig.HasPlaceholderGateway() && stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
		return []step{p.readLostDecisions, p.beginManualHolds, p.recordDecisions, p.openCommandGate, p.confirmEpochs, p.finishComparison}
	case len(p.causes) == 0 && p.supplied == nil && (!p.hasOwnLoss() || slices.Equal(p.attestedEpochs, p.epochs)):
		return []step{p.requireOwnStatement, p.requireExpiredCalls, p.confirmEpochs, p.releaseHolds}
	case len(p.causes) == 0:
		return []step{
			p.requireOwnStatement, p.selectComparison, p.compareListing, p.readCandidateRecords, p.detectLoss, p.markIntents,
			p.requireLastPart, p.requireCompleteListing, p.confirmEpochs, p.releaseHolds,
		}
	case stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING:
		return []step{
			p.readLostDecisions, p.beginManualHolds, p.recordDecisions, p.openCommandGate, p.requireOwnStatement, p.selectComparison,
			p.compareListing, p.readCandidateRecords, p.reopenRecords, p.recordPayments, p.markIntents,
			p.requireLastPart, p.requireCompleteListing, p.markRecords, p.confirmEpochs, p.finishComparison,
		}
	case stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE:
		return []step{p.openCommandGate, func(done func(error)) {
			done(errors.New("the hold is manual; see 'quorate effects lost', and then run 'quorate effects release'"))
		}}
	}
	return []step{p.openCommandGate, p.requireStableStage, p.requireSettledDecisions, p.deliverPayments, p.requireAllClosed, p.releaseHolds}
}

func (p *pass) readHolds(done func(error)) {
	startTime := p.Loop.GetElapsed()
	p.readStatuses(func(err error) {
		if p.statusDuration = p.Loop.GetElapsed() - startTime; err != nil {
			done(err)
			return
		}
		p.recordHeldTime()
		p.requireCheckedArchive(done)
	})
}

// heldPeriod is a time in which this node has seen no change of the epochs, or of the holds.
type heldPeriod struct {
	description string
	startTime   time.Duration
}

// recordHeldTime lets the last calls expire while the partitions compare their cold starts with the archive.
func (p *pass) recordHeldTime() {
	description := fmt.Append(nil, p.epochs)
	for _, hold := range p.holds {
		description = fmt.Appendln(description, hold != nil, hold.GetSinceUnixNanos(), hold.GetPeerFenceUnixNanos())
	}
	// A manual hold can begin again after a release that this node has not seen.
	if string(description) != p.held.description || len(p.causes) > 0 {
		p.held = heldPeriod{string(description), p.Loop.GetElapsed()}
	}
}

func (p *pass) requireCheckedArchive(done func(error)) {
	if partition := slices.IndexFunc(p.holds, (*wire.PaymentHold).GetIsArchiveUnchecked); partition >= 0 {
		done(fmt.Errorf("partition %d has not compared its cold start with the archive yet", partition))
		return
	}
	done(nil)
}

func (p *pass) readStatuses(done func(error)) {
	if !p.ClusterConfig.HasPlaceholderGateway() {
		p.scope = p.Client.GetScope(p.gateway)
	}
	count := p.ClusterConfig.Placement.GetPartitionCount()
	p.epochs, p.holds, p.outboxes = make([]uint64, count), make([]*wire.PaymentHold, count), make([][]*wire.OutboxState, count)
	p.activeCodeHashes, p.expiries = make([]map[string][]byte, count), make([][]*wire.ExpiryStatus, count)
	p.runForEach(count, func(partition int, done func(error)) {
		createRequest := func() *wire.Request {
			// A leader from before a cold start can outlive it, and would report no hold.
			operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{ConfirmLeadership: true}}
			return &wire.Request{Group: uint32(partition), Operation: operation}
		}
		p.sendWithRetries(createRequest, done, func(response *wire.Response) { done(p.addStatus(partition, response.GetPartitionStatus())) })
	}, done)
}

func (p *pass) addStatus(partition int, status *wire.PartitionStatus) error {
	// A partition that has not compared its channels may still have to halt, or to finish a transaction.
	if !status.GetServing() {
		return fmt.Errorf("partition %d does not serve", partition)
	}
	p.epochs[partition], p.outboxes[partition], p.activeCodeHashes[partition] = status.Epoch, status.Outboxes, status.ActiveCodeHashes
	p.expiries[partition] = status.Expiries
	for _, expiry := range status.Expiries {
		p.expiredKeyUnixNanos = max(p.expiredKeyUnixNanos, expiry.ExpiredKeyUnixNanos)
	}
	for _, outbox := range status.Outboxes {
		p.addCauses(outbox.Hold.GetCauses()...)
		if outbox.Gateway == p.gateway.Name {
			p.holds[partition] = outbox.Hold
			p.hasOtherScope = p.hasOtherScope || hasOtherScope(p.gateway, outbox, p.scope)
		}
	}
	return nil
}

func (p *pass) addCauses(causes ...string) {
	p.causes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.causes, causes))))
}

// hasOtherScope reports whether a held outbox may have had a key scope other than scope in the period of its loss.
func hasOtherScope(gateway *config.Gateway, outbox *wire.OutboxState, scope uint64) bool {
	switch {
	case outbox.Hold == nil:
		return false
	case outbox.Matching.GetManualHold().GetHasOtherScope() || gateway.LostScopes.HasOtherScope(scope, outbox.Hold.SinceUnixNanos):
		return true
	}
	return outbox.HasSeveralScopesSince(outbox.Hold.SinceUnixNanos) || outbox.KeyScope > wire.ScopeUnused && outbox.KeyScope != scope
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

// getLossStart returns the earliest log time at which a held partition's kept history ends.
func (p *pass) getLossStart() (unixNanos int64) {
	for _, hold := range p.holds {
		unixNanos = wire.SelectEarlierStart(unixNanos, hold.GetSinceUnixNanos())
	}
	return unixNanos
}

// findLowestHeldPartition returns -1 if there is no hold.
func (p *pass) findLowestHeldPartition() int {
	return slices.IndexFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil })
}

// hasOwnLoss is false if each hold is for a peer whose payments have been matched, or the gateway was added after that.
func (p *pass) hasOwnLoss() bool {
	return slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold != nil && !hold.IsForPeer })
}

// getStage returns the earliest stage of the holds.
func (p *pass) getStage() wire.ManualHoldStage {
	stage := wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING
	for _, hold := range p.holds {
		if hold != nil {
			stage = min(stage, hold.Stage)
		}
	}
	return stage
}

// requireResponsibility ends the pass unless this node has an unmatched statement, or leads the lowest held partition.
func (p *pass) requireResponsibility(done func(error)) {
	lowest := p.findLowestHeldPartition()
	if lowest < 0 {
		p.lastError = ""
	}
	if lowest < 0 || len(p.causes) > 0 || !slices.Equal(p.attestedEpochs, p.epochs) {
		p.attestedEpochs = nil
	}
	if p.getStage() > wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING {
		p.supplied, p.comparison, p.decisions = nil, nil, nil
	}
	if p.wasResponsible = p.isResponsible(); !p.wasResponsible {
		p.suspendComparison()
		done(errNothingToDo)
		return
	}
	done(nil)
}

func (p *pass) isResponsible() bool {
	lowest := p.findLowestHeldPartition()
	return lowest >= 0 && (p.supplied != nil || p.attestedEpochs != nil || slices.Contains(p.ListHoldingPartitions(), group.ID(lowest)))
}

// checkContinuation precedes each page, so that a superseded pass ends.
func (p *pass) checkContinuation() error {
	if !p.isResponsible() || p.readingDeadline != 0 && p.Loop.GetElapsed() >= p.readingDeadline {
		return errNothingToDo
	}
	return nil
}

// requireExpiredCalls keeps a release without a listing from preceding the last call of the earlier history.
func (p *pass) requireExpiredCalls(done func(error)) {
	if p.hasOwnLoss() && p.Loop.GetUnixNanos() < getRequiredPeriod(p.holds).untilUnixNanos {
		done(errNothingToDo)
		return
	}
	done(nil)
}

// confirmEpochs precedes the end of a comparison. readHolds is not atomic, so a hold's PeerFenceUnixNanos can
// be that of a cold start which followed the peer's own status, and which this pass has not matched.
func (p *pass) confirmEpochs(done func(error)) {
	if !slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool { return hold.GetPeerFenceUnixNanos() != 0 }) {
		done(nil)
		return
	}
	current := &pass{gatewayMatcher: p.gatewayMatcher}
	runSteps(done, current.readHolds, func(done func(error)) {
		if !slices.Equal(current.epochs, p.epochs) {
			done(errNothingToDo) // The next pass compares the current holds.
			return
		}
		done(nil)
	})
}

// commitOnHeldPartitions commits the step that createStep returns for each hold. The lowest
// partition is last, so that it keeps the responsibility and the stored listing until the end.
func (p *pass) commitOnHeldPartitions(createStep func(partition int, hold *wire.PaymentHold) *wire.MatchingStep, done func(error)) {
	lowest := p.findLowestHeldPartition()
	commitOnPartition := func(partition int, done func(error)) {
		if p.holds[partition] == nil {
			done(nil)
			return
		}
		p.commitStep(partition, createStep(partition, p.holds[partition]), done, func(*wire.Response) { done(nil) })
	}
	runSteps(done, func(done func(error)) {
		p.runForEach(len(p.holds)-lowest-1, func(offset int, done func(error)) { commitOnPartition(lowest+1+offset, done) }, done)
	}, func(done func(error)) { commitOnPartition(lowest, done) })
}

func (p *pass) releaseHolds(done func(error)) {
	p.commitOnHeldPartitions(func(partition int, hold *wire.PaymentHold) *wire.MatchingStep {
		return &wire.MatchingStep{Step: &wire.MatchingStep_Release{Release: &wire.HoldRelease{
			Epoch: p.epochs[partition], ClusterId: p.ClusterConfig.ID,
			PeerFenceUnixNanos: hold.PeerFenceUnixNanos, StatementDigest: hold.StatementDigest,
		}}}
	}, func(err error) {
		if err == nil {
			stepReleaseHold.Record()
			p.comparison = nil
			p.Logger.Info("payments are matched and resume", "gateway", p.gateway.Name)
		}
		done(err)
	})
}
