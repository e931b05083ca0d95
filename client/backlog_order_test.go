package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// No answer follows a finished call, so releasing one would leave the others to the probes.
func TestBacklogSkipsFinishedCalls(t *testing.T) {
	refused, unsent, finished := &call{}, &call{}, &call{isFinished: true}
	b := &backlog{refused: []*call{finished, refused, finished}, unsent: []*call{finished, unsent, finished, finished}}
	for _, expected := range []*call{refused, unsent} {
		require.Same(t, expected, b.findFirstCall())
		b.removeFirstCall()
	}
	require.Nil(t, b.findFirstCall())
}

// With no reachable node, startAttempt calls done. So the first call's done runs between two attempts of one release.
func TestReleasedCallsPrecedeProbesAndNewCalls(t *testing.T) {
	for name, heldCount := range map[string]int{"probe": 3, "new call": 2} {
		connection := &Client{config: Config{DisableRetries: true, OverloadTimeout: time.Hour}, lifetime: t.Context(), slots: make(chan struct{}, 4)}
		connection.router.seeds = []*node{{}}
		connection.router.isDirectRoutingDisabled = true
		connection.router.topology.Store(&topology{pacers: make([]partitionPacer, 1)})
		b := &connection.router.topology.Load().pacers[0].backlog
		b.isActive.Store(true)
		b.credit, b.isProbeScheduled = 1, true

		var order []int
		var startCall func(index int)
		startCall = func(index int) {
			connection.slots <- struct{}{}
			pending := &call{client: connection, slotPool: connection.slots, request: &wire.Request{}, done: func(*Result, error) {
				if order = append(order, index); index == 0 {
					startCall(heldCount)
					b.runProbe()
					b.runProbe()
				}
			}}
			pending.start(t.Context(), time.Hour)
		}
		for index := range heldCount {
			startCall(index)
		}
		b.runProbe()
		assert.Equal(t, []int{0, 1, 2, 3}[:heldCount+1], order, name)
		assert.False(t, b.isActive.Load(), name)
	}
}
