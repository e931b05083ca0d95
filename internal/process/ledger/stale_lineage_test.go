package ledger_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// interleavingBackend calls beforeWrite at the start of each Write.
type interleavingBackend struct {
	blobstore.Backend
	beforeWrite func()
}

func (b interleavingBackend) Write(ctx context.Context, name string, content []byte) error {
	b.beforeWrite()
	return b.Backend.Write(ctx, name, content)
}

// newRekeyedPartition also returns a function that rekeys the object name, and calls write between its read and its write.
func newRekeyedPartition(t *testing.T) (*testPartition, func(name string, write func())) {
	backend, keys := blobstore.NewBucketBackend(memblob.OpenBucket(nil)), []blobstore.Key{{1}}
	getKeys := blobstore.KeySource(func() ([]blobstore.Key, error) { return keys, nil })
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.archive = ledger.NewArchiveAt(blobstore.NewWithBackend(backend, getKeys))
	require.NoError(t, p.archive.Initialize(t.Context(), cluster))
	p.archiveBacklog(0)
	return p, func(name string, write func()) {
		keys = []blobstore.Key{{2}, {1}}
		isRewritten, err := blobstore.NewWithBackend(interleavingBackend{backend, write}, getKeys).Rekey(t.Context(), name)
		require.NoError(t, err)
		require.True(t, isRewritten)
	}
}

func TestLineageThatRekeyRevertsHidesNoTruncation(t *testing.T) {
	complete, rekeyObject := newRekeyedPartition(t)
	truncated := complete.clonePartition()
	rekeyObject("ledger/00000/epochs/0000000000000001", func() {
		complete.runCommands(5)
		complete.archiveBacklog(0)
	})
	truncated.beginEpoch(2)
	require.NoError(t, truncated.writeSegmentAs(cluster, 2))
	complete.requireCurrentEpoch(1)
}

func TestLineageThatRekeyRevertsHidesNoConfirmation(t *testing.T) {
	for hasServed, expectedEpochID := range map[bool]uint64{false: 1, true: 2} {
		complete, rekeyObject := newRekeyedPartition(t)
		truncated := complete.clonePartition()
		complete.runCommands(5)
		complete.archiveBacklog(0)
		truncated.beginEpoch(2)
		require.NoError(t, truncated.writeSegmentAs(cluster, 2))
		rekeyObject(secondLineageName, func() {
			if hasServed {
				truncated.runCommands(5)
				truncated.archiveBacklog(0)
			} else {
				truncated.applyItems()
				require.NoError(t, truncated.writeSegmentAs(cluster, 2))
			}
		})
		complete.requireCurrentEpoch(expectedEpochID)
	}
}

func TestRekeyLeavesNoLineageBehindItsSegments(t *testing.T) {
	p, rekeyObject := newRekeyedPartition(t)
	rekeyObject("ledger/00000/epochs/0000000000000001", func() {
		p.runCommands(5)
		p.archiveBacklog(0)
	})
	require.NoError(t, p.archive.AdvanceLineages(t.Context()))
	lineage, err := p.archive.ReadLineage(t.Context(), 0, 0)
	require.NoError(t, err)
	require.Equal(t, p.GetLedger().GetArchiveState().ArchivedIndex, lineage.LastIndex)
}
