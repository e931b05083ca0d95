package timebarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

type countingNetwork struct{ messageCount int }

func (n *countingNetwork) Send(group.NodeID, network.Lane, network.Message) bool {
	n.messageCount++
	return true
}

func TestMessageRateDoesNotGrowWithTheCluster(t *testing.T) {
	const readCount, maxMessagesPerSecond = 1000, 5000
	for _, nodeCount := range []int{5, 300} {
		scheduler, sent, members := simloop.NewScheduler(1), &countingNetwork{}, &wire.Topology{}
		for index := range nodeCount {
			members.Nodes = append(members.Nodes, &wire.TopologyNode{Id: uint32(index + 1)})
		}
		barrier := New(Config{
			Loop: scheduler.NewProcess().NewLoop("router"), Network: sent, GetTopology: func() *wire.Topology { return members },
			ReadTrustedClock: func() (int64, bool) { return scheduler.GetUnixNanos(), true },
		})
		answerCount := 0
		for range readCount {
			answer := &heldAnswer{scheduler.GetUnixNanos(), &wire.Response{}, func(*wire.Response) { answerCount++ }}
			barrier.holdAnswer(answer, scheduler.GetElapsed()+timeout)
			scheduler.RunFor(time.Second / readCount)
		}
		require.LessOrEqual(t, sent.messageCount, maxMessagesPerSecond+nodeCount, "%d nodes", nodeCount)
		scheduler.RunFor(timeout)
		require.Equal(t, readCount, answerCount)
		require.Empty(t, barrier.answers)
	}
}
