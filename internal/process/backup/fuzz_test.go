package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func FuzzParseManifest(f *testing.F) {
	describeGroup := func(id group.ID) *backuppb.GroupManifest {
		return &backuppb.GroupManifest{Group: uint32(id), Snapshot: &backuppb.Position{}, End: &backuppb.Position{}, PartHashes: [][]byte{{1}}}
	}
	valid := wire.Marshal(&backuppb.Manifest{
		Version: fullFormatVersion, Name: "20270107T191600.000Z-0123456789abcdef", ClusterConfig: []byte(`{"placement":{"partition_count":1}}`),
		Groups: []*backuppb.GroupManifest{describeGroup(group.ControlID), describeGroup(0)},
	})
	_, err := ParseManifest(valid)
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if manifest, err := ParseManifest(encoded); err == nil {
			require.Len(t, manifest.Groups, manifest.Cluster.Placement.GetPartitionCount()+1)
			for _, described := range manifest.Groups {
				require.NotNil(t, described.Snapshot)
				require.NotNil(t, described.End)
			}
		}
	})
}

func openEmptyState(t testing.TB) *storage.State {
	scheduler := simloop.NewScheduler(0)
	store, err := storage.Open(storage.Options{Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess(), Limits: storage.GetSmallLimits()})
	require.NoError(t, err)
	return store.OpenOfflineState(0)
}

func FuzzLoadPart(f *testing.F) {
	snapshot, err := openEmptyState(f).NewSnapshot()
	require.NoError(f, err)
	chunk, _, err := snapshot.ReadChunk(1)
	require.NoError(f, err)
	f.Add(wire.Marshal(&backuppb.Part{Blocks: []*backuppb.Block{{StateChunk: chunk, Entries: []*backuppb.Entry{{Position: &backuppb.Position{Index: 1}}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		part, state := &backuppb.Part{}, openEmptyState(t)
		if part.UnmarshalVT(encoded) != nil {
			return
		}
		described := &backuppb.GroupManifest{Snapshot: &backuppb.Position{Index: 7}, PartHashes: [][]byte{nil}}
		loader := &GroupLoader{state: state, install: state.BeginInstall()}
		if loader.loadImagePart(partReference{group: described}, part) == nil {
			require.EqualValues(t, 7, state.GetApplied().Index)
		}
		require.NoError(t, state.Err())
	})
}

func FuzzCheckEntryIndexes(f *testing.F) {
	f.Add(wire.Marshal(&backuppb.Block{Entries: []*backuppb.Entry{{Position: &backuppb.Position{Index: 1}}}}), uint64(1))
	f.Fuzz(func(t *testing.T, encoded []byte, endIndex uint64) {
		block, described := &backuppb.Block{}, &backuppb.GroupManifest{Snapshot: &backuppb.Position{}, End: &backuppb.Position{Index: endIndex}}
		if block.UnmarshalVT(encoded) == nil && checkEntryIndexes(block.Entries, described) == nil {
			require.EqualValues(t, endIndex, len(block.Entries))
			for offset, entry := range block.Entries {
				require.EqualValues(t, offset+1, convertEntry(entry).Index)
			}
		}
	})
}
