package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// digestRecorder is the Speculator of a leader that executes an entry at its commit.
type digestRecorder struct {
	group.Speculator
	application *testApplication
	// appliedIndexes holds, for the index of each digest, the last applied entry at its arrival.
	appliedIndexes map[uint64]uint64
}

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
	// The next entry counts as posted, like one that the applier has left for its commit.
	r.speculator, r.member.speculation = recorder, &speculation{term: r.member.term, firstIndex: index, postedIndex: index}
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

// largeWriter executes entries that each write 2 MiB.
type largeWriter struct {
	group.Speculator
	overlay *storage.Overlay
}

func (w largeWriter) Execute(entry group.Entry) (uint64, error) {
	w.overlay.Set([]byte("large"), make([]byte, 2<<20))
	return entry.Index, nil
}

func (largeWriter) CommitExecuted() {}

func TestEntriesBehindALargeUncommittedOneWaitForTheirCommit(t *testing.T) {
	c, _ := startIdleCluster(t)
	follower := c.machines[1]
	a, state, applied := &follower.replica.applier, follower.replica.config.State, follower.application.applied
	a.speculator = largeWriter{overlay: state.GetOverlay()}
	var entries []*raftpb.Entry
	for offset := range uint64(4) {
		entries = append(entries, &raftpb.Entry{Index: new(applied.Index + 1 + offset), Term: &applied.Term})
	}
	requireExecuted := func(expectedIndex uint64, appended []*raftpb.Entry) {
		index, digest := a.executeEntries(appended)
		require.Equal(t, []uint64{expectedIndex, expectedIndex}, []uint64{index, digest})
	}
	requireExecuted(entries[0].GetIndex(), entries[:2])
	a.applyEntries(entries[:1], false)
	follower.application.applied.Index++
	requireExecuted(0, entries[2:3])
	a.applyEntries(entries[1:3], false)
	require.Equal(t, entries[2].GetIndex(), follower.application.applied.Index)
	requireExecuted(entries[3].GetIndex(), entries[3:])
}
