package partition

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestLoweringTheRequestTimeoutDoesNotShortenAHold(t *testing.T) {
	const longTimeout = config.Duration(time.Hour)
	for _, isLogged := range []bool{true, false} {
		cluster := newTestCluster(t, 1, 1, 1)
		cluster.config.ID = "restored"
		c := attachArchive(t, cluster)
		gateway := &c.config.Gateways[0]
		shortTimeout := gateway.RequestTimeout
		if isLogged {
			gateway.RequestTimeout = longTimeout
		} else {
			c.config.IsRestored, c.config.PredecessorRequestTimeout = true, longTimeout
		}
		c.call(c.newCommand("emit:a/1:claim", "a/1"))
		c.RunFor(10 * time.Second)
		lastCallUnixNanos := c.GetUnixNanos()
		gateway.RequestTimeout = shortTimeout
		c.RunFor(10 * time.Second)
		c.loseUnarchivedEntries()
		require.Greater(t, c.group.getLeader().paymentHolds.ListPaymentHolds()[0].StatementUntilUnixNanos, lastCallUnixNanos+int64(longTimeout), isLogged)
	}
}

// Old disks bring the old credential back. The bank keeps the keys of each credential apart.
func TestColdStartWithAnEarlierCredentialRepeatsNoPayment(t *testing.T) {
	for _, archiveErr := range []error{nil, errors.New("outage")} {
		c := matchedCluster{newArchivedCluster(t)}
		c.config.Gateways[0].LookupURL = "simulated"
		c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
			if call.IsLookup || c.credentialIndex == 0 {
				return &executor.Reply{Status: http.StatusUnauthorized}
			}
			return nil
		}
		c.call(c.newCommand("emit:a/1:claim", "a/1"))
		c.RunFor(10 * time.Second)
		c.archiveErr, c.credentialIndex, c.gateway.Bank.Settings.DropResponsePercent = archiveErr, 1, 100
		c.RunFor(20 * time.Second)

		c.archiveErr, c.credentialIndex, c.gateway.Bank.Settings.DropResponsePercent, c.gateway.InterceptCall = nil, 0, 0, nil
		c.loseUnarchivedEntries()
		c.releaseHold()
		c.RunFor(time.Minute)
		require.Equal(t, 1, c.countPayments(), archiveErr)
		require.Zero(t, c.getOutbox().PendingCount)
	}
}
