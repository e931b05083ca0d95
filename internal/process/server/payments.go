package server

import (
	"cmp"
	"net/http"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func (s *Server) getPayments(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input, firstKey := parameters{request: r}, r.URL.Query().Get("first_key")
	list := &wire.ListEffectsRequest{
		Gateway: r.URL.Query().Get("gateway"), FirstPaymentKey: &firstKey, Limit: uint32(input.getNumber("limit", 0, maxEffectListLimit)),
	}
	if list.Gateway == "" || max(len(list.Gateway), len(firstKey)) > schema.MaxNameBytes {
		input.fail("parameter gateway has %d bytes and first_key %d, expected 1 to %d and at most %[3]d", len(list.Gateway), len(firstKey), schema.MaxNameBytes)
	}
	request := &wire.Request{Operation: &wire.Request_ListEffects{ListEffects: list}}
	response, failure := s.executeOnPartition(&input, request)
	if failure != nil {
		return nil, failure
	}
	return map[string]any{"payments": convertSlice(response.GetEffects().GetPayments(), func(source *wire.TrackedPayment) client.Payment {
		intent := source.Intent
		payment := client.Payment{
			Partition: int(request.Group), Gateway: intent.Gateway, Key: intent.Key, Effect: intent.Effect, Entity: intent.Entity,
			CreatedAt: convertTime(intent.CreatedUnixNanos), LeafIndex: intent.LeafIndex,
			Status: cmp.Or(source.Outcome.FormatName(), "pending"), ChangedAt: convertTime(source.ChangedUnixNanos),
			UnconfirmedSince: convertTime(source.UnconfirmedUnixNanos), Detail: source.Detail,
		}
		if source.NeedsLookup() {
			payment.NextLookupAt = convertTime(source.DueUnixNanos)
			if source.AnnouncedOutcome.IsAfter(source.Outcome) {
				payment.AnnouncedStatus = source.AnnouncedOutcome.FormatName()
			}
		}
		return payment
	})}, nil
}
