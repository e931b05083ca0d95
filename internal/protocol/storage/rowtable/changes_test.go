package rowtable

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

type engineReaderFunc func(key []byte, isInserted bool) []byte

func (engineReaderFunc) PrefetchHashes([]uint64) {}

func (f engineReaderFunc) ReadRow(key []byte, isInserted bool) []byte { return f(key, isInserted) }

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
			isCopied, isRead := s.dirty.previousValues != nil, false
			var changes [][2]string
			s.BeginCheckpoint().VisitChanges(engineReaderFunc(func(key []byte, isInserted bool) []byte {
				require.False(t, isInserted, "the filter lacks the key of a row that has never been evicted")
				isRead = true
				return s.engine.Get(key)
			}), func(_, previous, value []byte) { changes = append(changes, [2]string{string(previous), string(value)}) })
			require.Equal(t, [][2]string{{string(expected), "c"}}, changes)
			require.Equal(t, byteCount <= maxCopiedValueBytes, isCopied)
			require.NotEqual(t, isCopied, isRead)
		}
	}
}
