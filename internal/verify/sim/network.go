package sim

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

const (
	maxNodeCount    = 9
	maxMessageDelay = 3 * time.Second
)

// linkState holds the faults of the network.
type linkState struct {
	// blockCounts[from][to] counts the partitions that cut a link.
	blockCounts [maxNodeCount + 1][maxNodeCount + 1]int
	// faultRate is the probability of each of loss, long delay and duplication.
	faultRate float64
	// lastArrivals orders the messages of each lane that no fault affects.
	lastArrivals [maxNodeCount + 1][maxNodeCount + 1][network.LaneCount]time.Duration
	// raftFilter may be nil.
	raftFilter *raftFilter
}

func (l *linkState) isBlocked(from, to group.NodeID) bool { return l.blockCounts[from][to] > 0 }

func (s *simulation) drawLatency() time.Duration {
	return 200*time.Microsecond + s.drawDuration(time.Millisecond)
}

func (s *simulation) addToDigest(payload []byte) {
	var header [8]byte
	binary.BigEndian.PutUint64(header[:], uint64(s.GetElapsed()))
	_, _ = s.digest.Write(header[:])
	_, _ = s.digest.Write(payload)
}

// getCanonicalPayload sorts the one map in any message, a status's code hashes, which is encoded in random order.
func getCanonicalPayload(message network.Message) []byte {
	response := &wire.Response{}
	if message.Kind != network.KindResponse || response.UnmarshalVTUnsafe(message.Payload) != nil || response.GetPartitionStatus() == nil {
		return message.Payload
	}
	canonical, _ := proto.MarshalOptions{Deterministic: true}.Marshal(response)
	return canonical
}

func isCheckpointReport(message network.Message) bool {
	envelope := &replicapb.Envelope{}
	return message.Kind == network.KindReplica && envelope.UnmarshalVTUnsafe(message.Payload) == nil && envelope.DigestReport.GetHashComparison().GetKeepsState()
}

// Send implements network.Network.
func (m *machine) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	s := m.simulation
	s.addToDigest(getCanonicalPayload(message))
	if message.Kind == network.KindPartition {
		s.verifier.verifyAttemptNumbers(message.Payload)
	}
	m.verifyReleasedMessage(message)
	m.countLargeAppend(message)
	s.regions.verifyCommit(m.id, message)
	transitDelay, isLost := s.regions.drawTransit(m.id, to)
	links, receiver := &s.links, s.machines[to-1]
	clusterID := s.cluster.ID
	deliver := func() {
		if s.cluster.ID == clusterID { // The transport refuses the nodes of another cluster.
			receiver.deliverInput(func() { receiver.node.Receive(m.id, message) })
		}
	}
	scheduleLate := func() {
		s.Schedule(s.drawDuration(drawElement(s.random, 10*time.Millisecond, 200*time.Millisecond, maxMessageDelay)), deliver)
	}
	switch draw := s.random.Float64(); {
	case to == m.id:
		s.Schedule(0, deliver)
		return true
	case s.dropsCheckpointReports && isCheckpointReport(message):
		return true
	case receiver.node == nil || links.isBlocked(m.id, to):
		return s.drawChance(0.5) // The sender may not know that the connection has failed.
	case links.interceptRaftMessage(m.id, to, lane, message, deliver):
		return true
	case isLost || draw < links.faultRate:
		s.counts[counterMessageLost]++
		return true
	case draw < 2*links.faultRate:
		s.counts[counterMessageReordered]++
		scheduleLate()
		return true
	case draw < 3*links.faultRate && message.Kind != network.KindRequest && message.Kind != network.KindResponse:
		s.counts[counterMessageDuplicated]++
		scheduleLate()
	}
	arrival := &links.lastArrivals[m.id][to][lane]
	*arrival = max(*arrival, s.GetElapsed()+transitDelay+s.drawLatency()+m.getHeartbeatDelay(message))
	s.Schedule(*arrival-s.GetElapsed(), deliver)
	return true
}
