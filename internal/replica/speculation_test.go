package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

// digestRecorder is the Speculator of a leader that has not yet learned that it may execute on append.
type digestRecorder struct {
	group.Speculator
	application *testApplication
	// appliedIndexes holds, for the index of each digest, the last applied entry at its arrival.
	appliedIndexes map[uint64]uint64
}

func (*digestRecorder) MayExecuteOnAppend() bool { return false }

func (d *digestRecorder) ReceiveDigests(_ uint64, digests []group.FollowerDigest) {
	for _, digest := range digests {
		d.appliedIndexes[digest.Index] = d.application.applied.Index
	}
}

func TestLeaderThatExecutesAtCommitGetsDigestsAfterTheirEntry(t *testing.T) {
	c, _ := startIdleCluster(t)
	leader := c.machines[0]
	recorder := &digestRecorder{application: leader.application, appliedIndexes: map[uint64]uint64{}}
	r, index := leader.replica, leader.application.applied.Index+1
	r.speculator = recorder
	// Every follower has confirmed the last entry, so the next digests wait for the next commit.
	for _, peer := range r.member.leadership.peers {
		peer.postedDigestIndex = index - 1
	}
	executed := &replicapb.ExecutedEntry{Term: r.member.term, Index: index}
	c.machines[1].replica.send(r.recovery.GetRaftID(), network.LaneNormal, &replicapb.Envelope{ExecutedEntry: executed})
	c.proposeAndRead()
	c.RunFor(time.Millisecond)
	require.Equal(t, map[uint64]uint64{index: index}, recorder.appliedIndexes)
}
