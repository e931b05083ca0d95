package successor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestRestoredNodeOutlastsTheRestartOfAPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restartStart, restartEnd, stopTime = 20 * time.Second, 29 * time.Second, time.Minute
		watch := newTestWatch(nil, &config.Node{Cluster: config.Cluster{ID: "original-1"}}, "")
		require.NoError(t, watch.waitForPredecessors(t.Context(), func() map[string]string {
			clusterIDByURL := map[string]string{"reused": "original-1"}
			if uptime := watch.getUptime(); uptime < restartStart || restartEnd <= uptime && uptime <= stopTime {
				clusterIDByURL["old"] = "original"
			}
			return clusterIDByURL
		}))
		require.Equal(t, stopTime+config.PredecessorStopTime, watch.getUptime())
	})
}
