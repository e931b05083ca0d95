package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestHeldOutboxWhoseFirstPaymentWasLostRecordsItsScope(t *testing.T) {
	for _, hasIntent := range []bool{false, true} {
		c := newArchivedCluster(t)
		c.loseAPayment(5 * time.Second)
		if hasIntent {
			require.False(t, c.isNextIntentPaid())
		}
		c.RunFor(5 * time.Second)
		require.True(t, c.group.getLeader().IsHoldingPayments())
		outbox := c.group.getLeader().leader.findOutbox(c.config.Gateways[0].Name)
		require.EqualValues(t, simgateway.DefaultScope, outbox.GetKeyScope())
		require.Zero(t, outbox.ScopeChangedUnixNanos)
	}
}
