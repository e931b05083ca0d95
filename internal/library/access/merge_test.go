package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestMergeAcceptsTokenOnlyIfEveryCopyDoes(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) *wire.Credential {
		return &wire.Credential{
			TokenHash:        []byte{rapid.ByteMax(3).Draw(t, "hash")},
			ExpiresUnixNanos: rapid.Int64Range(0, 4).Draw(t, "expiry"), Revoked: rapid.IntRange(0, 5).Draw(t, "revoked") == 5,
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		copies := rapid.SliceOf(generator).Draw(t, "copies")
		merged, _ := Merge(nil, copies)
		for unixNanos := range int64(5) {
			isRefused := map[byte]bool{}
			for _, copied := range copies {
				isRefused[copied.TokenHash[0]] = isRefused[copied.TokenHash[0]] || !IsValidAt(copied, unixNanos)
			}
			require.Len(t, merged, len(isRefused))
			for hash, expected := range isRefused {
				require.Equal(t, expected, !IsValidAt(Find(merged, []byte{hash}), unixNanos))
			}
		}
		_, changed := Merge(merged, copies)
		require.Empty(t, changed)
	})
}
