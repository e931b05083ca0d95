package matching

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// rejectionRetryPeriod is how long after a rejection the same version is asked again. A resubmitted command may have
// changed its answer.
const rejectionRetryPeriod = 15 * time.Second

const (
	repeatedDetail = "the gateway lists this key more than once, or an operator has resolved it with another body"
	// operatorDetailPrefix keeps a record from the modules, also if a later comparison lacks it, until a listing has its key.
	operatorDetailPrefix = "not in the gateway's listing: "
)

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
	open := p.listOpenRecords()
	var changed []*wire.LostPayment
	// A locked entity delays only its own payments, which stay open for the next pass.
	deliverAll := func(done func(error)) {
		p.runForEach(len(open), func(index int, done func(error)) {
			record, previousDetail := open[index], open[index].Detail
			p.deliverPayment(record, func(err error) {
				if record.State != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN || record.Detail != previousDetail {
					changed = append(changed, record)
				}
				done(err)
			})
		}, done)
	}
	// The progress is recorded even if one entity was locked.
	deliverAll(func(deliveryErr error) {
		runSteps(
			done,
			p.markSubjects,
			func(done func(error)) { p.writeRecords(changed, done) },
			func(done func(error)) { done(deliveryErr) },
		)
	})
}

// deliverPayment updates record. The module is asked before a resubmission
// counts, because an earlier delivery may have committed without an answer.
func (p *pass) deliverPayment(record *wire.LostPayment, done func(error)) {
	payment := p.comparison.candidates[record.Key]
	if payment == nil {
		// The record is from an earlier listing.
		payment = &candidate{body: record.Body, isRepeated: record.Detail == repeatedDetail}
		if strings.HasPrefix(record.Detail, operatorDetailPrefix) {
			payment.operatorDetail = record.Detail
		}
	}
	keepOpen := func(detail string) {
		if record.Detail = detail; payment.hasSameBody && !payment.isRepeated {
			record.State, record.Detail = wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED, ""
		}
		done(nil)
	}
	target, err := p.findReceiver(record)
	switch {
	case payment.isRepeated:
		keepOpen(repeatedDetail)
	case payment.operatorDetail != "":
		keepOpen(payment.operatorDetail)
	case err != nil:
		keepOpen(err.Error())
	case payment.rejectedCodeHash == target.codeHash && p.Loop.GetElapsed() < payment.retryTime && !payment.hasSameBody:
		done(nil)
	default:
		step := &wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: target.delivery}}
		skipIfBusy := func(err error) {
			if errors.Is(err, errBusy) {
				err = nil
			}
			done(err)
		}
		p.commitStep(target.partition, step, skipIfBusy, func(response *wire.Response) {
			if response.Rejection != nil {
				payment.rejectedCodeHash, payment.retryTime = target.codeHash, p.Loop.GetElapsed()+rejectionRetryPeriod
				keepOpen(
					fmt.Sprintf("module %s rejected it with %.64s", target.delivery.Module, response.Rejection.Code),
				)
				return
			}
			result := &wire.LostPaymentResult{}
			err := result.UnmarshalVT(response.Result)
			if err == nil {
				record.State, record.Detail = wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, ""
				record.Effect, record.DeclinesHeld = target.delivery.Effect, !result.SendsHeld
				subject := &wire.PaymentSubject{Module: target.delivery.Module, Effect: record.Effect, Fields: result.SubjectFields}
				p.addSubjectMark(subject, record.Body)
			}
			done(err)
		})
	}
}

// findReceiver requires that exactly one deployed effect of the gateway has the payment's fields.
func (p *pass) findReceiver(record *wire.LostPayment) (*receiver, error) {
	modules := p.Cluster.GetCatalog()
	var (
		owner      *wire.CatalogModule
		effect     *wire.Effect
		matchCount int
	)
	for _, module := range modules.GetWireCatalog().GetModules() {
		if active := modules.GetVersion(module.ActiveCodeHash); active != nil {
			for _, declared := range active.Manifest.Effects {
				if _, err := schema.EncodeJSON(
					declared.Payload,
					record.Body,
				); err == nil &&
					declared.Gateway == p.gateway.Name {
					owner, effect, matchCount = module, declared, matchCount+1
				}
			}
		}
	}
	if matchCount != 1 {
		return nil, fmt.Errorf("%d deployed effects have the fields of its body, expected 1", matchCount)
	}
	if effect.LostPaymentHandler == "" {
		return nil, fmt.Errorf("effect %s of module %s has no lost-payment handler", effect.Name, owner.Name)
	}
	if err := p.checkReceiverVersion(owner, modules.GetVersion(owner.ActiveCodeHash).Manifest); err != nil {
		return nil, err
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
