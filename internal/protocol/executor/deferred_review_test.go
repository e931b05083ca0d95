package executor_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestNoReviewBeginsWhileASendCanTakeEffect(t *testing.T) {
	for name, changeScope := range map[string]func(*testCluster, *testPartition){
		"same leader": func(c *testCluster, _ *testPartition) { c.nodes[0].credentialIndex = 1 },
		"successor": func(c *testCluster, p *testPartition) {
			c.nodes[1].credentialIndex = 1
			replaceLeader(p, c.nodes[1])
		},
		"successor with a shorter timeout": func(c *testCluster, p *testPartition) {
			c.nodes[1].credentialIndex = 1
			c.config.Gateways[0].RequestTimeout /= 5
			replaceLeader(p, c.nodes[1])
		},
	} {
		for variant, configure := range lookupVariants {
			t.Run(name+", "+variant, func(t *testing.T) {
				c, p := newLedPartition(t, configure)
				var notAfterUnixNanos int64
				c.interceptCall = func(call executor.Call) *executor.Reply {
					if call.IsLookup {
						return nil
					}
					notAfterUnixNanos = call.NotAfterUnixNanos
					return &executor.Reply{Status: http.StatusBadGateway}
				}
				p.addIntents(1)
				require.True(t, c.RunUntil(time.Second, func() bool { return notAfterUnixNanos != 0 }))
				changeScope(c, p)
				require.True(t, c.RunUntil(time.Minute, func() bool { return p.outcomes[0] == needsReview }))
				require.Greater(t, c.GetUnixNanos(), notAfterUnixNanos)
			})
		}
	}
}
