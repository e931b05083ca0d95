package partition

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const (
	slowClockOffset = -200 * time.Millisecond
	timeScript      = "echo:$time"
)

func parseRunTime(t require.TestingT, response *wire.Response) int64 {
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
	unixNanos, err := strconv.ParseInt(string(response.Result), 10, 64)
	require.NoError(t, err)
	return unixNanos
}

func TestSessionReadOnASlowFollowerKeepsItsTime(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Third, version.Fourth} {
		c := newTestClusterAtVersion(t, 1, 1, 3, protocolVersion)
		follower := c.groups[0].replicas[1]
		follower.setClock(slowClockOffset, true)
		c.isLinkCut = func(from, to group.NodeID) bool { return from == 1 && to == 2 }
		first := c.call(newQuery(timeScript, "a/1"))
		second := follower.call(newSessionQuery(first.SessionToken, timeScript, "a/1"))
		require.GreaterOrEqual(t, parseRunTime(t, second), parseRunTime(t, first))
	}
}

func TestSessionTimeNeverDecreases(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		c := newTestCluster(t, 1, 3, 3)
		var token []byte
		var lastUnixNanos int64
		for range 12 {
			entities := rapid.Permutation([]string{"a/1", "b/1", "c/1"}).Draw(property, "entities")[:rapid.IntRange(1, 2).Draw(property, "count")]
			g, nodeIndex := c.groups[entities[0][0]-'a'], rapid.IntRange(0, 2).Draw(property, "node")
			target := g.replicas[nodeIndex]
			target.setClock(rapid.SampledFrom([]time.Duration{0, slowClockOffset}).Draw(property, "offset"), true)
			request := rapid.SampledFrom([]*wire.Request{
				newQuery(timeScript, entities...), newSessionQuery(nil, timeScript, entities[0]), c.newCommand(timeScript, entities...),
			}).Draw(property, "request")
			if !request.GetQuery().GetSessionConsistency() && target != g.getLeader() {
				g.elect(group.NodeID(nodeIndex+1), true)
			}
			request.SessionToken = token
			response := target.call(request)
			unixNanos := parseRunTime(property, response)
			require.GreaterOrEqual(property, unixNanos, lastUnixNanos)
			token, lastUnixNanos = response.SessionToken, unixNanos
		}
	})
}

func TestForgedSessionTimeAffectsNoOtherRequest(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	newForgedCommand := func(unixNanos int64) *wire.Request {
		command := c.newCommand(timeScript, "a/1")
		command.SessionToken = session.Vector{session.NewTimePosition(unixNanos)}.Encode()
		return command
	}
	for _, unixNanos := range []int64{c.GetUnixNanos() + int64(time.Hour), math.MaxInt64, -1} {
		response := c.call(newForgedCommand(unixNanos))
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
		require.Contains(t, response.Message, "session token's time")
	}
	forged := newForgedCommand(c.GetUnixNanos() + int64(request.MaxSessionLead))
	for range flow.MaxUnansweredCount {
		c.start(forged)
		c.RunFor(time.Microsecond)
	}
	startTime := c.GetElapsed()
	for _, request := range []*wire.Request{newQuery(timeScript, "a/1"), c.newCommand(timeScript, "a/1")} {
		unixNanos := parseRunTime(t, c.call(request))
		require.LessOrEqual(t, unixNanos, c.GetUnixNanos())
	}
	require.Less(t, c.GetElapsed()-startTime, request.MaxSessionLead/10)
}

func TestLogTimeOfAWronglyConfirmedClockBlocksNoNewSession(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	leader := c.groups[0].getLeader()
	leader.setClock(time.Hour, true)
	c.call(c.newCommandAt(time.Hour))
	leader.setClock(0, true)
	token := c.call(newQuery(timeScript, "a/1")).SessionToken
	c.requireResult("-", c.call(newSessionQuery(token, "get:b/1:a", "b/1")))
}
