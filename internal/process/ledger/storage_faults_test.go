package ledger_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

func TestOnlyOneOfTwoNewClustersGetsAnEmptyLocation(t *testing.T) {
	store, backend := openHookedStore()
	archive, other := ledger.NewArchiveAt(store), buildCluster("other")
	backend.beforeWrite = func(string) {
		backend.beforeWrite = nil
		require.NoError(t, archive.Initialize(t.Context(), other))
	}
	require.ErrorIs(t, archive.Initialize(t.Context(), cluster), ledger.ErrForeign)
	require.NoError(t, archive.CheckOwner(t.Context(), other))
}

// staleListingBackend lists nothing.
type staleListingBackend struct{ blobstore.Backend }

func (staleListingBackend) List(context.Context, string, bool) ([]string, error) { return nil, nil }

func TestLocationWithStaleListingsIsRefused(t *testing.T) {
	store, backend := openHookedStore()
	backend.Backend = staleListingBackend{backend.Backend}
	require.ErrorIs(t, ledger.NewArchiveAt(store).Initialize(t.Context(), cluster), quorumstore.ErrStaleListing)

	p, backend := newHookedPartition(t)
	backend.Backend = staleListingBackend{backend.Backend}
	require.ErrorIs(t, p.archive.ClaimRestoreID(t.Context(), p.readRestore(1).cluster, "a"), quorumstore.ErrStaleListing)
}

// coldStorageBackend lists coldNames, but cannot read them until they are written again.
type coldStorageBackend struct {
	blobstore.Backend
	coldNames []string
}

func (b *coldStorageBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if slices.Contains(b.coldNames, name) {
		return nil, blobstore.ErrColdStorage
	}
	return b.Backend.ReadRange(ctx, name, offset, length)
}

func TestLeaseAndSegmentsNeedNoObjectInColdStorage(t *testing.T) {
	p, backend := newHookedPartition(t)
	p.runCommands(600)
	p.archiveBacklog(0)
	names, err := p.blobs.List(t.Context(), "")
	require.NoError(t, err)
	cold := &coldStorageBackend{backend.Backend, names}
	backend.Backend, backend.beforeWrite = cold, func(written string) {
		cold.coldNames = slices.DeleteFunc(cold.coldNames, func(name string) bool { return name == written })
	}
	require.NoError(t, p.archive.ConfirmCurrent(t.Context(), cluster))
	require.ErrorIs(t, p.archive.ConfirmCurrent(t.Context(), buildCluster("other")), ledger.ErrForeign)
	p.runCommands(600)
	p.archiveBacklog(0)
	_, err = p.proveLeaf(0, p.GetTree().GetSize())
	require.ErrorIs(t, err, blobstore.ErrColdStorage)
}

func TestLostDecisionsNeedNoColdSegmentOfAnEarlierLoss(t *testing.T) {
	p, backend := newHookedPartition(t)
	kept := p.clonePartition()
	p.runCommands(1)
	p.writeSegment()
	names, err := p.blobs.List(t.Context(), "")
	require.NoError(t, err)
	kept.beginEpoch(2)
	kept.writeSegment()
	backend.Backend = &coldStorageBackend{backend.Backend, slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "/epochs/") })}

	_, err = p.archive.ListLostDecisions(t.Context(), 0, 2, kept.unixNanos+int64(time.Hour))
	require.NoError(t, err)
	_, err = p.archive.ListLostDecisions(t.Context(), 0, 2, 0)
	require.ErrorIs(t, err, blobstore.ErrColdStorage)
}
