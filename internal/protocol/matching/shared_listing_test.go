package matching

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

const sharedBody = `{"id":"1"}`

// sharedBank is one partition with the gateways "bank" and "wires", which both list the payment K.
type sharedBank struct {
	*heldPartition
	wires             *heldPartition
	deliveredGateways []string
}

func newSharedBank() *sharedBank {
	b := &sharedBank{heldPartition: newHeldPartition(), wires: newHeldPartition()}
	b.wires.gateway.Name, b.modules = "wires", newCatalogWithLostPaymentHandler()
	b.hold.SinceUnixNanos, b.wires.hold.SinceUnixNanos = b.GetUnixNanos(), b.GetUnixNanos()
	return b
}

// addWireEffect adds an effect of "wires" whose payload has one field with that name.
func (b *sharedBank) addWireEffect(field string) {
	manifest := b.modules.Modules[0].Versions[0].Manifest
	effect, handler := manifest.Effects[0].CloneVT(), manifest.Handlers[0].CloneVT()
	effect.Name, effect.Gateway, effect.LostPaymentHandler, handler.Name = "wire", "wires", "book_wire", "book_wire"
	effect.Payload = []*wire.Field{schematest.NewString(1, field)}
	handler.Request[1].Fields, handler.Entities[0].IdTemplate = effect.Payload, "{payload."+field+"}"
	manifest.Effects, manifest.Handlers = append(manifest.Effects, effect), append(manifest.Handlers, handler)
}

func (b *sharedBank) Handle(request *wire.Request, respond func(*wire.Response)) {
	operation := request.GetEffectOperation()
	if operation.GetMatching().GetDeliver() != nil {
		b.deliveredGateways = append(b.deliveredGateways, operation.Gateway)
	}
	switch {
	case request.GetPartitionStatus() != nil:
		b.wires.Handle(request, func(other *wire.Response) {
			b.heldPartition.Handle(request, func(response *wire.Response) {
				status := response.GetPartitionStatus()
				status.Outboxes = append(status.Outboxes, other.GetPartitionStatus().Outboxes...)
				respond(response)
			})
		})
	case operation.GetGateway() == "wires" || request.GetListEffects().GetGateway() == "wires":
		b.wires.Handle(request, respond)
	default:
		b.heldPartition.Handle(request, respond)
	}
}

func (b *sharedBank) runMatcher() {
	New(Config{
		Cluster: b, Loop: b.NewProcess().NewLoop("matching"), Logger: slog.New(slog.DiscardHandler),
		Client:                scriptedGateway{"": `{PERIOD,"payment_count":1,"payments":[{"idempotency_key":"K","body":` + sharedBody + `}]}`},
		ClusterConfig:         &config.Cluster{Placement: placement.Table{RootPartitionCount: 1}, Gateways: []config.Gateway{b.gateway, b.wires.gateway}},
		ListHoldingPartitions: func() []group.ID { return []group.ID{0} },
	}).Start()
	b.runForAMinute()
}

func TestKeptIntentOfAnotherGatewayIsNoLostPayment(t *testing.T) {
	for createdOffset, isLost := range map[int64]bool{0: false, 1: true} {
		b := newSharedBank()
		b.wires.intents = []*wire.ScannedIntent{{Key: "K", Body: []byte(sharedBody), IsPending: true, CreatedUnixNanos: b.GetUnixNanos() + createdOffset}}
		b.runMatcher()
		require.Equal(t, isLost, b.records["K"] != nil)
		require.Equal(t, isLost, b.manualHold != nil)
	}
}

func TestLostPaymentThatFitsTwoGatewaysIsBookedOnceByAnOperator(t *testing.T) {
	b := newSharedBank()
	b.addWireEffect("id")
	b.runMatcher()
	require.Empty(t, b.deliveredGateways)
	require.Contains(t, b.records["K"].Detail, "gateway wires lists it too")
	b.wires.records["K"].State = wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN
	b.runForAMinute()
	require.Empty(t, b.deliveredGateways)
	require.Equal(t, []*wire.PaymentHold{nil, nil}, []*wire.PaymentHold{b.hold, b.wires.hold})
}

func TestLostPaymentThatFitsOneGatewayClosesBothRecords(t *testing.T) {
	for wiresListURL, isClosed := range map[string]bool{"simulated": true, "of another bank": false} {
		b := newSharedBank()
		b.addWireEffect("other")
		b.wires.gateway.ListURL = wiresListURL
		b.runMatcher()
		require.Equal(t, []string{"bank"}, b.deliveredGateways)
		require.Equal(t, isClosed, b.wires.hold == nil)
	}
}

func TestLargeBodyIsComparedByItsDigest(t *testing.T) {
	createBody := func(text string, spaceCount int) string {
		return fmt.Sprintf(`{%s"id":"%s"}`, strings.Repeat(" ", spaceCount), text)
	}
	const largeBytes = 3 << 20
	largeText := strings.Repeat("x", largeBytes)
	for _, test := range []struct {
		listed, emitted string
		isLost          bool
	}{
		{createBody(largeText, 1), createBody(largeText, 0), false},
		{createBody("x", largeBytes), createBody("x", 0), false},
		{createBody(largeText+"y", 0), createBody(largeText, 0), true},
	} {
		p := newHeldPartition()
		p.modules, p.intents = newCatalogWithLostPaymentHandler(), []*wire.ScannedIntent{{Key: "K", Body: wire.AbridgePaymentBody([]byte(test.emitted))}}
		p.startMatcher(scriptedGateway{"": `{PERIOD,"payment_count":1,"payments":[{"idempotency_key":"K","body":` + test.listed + `}]}`})
		require.Equal(t, test.isLost, p.hold != nil)
		require.Equal(t, test.isLost, slices.Contains(strings.Fields(p.records["K"].GetDetail()), "handler"))
	}
}
