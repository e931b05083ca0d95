package matching

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/executor/simgateway"
	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/internal/wire"
)

func TestKnownBugOneFailedStepRepeatsTheWholePass(t *testing.T) {
	isHoldReleased := func(failsEverySecondStep bool) bool {
		p := newHeldPartition()
		bank, stepCount := simgateway.New(p.Scheduler), 0
		p.pay(bank, "K", `{}`, 0)
		p.startMatcher(bank)
		p.interceptRequest = func(request *wire.Request) *wire.Response {
			if request.GetEffectOperation().GetMatching() != nil && failsEverySecondStep {
				if stepCount++; stepCount%2 == 0 {
					return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
				}
			}
			return nil
		}
		p.keys, p.intents = []string{"K"}, []*wire.ScannedIntent{{Key: "K", Body: []byte(`{}`)}}
		for range 5 {
			p.runForAMinute()
		}
		return p.hold == nil
	}
	require.True(t, isHoldReleased(false))
	knownbug.ExpectFailure(t, "lost_message_repeats_matching", func() error {
		if !isHoldReleased(true) {
			return errors.New("the hold lasts over 5 minutes, although one retry of each step would succeed")
		}
		return nil
	})
}
