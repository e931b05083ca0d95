package matching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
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

func TestCredentialThatChangesBeforeTheListingKeepsTheHold(t *testing.T) {
	for changeDelay, isHeld := range map[time.Duration]bool{testRequestTimeout: true, 50 * time.Second: false} {
		p := newHeldPartition()
		p.keyScope, p.hold.SinceUnixNanos = simgateway.DefaultScope, p.GetUnixNanos()
		var credentialIndex uint64
		p.Schedule(changeDelay, func() { credentialIndex++ })
		p.startMatcher(simgateway.ScopedClient{Gateway: simgateway.New(p.Scheduler), CredentialIndex: &credentialIndex})
		require.Equal(t, isHeld, p.hold != nil, "change after %s", changeDelay)
	}
}
