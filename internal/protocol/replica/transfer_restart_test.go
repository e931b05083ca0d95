package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestTransferContinuesAfterARestart(t *testing.T) {
	for name, selectMachine := range map[string]func(*slowTransfer) *machine{
		"sender":   func(c *slowTransfer) *machine { return c.getLeader() },
		"receiver": func(c *slowTransfer) *machine { return c.receiver },
	} {
		t.Run(name, func(t *testing.T) {
			c := startSlowTransfer(t)
			c.RunFor(20 * time.Second)
			require.False(t, c.receiver.getStatus().CaughtUp)
			require.Len(t, c.transfers, 1)
			restartMachines(selectMachine(c))
			c.chunkInterval = 0
			c.waitUntilHealthy()
			knownbug.ExpectFailure(t, "snapshot_restarts_with_either_end", func() error {
				if len(c.transfers) > 1 {
					return fmt.Errorf("%d transfers have begun, expected 1", len(c.transfers))
				}
				return nil
			})
		})
	}
}
