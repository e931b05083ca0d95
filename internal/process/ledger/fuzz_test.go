package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

// FuzzReadSegment stores arbitrary blocks under an arbitrary name, as a holder of the key could.
func FuzzReadSegment(f *testing.F) {
	epochs, prefix := []*corepb.Epoch{{Id: 1}}, getEpochPrefix(0, 1)
	leaf := (&audit.Leaf{LogIndex: 1}).Append(nil)
	f.Add(segmentRange{0, 1, 0, 1}.formatName(""),
		wire.Marshal(&ledgerpb.Lineage{Version: formatVersion, Epochs: epochs, PartitionCount: 1}),
		wire.Marshal(&ledgerpb.SegmentHeader{Version: formatVersion}),
		append([]byte{byte(len(leaf))}, leaf...),
		wire.Marshal(&ledgerpb.EntryList{Entries: []*ledgerpb.Entry{{Index: 1, Data: []byte{1}}}}))
	f.Fuzz(func(t *testing.T, name string, lineage, header, leaves, entries []byte) {
		store := blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil })
		defer store.Close()
		require.NoError(t, store.Write(t.Context(), getLineageName(0, 1), lineage))
		if store.Write(t.Context(), prefix+name, header, leaves, entries) != nil {
			t.Skip("the name is not UTF-8")
		}
		var previous Position
		for entry, err := range NewArchiveAt(store).ReadEntries(t.Context(), 0, 0, previous) {
			if err == nil {
				require.Greater(t, entry.Index, previous.Index)
				require.Equal(t, previous.TreeSize+uint64(len(entry.Leaves)), entry.TreeSize)
				previous = Position{entry.Index, entry.TreeSize}
			}
		}
		archived := audit.NewArchived()
		if archived.Leaves[0] = nil; NewArchiveAt(store).FetchTree(t.Context(), 0, epochs, archived) == nil {
			require.NotEmpty(t, archived.Leaves[0])
		}
	})
}
