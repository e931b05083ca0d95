package matching

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestLostDeploymentMarksTheEffectsOfEarlierVersions(t *testing.T) {
	for name, testCase := range map[string]struct {
		earlierEffects, required, expectedEffects []string
		decisionAge                               time.Duration
	}{
		"same effect":     {earlierEffects: []string{"check", "payout"}},
		"other effect":    {earlierEffects: []string{"check"}, expectedEffects: []string{"check"}},
		"barred version":  {earlierEffects: []string{"check", "payout"}, required: []string{"entity account"}, expectedEffects: []string{"check", "payout"}},
		"of another hold": {earlierEffects: []string{"check"}, decisionAge: time.Hour},
	} {
		p := newHeldPartition()
		bank := simgateway.New(p.Scheduler)
		p.modules, p.hold.SinceUnixNanos = newCatalogWithLostPaymentHandler(), p.GetUnixNanos()
		module, earlier := p.modules.Modules[0], &wire.Manifest{Module: "payer"}
		for _, effect := range testCase.earlierEffects {
			earlier.Effects = append(earlier.Effects, &wire.Effect{Name: effect, Gateway: "bank"})
		}
		module.Versions[0].Manifest.Required = testCase.required
		module.Versions = append(module.Versions, &wire.ModuleVersion{CodeHash: bytes.Repeat([]byte{2}, 32), Manifest: earlier})
		body, err := json.Marshal(ledger.LostDecision{
			Action: actionDeploy, Target: hex.EncodeToString(module.ActiveCodeHash), Time: time.Unix(0, p.GetUnixNanos()).Add(-testCase.decisionAge),
		})
		require.NoError(t, err)
		p.records["deployment"] = &wire.LostPayment{
			Key: "deployment", Kind: wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION, State: wire.LostPaymentState_LOST_PAYMENT_STATE_DECISION, Body: body,
		}
		p.pay(bank, "lost", `{"id": "1"}`, 0)
		var replacedEffects []string
		p.interceptRequest = func(request *wire.Request) *wire.Response {
			step := request.GetEffectOperation().GetMatching()
			if step.GetDeliver() != nil {
				return &wire.Response{Result: wire.Marshal(&wire.LostPaymentResult{SendsHeld: true})}
			}
			replacedEffects = append(replacedEffects, step.GetMark().GetReplacedEffects()...)
			return nil
		}
		p.startMatcher(bank)
		require.Nil(t, p.hold, name)
		require.Equal(t, testCase.expectedEffects, replacedEffects, name)
	}
}
