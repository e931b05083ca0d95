package rowtable

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// recordingReader has the keys of its reads, and those that it was told are in the filter.
type recordingReader struct {
	engine                 kv.Store
	readKeys, insertedKeys []string
}

func (*recordingReader) PrefetchHashes([]uint64) {}

func (r *recordingReader) MayHaveRow(key []byte, isInserted bool) bool {
	if isInserted {
		r.insertedKeys = append(r.insertedKeys, string(key))
	}
	return string(key) != "rnew"
}

func (r *recordingReader) BeginReads(keys [][]byte) func(index int) []byte {
	return func(index int) []byte {
		r.readKeys = append(r.readKeys, string(keys[index]))
		return r.engine.Get(keys[index])
	}
}

// The second write is to a frozen row in one case, and to a clean row in the other.
func TestPreviousValueIsCopiedOnlyIfItIsSmall(t *testing.T) {
	for _, byteCount := range []int{maxCopiedValueBytes, maxCopiedValueBytes + 1} {
		for _, isFrozen := range []bool{false, true} {
			s, key, expected := newTableStore(NewBudget(1<<20)), []byte("row"), bytes.Repeat([]byte("a"), byteCount)
			s.Set(key, expected)
			s.checkpoint = s.BeginCheckpoint()
			if isFrozen {
				s.Set(key, []byte("b"))
			}
			s.writeCheckpoint(t)
			s.FinishCheckpoint()
			s.Set(key, []byte("c"))
			isCopied, reader := s.dirty.previousValues != nil, &recordingReader{engine: s.engine}
			var changes [][2]string
			s.BeginCheckpoint().VisitChanges(reader, func(_, previous, value []byte) { changes = append(changes, [2]string{string(previous), string(value)}) })
			require.Equal(t, [][2]string{{string(expected), "c"}}, changes)
			require.Equal(t, byteCount <= maxCopiedValueBytes, isCopied)
			require.NotEqual(t, isCopied, len(reader.readKeys) > 0)
			require.Empty(t, reader.insertedKeys, "the filter lacks the key of a row that has never been evicted")
		}
	}
}

func TestPreviousValuesAreReadInKeyOrder(t *testing.T) {
	s := newTableStore(NewBudget(1 << 20))
	for _, key := range []string{"rb", "ra", "q"} {
		s.engine.Set([]byte(key), []byte("old"))
		s.filter.AddHashes([]uint64{HashKey([]byte(key))})
	}
	for _, write := range [][2]string{{"rb", "changed"}, {"rnew", "added"}, {"ra", ""}, {"q", "old"}} {
		s.Set([]byte(write[0]), []byte(write[1]))
	}
	reader, changes := &recordingReader{engine: s.engine}, [][3]string(nil)
	s.BeginCheckpoint().VisitChanges(reader, func(key, previous, value []byte) {
		changes = append(changes, [3]string{string(key), string(previous), string(value)})
	})
	require.Equal(t, []string{"q", "ra", "rb"}, reader.readKeys)
	require.ElementsMatch(t, [][3]string{{"ra", "old", ""}, {"rb", "old", "changed"}, {"rnew", "", "added"}}, changes)
}
