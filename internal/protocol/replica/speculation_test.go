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

// sizedWriter executes entries that each write byteCount bytes.
type sizedWriter struct {
	group.Speculator
	overlay   *storage.Overlay
	byteCount int
}

func (w *sizedWriter) Execute(entry group.Entry) (uint64, error) {
	w.overlay.Set([]byte("row"), make([]byte, w.byteCount))
	return entry.Index, nil
}

func (*sizedWriter) CommitExecuted() {}

func (*sizedWriter) RollBack(uint64) error { return nil }

// speculatingFollower gives a test the apply loop's part of a follower, and the next entries of its log.
type speculatingFollower struct {
	*applier
	t           *testing.T
	application *testApplication
	writer      *sizedWriter
	entries     []*raftpb.Entry
}

func newSpeculatingFollower(t *testing.T, entryCount uint64, entryBytes int) *speculatingFollower {
	c, _ := startIdleCluster(t)
	m := c.machines[1]
	f := &speculatingFollower{applier: &m.replica.applier, t: t, application: m.application}
	f.writer = &sizedWriter{overlay: m.replica.config.State.GetOverlay(), byteCount: entryBytes}
	f.speculator = f.writer
	for offset := range entryCount {
		f.entries = append(f.entries, &raftpb.Entry{Index: new(m.application.applied.Index + 1 + offset), Term: new(m.application.applied.Term)})
	}
	return f
}

func (f *speculatingFollower) requireExecuted(expectedIndex uint64, appended []*raftpb.Entry) {
	f.t.Helper()
	index, digest := f.executeEntries(appended)
	require.Equal(f.t, []uint64{expectedIndex, expectedIndex}, []uint64{index, digest})
}

// halfLimitBytes is half of the limit on a node's uncommitted writes.
const halfLimitBytes = 64 << 20

func TestEntriesBehindALargeUncommittedOneWaitForTheirCommit(t *testing.T) {
	t.Parallel()
	f := newSpeculatingFollower(t, 4, halfLimitBytes)
	f.requireExecuted(f.entries[0].GetIndex(), f.entries[:2])
	f.requireExecuted(0, f.entries[2:3])
	f.application.applied.Index++
	f.applyEntries(f.entries[:3], false)
	require.Equal(t, f.entries[2].GetIndex(), f.application.applied.Index)
	f.requireExecuted(f.entries[3].GetIndex(), f.entries[3:])
}

func TestExecutionOnAppendResumesWhileDeferredEntriesAreUncommitted(t *testing.T) {
	t.Parallel()
	f := newSpeculatingFollower(t, 4, halfLimitBytes)
	f.requireExecuted(f.entries[0].GetIndex(), f.entries[:3])
	f.writer.byteCount = 1
	f.application.applied.Index++
	f.applyEntries(f.entries[:2], false)
	f.requireExecuted(f.entries[3].GetIndex(), f.entries[3:])
	require.Len(t, f.executed, 2)
}

func TestRollBackDiscardsDeferredEntries(t *testing.T) {
	t.Parallel()
	f := newSpeculatingFollower(t, 3, halfLimitBytes)
	f.requireExecuted(f.entries[0].GetIndex(), f.entries)
	f.applyEntries(f.entries[:1], false)
	f.rollBack()
	f.requireExecuted(f.entries[1].GetIndex(), f.entries[1:2])
	require.Len(t, f.executed, 1)
}
