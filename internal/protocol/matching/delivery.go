package matching

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// rejectionRetryPeriod is how long after a rejection the same version is asked again. A resubmitted command may have
// changed its answer.
const rejectionRetryPeriod = 15 * time.Second

// rejection is a version's last refusal of a lost payment. That version is asked again at retryTime.
type rejection struct {
	codeHash  string
	retryTime time.Duration
}

// receiver is the handler that can take a lost payment.
type receiver struct {
	delivery  *wire.LostPaymentDelivery
	partition int
	codeHash  string
}

// deliverPayments tries to close every open record.
func (p *pass) deliverPayments(done func(error)) {
	if p.Cluster.GetCatalog() == nil {
		done(errors.New("the module catalog is not loaded yet"))
		return
	}
	maps.DeleteFunc(p.rejectionByKey, func(_ string, rejected rejection) bool { return p.Loop.GetElapsed() >= rejected.retryTime })
	isOpenPayment := func(record *wire.LostPayment) bool { return isOpen(record) && !isDecision(record) }
	p.runForRecordChunks(new([]byte), isOpenPayment, p.deliverChunk, done)
}

func (p *pass) deliverChunk(done func(error)) {
	open, payments := p.listRecords(isOpen), map[string]*candidate{}
	for _, record := range open {
		payments[record.Key] = &candidate{body: record.Body}
	}
	var (
		changed     []*wire.LostPayment
		marks       = wire.IntentMarkList{HeldSinceUnixNanos: p.getLossStart()}
		deliveryErr error
	)
	deliverAll := func(done func(error)) {
		p.runForEach(len(open), func(index int, done func(error)) {
			record, previous := open[index], wire.Marshal(open[index])
			p.deliverPayment(record, payments[record.Key], &marks, func(err error) {
				if !bytes.Equal(previous, wire.Marshal(record)) {
					changed = append(changed, record)
				}
				done(err)
			})
		}, func(err error) {
			deliveryErr = err // The other deliveries are recorded first.
			done(nil)
		})
	}
	// The marks precede the closing of the records, because no later pass asks the module again.
	markPartitions := func(done func(error)) {
		p.runForEach(len(p.holds), func(partition int, done func(error)) { p.writeMarks(partition, &marks, done) }, done)
	}
	runSteps(func(err error) { done(cmp.Or(err, deliveryErr)) },
		func(done func(error)) { p.scanIntents(payments, done) }, p.readOtherRecords, deliverAll, markPartitions,
		func(done func(error)) { p.writeRecords(changed, done) })
}

// deliverPayment updates record, and adds what its handler says that it covers to marks.
// payment describes the present intents with its key.
func (p *pass) deliverPayment(record *wire.LostPayment, payment *candidate, marks *wire.IntentMarkList, done func(error)) {
	target, err := p.findReceiver(record)
	isMissing, rejected := record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING, p.rejectionByKey[record.Key]
	sharedState, sharedDetail := p.findSharedState(record, err == nil)
	switch {
	case record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_UNLISTED:
		record.Detail = cmp.Or(record.Detail, "the last listing or statement lacks this key")
	case record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_REPEATED:
		record.Detail = "the gateway lists this key more than once"
	case record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_POSSIBLY_EXPIRED:
		record.Detail = "its key may have expired, so it may not be lost; check it against your records, and book it only if it is"
	case isMissing && (payment.hasSameBody || p.sharesListing(payment.otherGateway)): // The intent's callback books it.
		record.State, record.Detail = wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED, ""
	case sharedDetail != "":
		record.State, record.Detail = sharedState, sharedDetail
	case wire.IsAbridgedBody(record.Body):
		record.Detail = fmt.Sprintf("its body has more than %d bytes, so no handler can take it; get it from the gateway, and book it", wire.MaxPaymentBodyBytes)
	case err != nil:
		record.Detail = err.Error()
	case rejected.codeHash != target.codeHash || p.Loop.GetElapsed() >= rejected.retryTime:
		target.delivery.RequiresUnusedKey = isMissing && !payment.hasIntent() && !record.HasOtherBody
		p.runHandler(record, target, marks, done)
		return
	}
	done(nil)
}

func (p *pass) runHandler(record *wire.LostPayment, target *receiver, marks *wire.IntentMarkList, done func(error)) {
	// A locked entity delays only its own payments, which stay open for the next pass.
	skipIfBusy := func(err error) {
		if errors.Is(err, ErrBusy) {
			record.Detail, err = err.Error(), nil
		}
		done(err)
	}
	step := &wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: target.delivery}}
	p.commitStep(target.partition, step, skipIfBusy, func(response *wire.Response) {
		if response.Rejection != nil {
			p.rejectionByKey[record.Key] = rejection{target.codeHash, p.Loop.GetElapsed() + rejectionRetryPeriod}
			record.Detail = fmt.Sprintf("module %s rejected it with %.64s", target.delivery.Module, response.Rejection.Code)
			done(nil)
			return
		}
		result := &wire.LostPaymentResult{}
		err := result.UnmarshalVT(response.Result)
		if err == nil {
			record.State, record.Detail, record.Effect = wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, "", target.delivery.Effect
			addSubjectMark(marks, &wire.PaymentSubject{Module: target.delivery.Module, Effect: record.Effect, Fields: result.SubjectFields}, record.Body)
			replaced := slices.Concat(marks.ReplacedEffects, p.listEffectsOfOtherVersions(target.delivery))
			if !result.SendsHeld {
				replaced = append(replaced, record.Effect)
			}
			slices.Sort(replaced)
			marks.ReplacedEffects = slices.Compact(replaced)
		}
		done(err)
	})
}

// findEffects returns the number of deployed effects of gateway that have the fields of body, and the last one.
func findEffects(modules *catalog.Catalog, gateway string, body []byte) (owner *wire.CatalogModule, effect *wire.Effect, matchCount int) {
	for _, module := range modules.GetWireCatalog().GetModules() {
		if active := modules.GetVersion(module.ActiveCodeHash); active != nil {
			for _, declared := range active.Manifest.Effects {
				if _, err := schema.EncodeJSON(declared.Payload, body); err == nil && declared.Gateway == gateway {
					owner, effect, matchCount = module, declared, matchCount+1
				}
			}
		}
	}
	return owner, effect, matchCount
}

// findReceiver requires that exactly one deployed effect of the gateway has the payment's fields.
func (p *pass) findReceiver(record *wire.LostPayment) (*receiver, error) {
	modules := p.Cluster.GetCatalog()
	owner, effect, matchCount := findEffects(modules, p.gateway.Name, record.Body)
	if matchCount != 1 {
		return nil, fmt.Errorf("%d deployed effects have the fields of its body, expected 1", matchCount)
	}
	if effect.LostPaymentHandler == "" {
		return nil, fmt.Errorf("effect %s of module %s has no lost-payment handler", effect.Name, owner.Name)
	}
	handler := modules.GetVersion(owner.ActiveCodeHash).GetHandler(effect.LostPaymentHandler)
	request, entity, err := encodeRequest(handler, record)
	if err != nil {
		return nil, fmt.Errorf("its body is not a valid request of %s/%s", owner.Name, handler.Name)
	}
	return &receiver{
		delivery: &wire.LostPaymentDelivery{
			Key:     record.Key,
			Module:  owner.Name,
			Effect:  effect.Name,
			Request: request,
		},
		partition: int(p.ClusterConfig.Placement.GetPartition(entity)),
		codeHash:  string(owner.ActiveCodeHash),
	}, nil
}

func encodeRequest(handler *schema.Handler, record *wire.LostPayment) (request []byte, entity string, err error) {
	document, err := json.Marshal(map[string]any{"key": record.Key, "payload": json.RawMessage(record.Body)})
	if err == nil {
		request, err = schema.EncodeJSON(handler.Request, document)
	}
	if err != nil {
		return nil, "", err
	}
	accesses, err := handler.Resolve(request)
	if err != nil {
		return nil, "", err
	}
	return request, accesses[0].Entity, nil
}
