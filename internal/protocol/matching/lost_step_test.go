package matching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestHoldEndsAlthoughEverySecondRequestFails(t *testing.T) {
	for name, isAffected := range map[string]func(*wire.Request) bool{
		"step": func(request *wire.Request) bool { return request.GetEffectOperation().GetMatching() != nil },
		"any":  func(*wire.Request) bool { return true },
	} {
		for _, code := range []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN} {
			t.Run(name+"/"+code.String(), func(t *testing.T) {
				p := newHeldPartition()
				bank, requestCount := simgateway.New(p.Scheduler), 0
				p.pay(bank, "K", `{}`, 0)
				p.startMatcher(bank)
				p.interceptRequest = func(request *wire.Request) *wire.Response {
					if isAffected(request) {
						if requestCount++; requestCount%2 == 0 {
							return &wire.Response{Code: code}
						}
					}
					return nil
				}
				p.keys, p.intents = []string{"K"}, []*wire.ScannedIntent{{Key: "K", Body: []byte(`{}`)}}
				p.runForAMinute()
				require.Nil(t, p.hold)
			})
		}
	}
}
