package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/session"
)

func TestMergedTokenOfTheLargestClusterIsWithinTheLimit(t *testing.T) {
	const epochIDsPerMonth = 30 * 24 * 3600 << 21
	for name, test := range map[string]struct{ epochDelta, packedIndex uint64 }{
		"32 elections in each month-long epoch": {epochIDsPerMonth, session.PackIndex(32, 1000)},
		"longest varints":                       {1 << 50, session.PackIndex(session.TermCount-1, 1000)},
	} {
		t.Run(name, func(t *testing.T) {
			var merged session.Vector
			for epochNumber := uint64(1); epochNumber < 8; epochNumber++ {
				var vector session.Vector
				for partition := range group.ID(config.MaxPartitionCount) {
					vector = append(vector, session.Position{
						Partition: partition, Epoch: epochNumber * test.epochDelta, Index: test.packedIndex,
					})
				}
				merged = merged.Merge(vector)
			}
			decoded, err := session.Decode(merged.Encode())
			require.NoError(t, err)
			require.Equal(t, merged, decoded)
		})
	}
}
