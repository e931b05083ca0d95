package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestFewRequestsAreHeldOnceAnElectionIsOverdue(t *testing.T) {
	f := newRouterFixture(t, 0)
	f.send(newCommand(), newCommand())
	require.Empty(t, f.responses)
	f.scheduler.RunFor(requestTimeout)
	f.responses = nil
	f.send(newCommand(), newCommand(), newQuery(false))
	require.Len(t, f.responses, 2)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, f.responses[0].Code)
	f.setLeader(2)
	f.send(newCommand(), newCommand())
	require.Len(t, f.nodes[2].responders, 3)
}

func TestNodeInAMinorityHoldsNoRequest(t *testing.T) {
	f := newRouterFixture(t, 0)
	f.nodes[1].router.SetInMinority(true)
	f.send(newCommand())
	require.Len(t, f.responses, 1)
	f.requireAnswer(wire.Code_CODE_UNAVAILABLE)
}
