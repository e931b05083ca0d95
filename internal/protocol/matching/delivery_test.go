package matching

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func newCatalogWithLostPaymentHandler() *wire.Catalog {
	payload, codeHash := []*wire.Field{schematest.NewString(1, "id")}, bytes.Repeat([]byte{1}, 32)
	manifest := &wire.Manifest{
		Module: "payer", EntityTypes: []*wire.EntityType{{Name: "account"}},
		Effects: []*wire.Effect{{Name: "payout", Gateway: "bank", Payload: payload, LostPaymentHandler: "book"}},
		Handlers: []*wire.Handler{{
			Name: "book", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, HiddenFromClients: true,
			Request: []*wire.Field{
				schematest.NewString(1, "key"), {Number: 2, Name: "payload", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: payload},
			},
			Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: "{payload.id}"}},
		}},
	}
	return &wire.Catalog{Modules: []*wire.CatalogModule{{
		Name: manifest.Module, ActiveCodeHash: codeHash, Versions: []*wire.ModuleVersion{{CodeHash: codeHash, Manifest: manifest}},
	}}}
}

func TestLockedEntityDelaysOnlyItsOwnLostPayment(t *testing.T) {
	p := newHeldPartition()
	bank := simgateway.New(p.Scheduler)
	p.modules = newCatalogWithLostPaymentHandler()
	for index := range 4 * maxConcurrency {
		p.pay(bank, fmt.Sprint(index), `{"id": "1"}`, 0)
	}
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if request.GetEffectOperation().GetMatching().GetDeliver().GetKey() == "0" {
			return &wire.Response{Code: wire.Code_CODE_OVERLOADED}
		} else if request.GetPartitionStatus() != nil && p.records["0"].GetDetail() != "" {
			return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE} // Only one pass delivers.
		}
		return nil
	}
	p.startMatcher(bank)
	require.Len(t, p.records, 4*maxConcurrency)
	require.Len(t, (&pass{records: p.records}).listRecords(isOpen), 1)
	require.NotNil(t, p.hold)
}

func TestHeldIntentsOfEveryEntityAreMarkedUnlessTheHandlerSendsThem(t *testing.T) {
	for sendsHeld, expectedEffects := range map[bool][]string{false: {"payout"}, true: nil} {
		p := newHeldPartition()
		bank, sinceUnixNanos := simgateway.New(p.Scheduler), p.GetUnixNanos()
		p.modules, p.hold.SinceUnixNanos = newCatalogWithLostPaymentHandler(), sinceUnixNanos
		p.pay(bank, "first", `{"id": "1"}`, 0)
		p.pay(bank, "second", `{"id": "2"}`, 0)
		var replacedEffects []string
		p.interceptRequest = func(request *wire.Request) *wire.Response {
			step := request.GetEffectOperation().GetMatching()
			if step.GetDeliver() != nil {
				return &wire.Response{Result: wire.Marshal(&wire.LostPaymentResult{SendsHeld: sendsHeld})}
			}
			if step.GetMark().GetHeldSinceUnixNanos() == sinceUnixNanos {
				replacedEffects = append(replacedEffects, step.GetMark().ReplacedEffects...)
			}
			return nil
		}
		p.startMatcher(bank)
		require.Nil(t, p.hold)
		require.Equal(t, expectedEffects, replacedEffects)
	}
}
