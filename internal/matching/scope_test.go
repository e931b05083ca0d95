package matching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/executor/simgateway"
)

// GetScope implements executor.Client.
func (scriptedGateway) GetScope(*config.Gateway) uint64 { return simgateway.DefaultScope }

func TestListingUnderAnotherCredentialKeepsTheHold(t *testing.T) {
	for recordedScope, isHeld := range map[uint64]bool{simgateway.DefaultScope: false, simgateway.DefaultScope + 1: true} {
		p := newHeldPartition()
		p.keyScope = recordedScope
		p.hold.SinceUnixNanos = p.GetUnixNanos()
		p.startMatcher(scriptedGateway{"": `{PERIOD,"payment_count":0}`})
		require.Equal(t, isHeld, p.hold != nil)
	}
}
