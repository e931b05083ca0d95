//go:build long

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// The gateway gets one send, so the result does not depend on its memory of the key.
func TestOnlyOneOfTwoRacingRestoresPays(t *testing.T) {
	t.Parallel()
	for name, race := range map[string]struct {
		firstIndex int
		startDelay time.Duration
	}{
		"same moment":                 {0, 0},
		"later one at the wait's end": {0, config.PredecessorStopTime},
		"earlier one starts second":   {1, config.PredecessorStopTime / 2},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2, Gateway: config.Gateway{RequestTimeout: config.Duration(time.Second)}})
			l.waitUntilArchived()
			l.createBackup(l.old.GetClusterFilePath())
			l.queuePayout()
			l.old.Nodes[0].Kill()
			restored := []*restoredNode{l.restoreToNode(), l.restoreToNode()}
			l.setGatewayDown(false)
			require.NoError(t, restored[race.firstIndex].Start())
			time.Sleep(race.startDelay)
			require.NoError(t, restored[1-race.firstIndex].Start())
			waitUntil(t, func() error {
				if _, appliedCount := l.countGatewayCalls(); appliedCount == 0 || restored[0].IsRunning() == restored[1].IsRunning() {
					return fmt.Errorf("%d payments, expected 1 and one running cluster; logs: %s\n%s", appliedCount, restored[0].ReadLogTail(), restored[1].ReadLogTail())
				}
				return nil
			})
			sendCount := 0
			require.NoError(t, gatewaystub.ReadCallLog(l.old.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
				if call.Outcome == gatewaystub.OutcomeApplied || call.Outcome == gatewaystub.OutcomeReplayed {
					sendCount++
				}
				return nil
			}))
			require.Equal(t, 1, sendCount)
		})
	}
}
