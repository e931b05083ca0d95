package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

type segmentReplyRecorder struct {
	network.Network
	repliesByNode map[group.NodeID]*corepb.SegmentReply
}

func (r *segmentReplyRecorder) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	if decoded := (&corepb.PeerMessage{}); decoded.UnmarshalVT(message.Payload) == nil && decoded.SegmentReply != nil {
		r.repliesByNode[to] = decoded.SegmentReply
	}
	return r.Network.Send(to, lane, message)
}

// A leader of the fifth release ignores a reply unless it repeats the epoch and the mark of its request.
func TestFollowerRefusesToWriteTheSegmentOfAnOldLeader(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	follower := c.groups[0].replicas[1]
	recorder := &segmentReplyRecorder{Network: follower.view.Network, repliesByNode: map[group.NodeID]*corepb.SegmentReply{}}
	follower.view.Network = recorder
	mark := &corepb.ArchiveMark{AfterIndex: 1, LastIndex: 2, TreeSize: 3}
	follower.Receive(1, wire.Marshal(&corepb.PeerMessage{SegmentRequest: &corepb.SegmentRequest{Epoch: 7, Mark: mark}}))
	c.RunFor(transitDelay)
	require.True(t, proto.Equal(recorder.repliesByNode[1], &corepb.SegmentReply{Epoch: 7, Mark: mark}), "%v", recorder.repliesByNode)
}
