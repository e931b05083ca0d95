package storage

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// FuzzReplayRecords passes records as if their frame's checksum were valid.
func FuzzReplayRecords(f *testing.F) {
	var records []byte
	for _, header := range []*storagepb.LogRecord{
		{Group: 1, Base: storagepb.LogRecord_BASE_RESET, BaseIndex: 4, BaseTerm: 1, EntryCount: 1},
		{Group: 1, Term: 2, Commit: 4, TruncateFrom: 5, EntryCount: 1},
	} {
		entry := newEntry(5, 1, 10)
		record := make([]byte, recordPrefixBytes+header.SizeVT()+getEncodedSize(entry))
		encodeRecord(record, header, header.SizeVT(), []*raftpb.Entry{entry})
		records = append(records, record...)
	}
	f.Add(records)
	f.Fuzz(func(t *testing.T, records []byte) {
		opened := newSimulatedFixture(t, 1)
		opened.openStore()
		if err := opened.store.replayRecords(0, records); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

// FuzzWriteChunk gives each input a valid checksum.
func FuzzWriteChunk(f *testing.F) {
	header := make([]byte, chunkHeaderBytes-4)
	header[0], header[1] = chunkKindRows, 1
	f.Add(protowire.AppendString(protowire.AppendString(header, "key"), "value"))
	f.Fuzz(func(t *testing.T, content []byte) {
		opened := newSimulatedFixture(t, 1)
		opened.openStore()
		_, state := opened.openGroup(1)
		install := state.BeginInstall()
		if err := install.WriteChunk(slices.Concat(binary.LittleEndian.AppendUint32(nil, wal.ComputeChecksum(content)), content)); err != nil {
			require.ErrorIs(t, err, ErrInvalidChunk)
		} else if install.IsComplete() {
			opened.waitForCallback(func(done func()) { state.FinishInstall(install, Position{Index: 1, Term: 1}, done) })
			scanAllRows(state)
		}
		require.NoError(t, state.Err())
	})
}
