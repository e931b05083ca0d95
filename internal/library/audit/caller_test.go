package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestLeafNamesOnlyAWellFormedCaller(t *testing.T) {
	leaf := &Leaf{Kind: KindCommand, Caller: wire.NewCaller("al", "", []string{"read"})}
	encoded := leaf.Append(nil)
	require.Equal(t, "\x05\x00\x09\x02al\x00\x04read", string(encoded[shortLeafBytes:]))
	parsed, err := ParseLeaf(encoded)
	require.NoError(t, err)
	require.Equal(t, leaf, parsed)
	for _, malformed := range []string{"\x02al", "\x00\x01P", "\x02al\x02P", "\x02al\x00\x00", "\x02al\x00\x05read"} {
		leaf.Caller = wire.Caller(malformed)
		_, err := ParseLeaf(leaf.Append(nil))
		require.ErrorContains(t, err, "caller", "%q", malformed)
	}
}
