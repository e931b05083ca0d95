package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCarriedSharedValueIsNotCopied(t *testing.T) {
	f := newFixture(t, 1, Limits{})
	key, value := makeKey("Le", 1, ""), make([]byte, 500<<10)
	f.beginEntry()
	f.store.SetShared(key, value)
	owner := f.store.findStream(key)
	owner.drainRecent(f.store.committedEntry, false, retainNothing)
	require.Len(t, f.store.Get(key, false), len(value))
	require.LessOrEqual(t, cap(owner.recent.lastChunk), minChunkBytes)
}
