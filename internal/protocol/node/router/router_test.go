package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
)

// scriptedNode is a router whose replica of partition 0 answers when a test tells it to.
type scriptedNode struct {
	fixture      *routerFixture
	id           group.NodeID
	router       *Router
	isRefusing   bool
	responders   []func(*wire.Response)
	messageCount int
}

func (n *scriptedNode) Handle(_ *wire.Request, respond func(*wire.Response)) {
	n.responders = append(n.responders, respond)
}

func (n *scriptedNode) Send(to group.NodeID, _ network.Lane, message network.Message) bool {
	f := n.fixture
	if f.nodes[to].isRefusing {
		return false
	}
	n.messageCount++
	f.scheduler.Schedule(time.Millisecond, func() {
		receive := f.nodes[to].router.ReceiveResponse
		if message.Kind == network.KindRequest {
			receive = f.nodes[to].router.ServeForwards
		}
		require.NoError(f.t, receive(n.id, message.Payload))
	})
	return true
}

// answer ends the oldest attempt that reached this node.
func (n *scriptedNode) answer(code wire.Code) {
	require.NotEmpty(n.fixture.t, n.responders)
	respond := n.responders[0]
	n.responders = n.responders[1:]
	respond(&wire.Response{Code: code})
	n.fixture.settle()
}

// routerFixture sends requests through node 1.
type routerFixture struct {
	t         *testing.T
	scheduler *simloop.Scheduler
	nodes     [4]*scriptedNode
	responses []*wire.Response
}

func newRouterFixture(t *testing.T, leader group.NodeID) *routerFixture {
	f := &routerFixture{t: t, scheduler: simloop.NewScheduler(1)}
	for id := group.NodeID(1); id <= 3; id++ {
		f.startNode(id)
	}
	f.setLeader(leader)
	return f
}

func (f *routerFixture) startNode(id group.NodeID) {
	n := &scriptedNode{fixture: f, id: id}
	groups := directory.New(&config.Cluster{Placement: placement.Table{RootPartitionCount: 2}})
	groups.FindGroup(0).Hosted.Store(&directory.Hosted{Service: n})
	n.router = New(id, f.scheduler.NewProcess().NewLoop("router"), n, groups)
	f.nodes[id] = n
}

func (f *routerFixture) settle() { f.scheduler.RunFor(3 * scanInterval) }

func (f *routerFixture) setLeader(leader group.NodeID) {
	for _, n := range f.nodes[1:] {
		n.router.directory.FindGroup(0).Status.Store(&group.Status{Leader: leader, CaughtUp: true})
		n.router.NotifyLeaderChange()
	}
	f.settle()
}

func (f *routerFixture) send(requests ...*wire.Request) {
	for _, request := range requests {
		request.Tag = 77
		f.nodes[1].router.Handle(request, func(response *wire.Response) { f.responses = append(f.responses, response) })
	}
	f.settle()
}

// requireAnswer waits until 2 s after the start, and checks that there was exactly one answer.
func (f *routerFixture) requireAnswer(expected wire.Code) {
	f.t.Helper()
	f.scheduler.RunFor(2*time.Second - f.scheduler.GetElapsed())
	require.Len(f.t, f.responses, 1)
	require.Equal(f.t, expected, f.responses[0].Code, f.responses[0].Message)
	require.Equal(f.t, uint64(77), f.responses[0].Tag)
	router := f.nodes[1].router
	require.Empty(f.t, router.calls)
	require.Empty(f.t, router.attempts)
	require.Zero(f.t, router.heldCount.Load()+router.heldBytes.Load())
}

func newCommand() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Command{Command: &wire.Command{}}}
}

func newQuery(isSession bool) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{SessionConsistency: isSession}}}
}

func TestLocalLeaderIsCalledWithoutLoopHop(t *testing.T) {
	f := newRouterFixture(t, 1)
	f.nodes[1].router.Handle(newCommand(), func(response *wire.Response) { f.responses = append(f.responses, response) })
	f.nodes[1].responders[0](&wire.Response{})
	require.Equal(t, uint32(1), f.responses[0].LeaderNode)
}

func TestForwardsInOneBatch(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.send(newCommand(), newCommand(), newQuery(false))
	require.Equal(t, 1, f.nodes[1].messageCount)
	require.Len(t, f.nodes[2].responders, 3)
	f.nodes[2].answer(wire.Code_CODE_OK)
	require.Equal(t, uint32(2), f.responses[0].LeaderNode)
}

func TestCommandOutcomes(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		leader   group.NodeID
		script   func(f *routerFixture)
		expected wire.Code
	}{
		{"no leader", 0, func(*routerFixture) {}, wire.Code_CODE_UNAVAILABLE},
		{"silent remote leader", 2, func(*routerFixture) {}, wire.Code_CODE_OUTCOME_UNKNOWN},
		{"stuck local leader", 1, func(*routerFixture) {}, wire.Code_CODE_OUTCOME_UNKNOWN},
		{"definite refusal", 2, func(f *routerFixture) { f.nodes[2].answer(wire.Code_CODE_OVERLOADED) }, wire.Code_CODE_OVERLOADED},
		{"leader elected while held", 0, func(f *routerFixture) {
			f.setLeader(3)
			f.nodes[3].answer(wire.Code_CODE_NOT_LEADER)
			f.nodes[3].answer(wire.Code_CODE_OK)
		}, wire.Code_CODE_OK},
		{"leader never reachable", 0, func(f *routerFixture) {
			f.nodes[2].isRefusing = true
			f.setLeader(2)
		}, wire.Code_CODE_UNAVAILABLE},
		{"refused by old leader, then no leader", 1, func(f *routerFixture) {
			f.setLeader(0)
			f.nodes[1].answer(wire.Code_CODE_NOT_LEADER)
		}, wire.Code_CODE_UNAVAILABLE},
		{"resent past a silent leader", 2, func(f *routerFixture) {
			f.setLeader(3)
			f.nodes[3].answer(wire.Code_CODE_NOT_LEADER)
			f.nodes[3].answer(wire.Code_CODE_OK)
			f.nodes[2].answer(wire.Code_CODE_OK)
		}, wire.Code_CODE_OK},
		{"new leader refuses while old one is silent", 2, func(f *routerFixture) {
			f.setLeader(1)
			f.nodes[1].answer(wire.Code_CODE_OVERLOADED)
		}, wire.Code_CODE_OUTCOME_UNKNOWN},
		{"old leader refuses while new one works", 1, func(f *routerFixture) {
			f.setLeader(2)
			f.nodes[1].answer(wire.Code_CODE_OVERLOADED)
			f.nodes[2].answer(wire.Code_CODE_OK)
		}, wire.Code_CODE_OK},
		{"deposed leader had proposed, new one refuses", 2, func(f *routerFixture) {
			f.setLeader(0)
			f.nodes[2].answer(wire.Code_CODE_OUTCOME_UNKNOWN)
			f.setLeader(3)
			f.nodes[3].answer(wire.Code_CODE_INVALID_REQUEST)
		}, wire.Code_CODE_OUTCOME_UNKNOWN},
		{"leader disconnects", 2, func(f *routerFixture) {
			f.nodes[2].isRefusing = true
			f.nodes[1].router.NotifyDisconnect(2)
		}, wire.Code_CODE_OUTCOME_UNKNOWN},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newRouterFixture(t, testCase.leader)
			f.send(newCommand())
			testCase.script(f)
			f.requireAnswer(testCase.expected)
		})
	}
}

func TestUnansweredReadIsUnavailable(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.send(newQuery(false))
	f.requireAnswer(wire.Code_CODE_UNAVAILABLE)
}

func TestSessionQueryTriesLocalReplicaThenLeader(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.send(newQuery(true))
	require.Empty(t, f.nodes[2].responders)
	f.nodes[1].answer(wire.Code_CODE_UNAVAILABLE)
	f.nodes[2].answer(wire.Code_CODE_OK)
	f.requireAnswer(wire.Code_CODE_OK)
}

func TestRootRequestIsNeverForwarded(t *testing.T) {
	for partition, expected := range []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_NOT_FOUND, wire.Code_CODE_NOT_FOUND} {
		f := newRouterFixture(t, 2)
		f.send(&wire.Request{Group: uint32(partition), Operation: &wire.Request_Root{Root: &wire.RootRequest{}}})
		if partition == 0 {
			f.nodes[1].answer(wire.Code_CODE_NOT_LEADER)
		}
		f.requireAnswer(expected)
		require.Zero(t, f.nodes[1].messageCount)
	}
}

func TestResponseToEarlierProcessIsIgnored(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.nodes[1].router.Handle(newCommand(), func(*wire.Response) {})
	f.settle()
	f.startNode(1)
	f.setLeader(2)
	f.send(newCommand())
	f.nodes[2].answer(wire.Code_CODE_OK)
	f.nodes[2].answer(wire.Code_CODE_TOO_OLD)
	f.requireAnswer(wire.Code_CODE_TOO_OLD)
}

func TestHeldRequestsAreBounded(t *testing.T) {
	f := newRouterFixture(t, 0)
	payload := make([]byte, 1<<20)
	for range maxHeldBytes / len(payload) {
		request := newCommand()
		request.GetCommand().Payload = payload
		f.nodes[1].router.Handle(request, func(response *wire.Response) { f.responses = append(f.responses, response) })
	}
	require.Len(t, f.responses, 1)
	require.Equal(t, wire.Code_CODE_OVERLOADED, f.responses[0].Code)

	other := newCommand()
	other.Caller, other.GetCommand().Payload = wire.NewCaller("other", "", nil), payload
	f.send(other)
	require.Len(t, f.responses, 1, "another caller still has a share")
}

func TestNodeInAMinorityAnswersWithSlackForAStarvedProcessor(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.send(newCommand())
	f.nodes[1].router.SetInMinority(true)
	f.scheduler.RunFor(1600*time.Millisecond + scanInterval - f.scheduler.GetElapsed())
	require.Len(t, f.responses, 1)
	f.requireAnswer(wire.Code_CODE_OUTCOME_UNKNOWN)
}
