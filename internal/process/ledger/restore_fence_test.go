package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// hookedBackend is a bucket in memory whose writes a test can delay.
type hookedBackend struct {
	blobstore.Backend
	// beforeWrite may be nil.
	beforeWrite func(name string)
}

func (b *hookedBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (*hookedBackend) Close() error { return nil }

func (b *hookedBackend) Write(ctx context.Context, name string, content []byte) error {
	if b.beforeWrite != nil {
		b.beforeWrite(name)
	}
	return b.Backend.Write(ctx, name, content)
}

func openHookedStore() (*blobstore.Store, *hookedBackend) {
	backend := &hookedBackend{Backend: blobstore.NewBucketBackend(memblob.OpenBucket(nil))}
	return blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil }), backend
}

func newHookedPartition(t *testing.T) (p *testPartition, backend *hookedBackend) {
	p = newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.blobs, backend = openHookedStore()
	p.archive = ledger.NewArchiveAt(p.blobs)
	require.NoError(t, p.archive.Initialize(t.Context(), cluster))
	p.archiveBacklog(1)
	return p, backend
}

// pendingRestore has read the archive, and not started.
type pendingRestore struct {
	*testPartition
	cluster     *config.Cluster
	observation *ledger.Observation
}

func (p *testPartition) readRestore(restoreTime int64) pendingRestore {
	observation, err := p.archive.ReadObservation(p.Context(), cluster)
	require.NoError(p, err)
	return pendingRestore{p, buildCluster(config.MakeSuccessorID(cluster.ID, time.UnixMicro(restoreTime))), observation}
}

func (r pendingRestore) startNode() error {
	if err := r.archive.RecordRestore(r.Context(), r.cluster, ledger.Restore{}); err != nil {
		return err
	}
	return r.archive.VerifyRestore(r.Context(), r.cluster, r.observation)
}

func TestSegmentThatArrivesAfterTheSealIsNotDurable(t *testing.T) {
	p, backend := newHookedPartition(t)
	restore := p.readRestore(1)
	p.runCommands(1)
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	backend.beforeWrite = func(string) {
		backend.beforeWrite = nil
		require.NoError(t, restore.startNode())
	}
	require.ErrorIs(t, p.archive.WriteSegment(t.Context(), segment, cluster), ledger.ErrSuperseded)
}

func TestRestoreThatLacksADurableSegmentDoesNotStart(t *testing.T) {
	p, _ := newHookedPartition(t)
	stale := p.readRestore(1)
	p.runCommands(1)
	p.writeSegment()
	require.ErrorIs(t, stale.startNode(), ledger.ErrStaleRestore)
	require.NoError(t, p.readRestore(2).startNode())
}

func TestOnlyOneOfTwoRacingRestoresServes(t *testing.T) {
	p, _ := newHookedPartition(t)
	first, second, third := p.readRestore(1), p.readRestore(2), p.readRestore(3)
	require.NoError(t, errors.Join(first.startNode(), second.startNode()))
	require.ErrorIs(t, p.archive.RecordServing(t.Context(), first.cluster), ledger.ErrSuperseded)
	require.ErrorIs(t, p.archive.VerifyRestore(t.Context(), first.cluster, first.observation), ledger.ErrSuperseded)

	require.NoError(t, p.archive.RecordServing(t.Context(), second.cluster))
	require.NoError(t, second.startNode(), "a late node joins a cluster that serves")
	require.ErrorIs(t, third.startNode(), ledger.ErrStaleRestore)
}

func TestTwoRestoresCannotShareAClusterID(t *testing.T) {
	p, backend := newHookedPartition(t)
	claimID := func(restoreTime int64, nonce string) error {
		return p.archive.ClaimRestoreID(t.Context(), p.readRestore(restoreTime).cluster, nonce)
	}
	require.NoError(t, claimID(1, "a"))
	require.ErrorIs(t, claimID(1, "b"), ledger.ErrStaleRestore)
	require.NoError(t, claimID(1, "a"))

	backend.beforeWrite = func(string) {
		backend.beforeWrite = nil
		require.NoError(t, claimID(2, "b"))
	}
	require.ErrorIs(t, claimID(2, "a"), ledger.ErrStaleRestore)
}

func TestReaderTakesKeptEntriesFromTheParentEpoch(t *testing.T) {
	for _, isSameHistory := range []bool{true, false} {
		parent, _ := newHookedPartition(t)
		child := parent.clonePartition()
		parent.runCommands(1)
		if child.runCommands(1); isSameHistory {
			child = parent.clonePartition()
		}
		// The size limit ends the child's first segment here.
		segment, err := child.GetLedger().ReadSegment()
		require.NoError(t, err)
		expected := child.clonePartition()
		parent.runCommands(2)
		parent.writeSegment()
		if child.runCommands(2); isSameHistory {
			child, expected = parent.clonePartition(), parent
		}
		child.beginEpoch(2)
		segment.Epochs = child.GetLineage().ListEpochs()
		require.NoError(t, child.archive.WriteSegment(t.Context(), segment, cluster))
		expected.requireReplay(0)
	}
}
