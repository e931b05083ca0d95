package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermissionTakesEffectOnlyOnceItIsStable(t *testing.T) {
	for name, applyChange := range map[string]func(*testCluster, *testPartition){
		"resume":          func(_ *testCluster, p *testPartition) { p.state.PauseChangedUnixNanos++ },
		"credential":      func(c *testCluster, _ *testPartition) { c.nodes[0].credentialIndex = 1 },
		"key retention":   func(c *testCluster, _ *testPartition) { c.config.Gateways[0].KeyRetention /= 2 },
		"request timeout": func(c *testCluster, _ *testPartition) { c.config.Gateways[0].RequestTimeout *= 2 },
	} {
		t.Run(name, func(t *testing.T) {
			c, p := newLedPartition(t, nil)
			p.addIntents(3)
			p.stableState = p.state.CloneVT()
			applyChange(c, p)
			c.RunFor(time.Minute)
			require.Zero(t, c.callCount)
			require.EqualValues(t, c.config.Gateways[0].KeyRetention, p.state.KeyRetentionNanos)
			require.EqualValues(t, c.config.Gateways[0].RequestTimeout, p.state.RequestTimeoutNanos)

			p.stableState = nil
			c.drainAndVerify(time.Second)
			require.Equal(t, 3, p.countOutcomes(applied))
		})
	}
}
