// Package listing answers the requests that list the intents, the payments, the failed sends or the jobs of a partition.
package listing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	defaultListedEffects = 100
	maxListedEffects     = 1000
	maxListedEffectBytes = 4 << 20
	// outcomeTimeout is below request.Timeout, so that the list is still answered.
	outcomeTimeout      = request.Timeout - 200*time.Millisecond
	outcomePollInterval = 5 * time.Millisecond
	// No list waits for an attempt that is older than maxAwaitedAttemptAge, since a stranded lock would delay every page.
	maxAwaitedAttemptAge = 5 * time.Second
)

// Lister has no state of its own.
type Lister struct {
	*view.Replica
	// HoldCheckedAnswer also waits until a majority has confirmed the reads.
	HoldCheckedAnswer func(*request.Request, *wire.Response, *corepb.ReadSet)
	// KnowsGateway reports whether the leader knows a gateway.
	KnowsGateway func(name string) bool
}

// ServeEffectList answers with a page of intents, or of a scan for matching.
func (l *Lister) ServeEffectList(r *request.Request, operation *wire.ListEffectsRequest) {
	if l.IsLeading() && operation.Gateway != "" && !l.KnowsGateway(operation.Gateway) {
		l.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "gateway is not configured")
		return
	}
	if operation.Scan != nil {
		l.serveMatchingScan(r, operation)
		return
	}
	if operation.Limit > maxListedEffects {
		l.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "limit is %d, expected at most %d", operation.Limit, maxListedEffects)
		return
	}
	limit := int(operation.Limit)
	if limit == 0 {
		limit = defaultListedEffects
	}
	readList := func(awaitsOutcome bool) {
		list := &wire.EffectList{AwaitsOutcome: awaitsOutcome}
		reads := l.GetMachine().RecordReads(func() {
			if operation.FirstPaymentKey != nil {
				list.Payments = listPayments(l.GetMachine(), operation, limit)
			} else {
				list.Intents = listIntents(l.GetMachine(), operation, limit)
			}
		})
		if l.CheckMachine() {
			l.HoldCheckedAnswer(r, &wire.Response{Detail: &wire.Response_Effects{Effects: list}}, reads)
		}
	}
	l.RunWhenCurrent(r, func() {
		if operation.Pending {
			l.awaitOutcomes(r, l.Status.Term, l.GetMachine().GetHolds().ListParticipantHolds(), readList)
		} else {
			readList(false)
		}
	})
}

// awaitOutcomes runs read once the partition has logged the outcomes of undecided. Their receipts may precede r, and their intents follow that.
// An operator needs the list most while an outcome is missing, so read then runs without it.
func (l *Lister) awaitOutcomes(r *request.Request, term uint64, undecided *holds.ParticipantHolds, read func(awaitsOutcome bool)) {
	switch {
	case r.IsAnswered():
	case !l.IsLeading() || l.Status.Term != term:
		l.Requests.Redirect(r)
	case undecided.HaveEnded(l.GetMachine().GetHolds()):
		read(false)
	case l.Loop.GetElapsed()-r.Arrival >= outcomeTimeout,
		undecided.HasAttemptBefore(l.GetMachine().GetHolds(), l.Loop.GetUnixNanos()-int64(maxAwaitedAttemptAge)):
		read(true)
	default:
		l.Loop.PostAfter(outcomePollInterval, func() { l.awaitOutcomes(r, term, undecided, read) })
	}
}

func (l *Lister) serveMatchingScan(r *request.Request, operation *wire.ListEffectsRequest) {
	l.RunWhenCurrent(r, func() {
		list := &wire.EffectList{}
		reads := l.GetMachine().RecordReads(func() { list.Page = l.GetMachine().GetLostHistory().ScanForMatching(operation.Gateway, operation.Scan) })
		if l.CheckMachine() {
			l.HoldCheckedAnswer(r, &wire.Response{Detail: &wire.Response_Effects{Effects: list}}, reads)
		}
	})
}

// ServeFailedSendList answers with a page of failed sends.
func (l *Lister) ServeFailedSendList(r *request.Request, operation *wire.ListFailedSendsRequest) {
	l.RunWhenCurrent(r, func() {
		detail := &wire.Response_FailedSends{}
		reads := l.GetMachine().RecordReads(func() { detail.FailedSends = l.GetMachine().GetSends().ListFailedSends(operation.Cursor) })
		if l.CheckMachine() {
			l.HoldCheckedAnswer(r, &wire.Response{Detail: detail}, reads)
		}
	})
}

// ServeJobList answers with a page of jobs.
func (l *Lister) ServeJobList(r *request.Request, operation *wire.ListJobsRequest, isHoldingPayments bool) {
	l.RunWhenCurrent(r, func() {
		detail := &wire.Response_Jobs{}
		reads := l.GetMachine().RecordReads(func() { detail.Jobs = l.GetMachine().GetJobs().Owner.ListJobs(operation, isHoldingPayments) })
		if l.CheckMachine() {
			l.HoldCheckedAnswer(r, &wire.Response{Detail: detail}, reads)
		}
	})
}

// listIntents returns up to limit intents of each selected gateway, in order of sequence.
// No gateway has an unlisted intent up to the last of them, so the next page starts after that sequence.
func listIntents(machine *core.Machine, selection *wire.ListEffectsRequest, limit int) (intents []*wire.Intent) {
	outboxes, lastSequence := machine.GetOutboxes(), uint64(math.MaxUint64)
	for _, outbox := range outboxes.ListOutboxes() {
		if selection.Gateway != "" && selection.Gateway != outbox.Gateway {
			continue
		}
		intentCount, byteCount := 0, 0
		outboxes.ScanIntents(outbox.Gateway, selection.Pending, selection.FirstSequence, func(intent *wire.Intent) bool {
			machine.GetLostHistory().DescribeForOperator(intent)
			intents, intentCount, byteCount = append(intents, intent), intentCount+1, byteCount+intent.SizeVT()
			// The gateways share the size limit of the response.
			if intentCount >= limit || byteCount*len(outboxes.ListOutboxes()) >= maxListedEffectBytes {
				lastSequence = min(lastSequence, intent.Sequence)
			}
			return intent.Sequence < lastSequence
		})
	}
	slices.SortStableFunc(intents, func(a, b *wire.Intent) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return slices.DeleteFunc(intents, func(intent *wire.Intent) bool { return intent.Sequence > lastSequence })
}
