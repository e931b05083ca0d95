package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

var errPartIsMissing = errors.New("the part is missing")

type partStore struct {
	ObjectStore
	parts map[string][]byte
}

func (s partStore) Read(_ context.Context, name string) ([]byte, error) {
	if s.parts[name] == nil {
		return nil, errPartIsMissing
	}
	return s.parts[name], nil
}

func makeRecordedData(index uint64) []byte {
	if index%7 == 0 {
		return nil
	}
	command := &corepb.Item_Command{Command: &wire.Command{Payload: make([]byte, 50_000)}}
	return wire.Marshal(&corepb.Entry{UnixNanos: int64(index), Items: []*corepb.Item{{Operation: command}}})
}

func TestHistoryKeepsOnlyItsShareOfRecordedData(t *testing.T) {
	const partCount, entriesPerPart, lastIndex, afterIndex = 4, 20, 80, 3
	store := partStore{parts: map[string][]byte{}}
	described := &backuppb.GroupManifest{Snapshot: &backuppb.Position{}, End: &backuppb.Position{Index: lastIndex}}
	for partIndex := range partCount {
		block := &backuppb.Block{}
		for offset := range entriesPerPart {
			index := uint64(partIndex*entriesPerPart + offset + 1)
			block.Entries = append(block.Entries, &backuppb.Entry{Position: &backuppb.Position{Index: index}, Data: makeRecordedData(index)})
		}
		encoded := wire.Marshal(&backuppb.Part{Blocks: []*backuppb.Block{block}})
		hash := sha256.Sum256(encoded)
		store.parts[export.MakePartName("daily", 0, partIndex)], described.PartHashes = encoded, append(described.PartHashes, hash[:])
	}
	manifest := &Manifest{Manifest: &backuppb.Manifest{Name: "daily", Groups: make([]*backuppb.GroupManifest, 1025)}}
	manifest.Groups[1] = described
	history := History{History: &backuppb.History{LastBackupIndex: lastIndex}}
	require.NoError(t, history.LoadRecorded(t.Context(), store, manifest))
	keptBytes := 0
	for _, entry := range history.Recorded {
		keptBytes += len(entry.Data)
	}
	require.LessOrEqual(t, keptBytes, minRecordedBytes)

	index := uint64(afterIndex)
	for entry, err := range history.ListEntries(t.Context(), nil, ledger.Position{Index: afterIndex}) {
		index++
		require.NoError(t, err)
		require.Equal(t, index, entry.Index)
		require.Equal(t, makeRecordedData(index), entry.Data)
	}
	require.EqualValues(t, lastIndex, index)

	delete(store.parts, export.MakePartName("daily", 0, 1))
	var lastErr error
	for _, err := range history.ListEntries(t.Context(), nil, ledger.Position{}) {
		lastErr = err
	}
	require.ErrorIs(t, lastErr, errPartIsMissing)
}
