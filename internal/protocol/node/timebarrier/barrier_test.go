package timebarrier

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

type countingNetwork struct{ messageCount int }

func (n *countingNetwork) Send(group.NodeID, network.Lane, network.Message) bool {
	n.messageCount++
	return true
}

// offerReads holds readCount answers within a second, while no member replies. It returns the greatest number that were unanswered at once.
func offerReads(t *testing.T, nodeCount, readCount int) (messageCount, maxUnansweredCount int) {
	scheduler, sent, members := simloop.NewScheduler(1), &countingNetwork{}, &wire.Topology{}
	for index := range nodeCount {
		members.Nodes = append(members.Nodes, &wire.TopologyNode{Id: uint32(index + 1)})
	}
	barrier := New(Config{
		Loop: scheduler.NewProcess().NewLoop("router"), Network: sent, GetTopology: func() *wire.Topology { return members },
		ReadTrustedClock: func() (int64, bool) { return scheduler.GetUnixNanos(), true },
	})
	answerCount := 0
	for index := range readCount {
		answer := &heldAnswer{scheduler.GetUnixNanos(), &wire.Response{}, func(*wire.Response) { answerCount++ }}
		barrier.holdAnswer(answer, scheduler.GetElapsed()+timeout)
		scheduler.RunFor(time.Second / time.Duration(readCount))
		maxUnansweredCount = max(maxUnansweredCount, index+1-answerCount)
	}
	messageCount = sent.messageCount
	scheduler.RunFor(timeout)
	require.Equal(t, readCount, answerCount)
	require.Empty(t, barrier.answers)
	return messageCount, maxUnansweredCount
}

func TestMessageRateDoesNotGrowWithTheCluster(t *testing.T) {
	const readCount, maxMessagesPerSecond = 1000, 5000
	for _, nodeCount := range []int{5, 300} {
		messageCount, _ := offerReads(t, nodeCount, readCount)
		require.LessOrEqual(t, messageCount, maxMessagesPerSecond+nodeCount, "%d nodes", nodeCount)
	}
}

func TestReadsBesideASilentNodeStayWithinATenantsUnfinishedRequests(t *testing.T) {
	const readCount, maxUnfinishedCount = 400, 128
	_, unansweredCount := offerReads(t, 3, readCount)
	knownbug.ExpectFailure(t, "time_reads_fill_tenant_requests", func() error {
		if unansweredCount >= maxUnfinishedCount {
			return fmt.Errorf("%d of %d reads a second are unanswered at once, and a tenant may have %d", unansweredCount, readCount, maxUnfinishedCount)
		}
		return nil
	})
}
