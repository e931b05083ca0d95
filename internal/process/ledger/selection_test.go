package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

func buildCluster(id string) *config.Cluster {
	return &config.Cluster{ID: id, Placement: cluster.Placement, AuditMemberships: []string{"founders of " + id}}
}

func (p *testPartition) writeSegmentAs(writer *config.Cluster, firstUnconfirmedEpoch uint64) error {
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(p, err)
	segment.FirstUnconfirmedEpoch = firstUnconfirmedEpoch
	return p.archive.WriteSegment(p.Context(), segment, writer)
}

func (p *testPartition) requireCurrentEpoch(expectedID uint64) *ledger.Lineage {
	p.Helper()
	lineage, err := p.archive.ReadLineage(p.Context(), 0, 0)
	require.NoError(p, err)
	require.Equal(p, expectedID, lineage.GetEpochID())
	return lineage
}

// eraseClusterID rewrites a lineage as an older release does.
func (p *testPartition) eraseClusterID(epochID uint64) {
	name, record := fmt.Sprintf("ledger/00000/epochs/%016x", epochID), &ledgerpb.Lineage{}
	encoded, err := p.blobs.Read(p.Context(), name)
	require.NoError(p, err)
	require.NoError(p, record.UnmarshalVT(encoded))
	record.ClusterId = ""
	require.NoError(p, p.blobs.Write(p.Context(), name, wire.Marshal(record)))
}

func TestRestoredClusterOutranksALaterEpochOfTheOriginal(t *testing.T) {
	original := newArchivedPartition(t, blobtest.NewDirectory(t))
	restored := original.clonePartition()
	successor := buildCluster(config.MakeSuccessorID(cluster.ID, time.Unix(0, original.unixNanos)))
	original.beginEpoch(9)
	require.NoError(t, original.writeSegmentAs(cluster, 0))
	require.NoError(t, restored.archive.RecordRestore(t.Context(), successor, ledger.Restore{}))
	for epochID := uint64(2); epochID <= 3; epochID++ {
		restored.beginEpoch(epochID)
		require.NoError(t, restored.writeSegmentAs(successor, 2))
		require.EqualValues(t, 9, restored.requireCurrentEpoch(epochID).GreatestEpochID)
	}
	restored.requireReplay(0)

	original.beginEpoch(10)
	require.ErrorIs(t, original.writeSegmentAs(cluster, 0), ledger.ErrSuperseded)
	for _, epochID := range []uint64{3, 2} {
		restored.eraseClusterID(epochID)
		restored.requireCurrentEpoch(3)
	}
}

func TestTruncatedHistoryIsCurrentOnlyOnceItIsConfirmed(t *testing.T) {
	complete := newArchivedPartition(t, blobtest.NewDirectory(t))
	truncated := complete.clonePartition()
	complete.runCommands(5)
	complete.archiveBacklog(0)
	for epochID := uint64(2); epochID <= 3; epochID++ {
		truncated.beginEpoch(epochID)
		require.NoError(t, truncated.writeSegmentAs(cluster, 2))
		require.Contains(t, complete.requireCurrentEpoch(1).SkippedEpochIDs, epochID)
	}
	complete.requireReplay(0)

	require.NoError(t, truncated.writeSegmentAs(cluster, 3))
	truncated.requireCurrentEpoch(3)
	truncated.beginEpoch(4)
	require.NoError(t, truncated.writeSegmentAs(cluster, 3))
	require.Empty(t, truncated.requireCurrentEpoch(4).SkippedEpochIDs, "an unconfirmed epoch that has lost nothing counts")
}

func TestArchiveOfAnotherClusterReceivesNothing(t *testing.T) {
	for _, identity := range []string{"", "owner"} {
		owner, foreign := newArchivedPartition(t, blobtest.NewDirectory(t)), buildCluster("foreign")
		require.NoError(t, owner.blobs.Write(t.Context(), "ledger/identity", []byte(identity)))
		require.NoError(t, owner.archive.AcceptGap(t.Context(), 0, 0))
		expectedNames, err := owner.blobs.List(t.Context(), "")
		require.NoError(t, err)

		p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
		p.archive = owner.archive
		p.beginEpoch(2)
		require.ErrorIs(t, p.archive.Initialize(t.Context(), foreign), ledger.ErrForeign)
		_, err = p.archive.VoteForLocation(t.Context(), foreign, 1)
		require.ErrorIs(t, err, ledger.ErrForeign)
		require.ErrorIs(t, p.writeSegmentAs(foreign, 0), ledger.ErrForeign)
		names, err := owner.blobs.List(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, expectedNames, names)
	}
}

func TestEndWithoutAnEpochMayBeInAnyEpoch(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	index := p.GetLedger().GetArchiveState().ArchivedIndex
	require.NoError(t, p.archive.CheckReached(t.Context(), 0, ledger.RequiredEnd{Index: index}))
	for _, end := range []ledger.RequiredEnd{{Index: index + 1}, {EpochID: 2, Index: index}} {
		require.ErrorIs(t, p.archive.CheckReached(t.Context(), 0, end), ledger.ErrGap)
	}
}
