package server

// A request that names no gateway covers all of them if it only reads or restricts. Any other needs a single one.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// randomIDOffset is the index of the first byte of a UUIDv7 that follows its time, version and variant.
const randomIDOffset = 9

func (s *Server) listGateways() []string {
	return slices.Sorted(slices.Values(s.backend.Describe().Gateways))
}

// listKnownGateways returns those of the node's config and of its modules.
func listKnownGateways(description *wire.ClusterDescription) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(description.Gateways, listModuleGateways(description)))))
}

// listModuleGateways uses the node's own catalog, so that a pause does not depend on the control group.
func listModuleGateways(description *wire.ClusterDescription) (gateways []string) {
	for _, module := range description.GetCatalog().GetModules() {
		for _, version := range module.Versions {
			for _, effect := range version.GetManifest().GetEffects() {
				gateways = append(gateways, effect.Gateway)
			}
		}
	}
	slices.Sort(gateways)
	return slices.Compact(gateways)
}

// selectGateways returns the gateways that operation addresses, or records a failure in input. It extends a pause of all to later ones,
// and names those that a resume must leave paused.
func (s *Server) selectGateways(input *parameters, operation *wire.EffectOperation) []string {
	if operation.Action == wire.EffectAction_EFFECT_ACTION_RESUME {
		operation.KnownGateways = listKnownGateways(s.backend.Describe())
	}
	if operation.Gateway != "" {
		return []string{operation.Gateway}
	}
	gateways := s.listGateways()
	if operation.Action == wire.EffectAction_EFFECT_ACTION_PAUSE {
		operation.PausesLaterGateways, gateways = true, listKnownGateways(s.backend.Describe())
	}
	if len(gateways) == 0 || len(gateways) > 1 && operation.Action != wire.EffectAction_EFFECT_ACTION_PAUSE {
		input.fail("field gateway is missing, expected one of %q", gateways)
	}
	return gateways
}

// operateGateways applies operation to all gateways at once, and returns the response for the first if all have succeeded.
func (s *Server) operateGateways(
	ctx context.Context, partition uint32, gateways []string, operation *wire.EffectOperation,
) (*wire.Response, *problem) {
	responses, failures := make([]*wire.Response, len(gateways)), make([]*problem, len(gateways))
	var requests sync.WaitGroup
	for index, gateway := range gateways {
		single := operation.CloneVT()
		if single.Gateway = gateway; index > 0 {
			// A retry derives the same ID.
			digest := sha256.Sum256(slices.Concat(operation.OperationId, []byte(gateway)))
			copy(single.OperationId[randomIDOffset:], digest[:])
		}
		request := &wire.Request{Group: partition, Operation: &wire.Request_EffectOperation{EffectOperation: single}}
		requests.Go(func() { responses[index], failures[index] = s.execute(ctx, request, requestTimeout) })
	}
	requests.Wait()
	failure := cmp.Or(failures...)
	isDifferent := func(other *problem) bool { return other == nil || other.code != failure.code }
	if failure != nil && slices.ContainsFunc(failures, isDifferent) {
		return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "not every gateway has confirmed the operation; gateway %s: %s",
			gateways[slices.Index(failures, failure)], failure.detail)
	}
	return responses[0], failure
}

// getAllLostPayments pages through one gateway after another. Its cursor is that of a gateway, a dot, and that gateway.
func (s *Server) getAllLostPayments(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	cursor, firstGateway, _ := strings.Cut(r.URL.Query().Get("cursor"), ".")
	gateways := s.listGateways()
	if len(gateways) == 0 {
		gateways = []string{config.PlaceholderGateway}
	}
	gateways = slices.DeleteFunc(gateways, func(gateway string) bool { return gateway < firstGateway })
	for index, gateway := range gateways {
		page, failure := s.fetchLostPayments(r, gateway, cursor)
		switch cursor = ""; {
		case failure != nil:
			return nil, failure
		case page.NextCursor != "":
			page.NextCursor += "." + gateway
		case len(page.Payments) == 0:
			continue
		case index+1 < len(gateways):
			page.NextCursor = "." + gateways[index+1]
		}
		return page, nil
	}
	return client.LostPaymentPage{Payments: []client.LostPayment{}}, nil
}
