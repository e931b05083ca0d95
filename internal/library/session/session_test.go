package session_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

// makeVector takes a partition, an epoch and an index for each position.
func makeVector(positions ...[3]uint64) session.Vector {
	var vector session.Vector
	for _, position := range positions {
		vector = append(vector, session.Position{Partition: group.ID(position[0]), Epoch: position[1], Index: position[2]})
	}
	return vector
}

func TestMergeKeepsThePositionOfAnEarlierEpoch(t *testing.T) {
	a := makeVector([3]uint64{1, 10, 100}, [3]uint64{2, 10, 5})
	b := makeVector([3]uint64{0, 10, 1}, [3]uint64{1, 11, 90}, [3]uint64{2, 10, 7})
	merged := a.Merge(b)
	require.Equal(t, makeVector([3]uint64{0, 10, 1}, [3]uint64{1, 10, 100}, [3]uint64{1, 11, 90}, [3]uint64{2, 10, 7}), merged)
	require.Equal(t, merged, b.Merge(a))
	require.Equal(t, merged[1:3], merged.GetPositions(1))
	require.Empty(t, merged.GetPositions(3))
}

func TestNewestPositionsKeepOneEpochAndLeaveEarlierTokensUnchanged(t *testing.T) {
	a := makeVector([3]uint64{1, 10, 100}, [3]uint64{2, 10, 5}, [3]uint64{3, 10, 9})
	b := makeVector([3]uint64{0, 10, 1}, [3]uint64{1, 11, 90}, [3]uint64{2, 10, 7}, [3]uint64{3, 9, 50})
	var newest session.NewestPositions
	mergeToken := func(token []byte) bool {
		hasPositions, err := newest.MergeToken(token)
		require.NoError(t, err)
		return hasPositions
	}
	require.False(t, mergeToken(nil))
	require.True(t, mergeToken(a.Encode()))
	first := newest.GetToken()
	require.True(t, newest.HasEpochBefore(1, 11))

	require.True(t, mergeToken(b.Encode()))
	_, err := newest.MergeToken([]byte{1, 5, 2, 5, 0})
	require.Error(t, err)
	expected := makeVector([3]uint64{0, 10, 1}, [3]uint64{1, 11, 90}, [3]uint64{2, 10, 7}, [3]uint64{3, 10, 9})
	require.Equal(t, expected.Encode(), newest.GetToken())
	require.Equal(t, a.Encode(), first)
	require.False(t, newest.HasEpochBefore(1, 11))
	require.False(t, newest.HasEpochBefore(4, 11))

	expected[2] = session.Position{Partition: 2, Epoch: 12, Index: 1}
	require.Equal(t, expected.Encode(), session.AddNewestPositions(newest.GetToken(), expected[2]))
}

func TestMergeBoundsTheEpochsOfOnePartition(t *testing.T) {
	var vector session.Vector
	for epoch := range uint64(10) {
		vector = vector.Merge(makeVector([3]uint64{3, epoch, 1}))
	}
	require.Equal(t, makeVector([3]uint64{3, 6, 1}, [3]uint64{3, 7, 1}, [3]uint64{3, 8, 1}, [3]uint64{3, 9, 1}), vector)
}

func TestDecodeRefusesMalformedTokens(t *testing.T) {
	for name, token := range map[string][]byte{
		"unknown version":    {2},
		"truncated":          {1, 0, 2},
		"repeated position":  {1, 0, 2, 5, 0, 0, 5},
		"partition overflow": {1, 0x80, 0x80, 0x04, 2, 5},
		"oversized":          make([]byte, session.MaxTokenBytes+1),
	} {
		_, err := session.Decode(token)
		require.Error(t, err, name)
	}
}

func TestDecodeReversesEncode(t *testing.T) {
	vector := makeVector([3]uint64{0, math.MaxUint64, 1}, [3]uint64{7, 3, math.MaxUint64}, [3]uint64{7, 1 << 52, 0})
	decoded, err := session.Decode(vector.Encode())
	require.NoError(t, err)
	require.Equal(t, vector, decoded)
}

func TestOmitKnownLeavesTheMergeUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawToken := func() []byte {
		var vector session.Vector
		for partition := range group.ID(6) {
			if random.IntN(3) > 0 {
				vector = append(vector, session.Position{Partition: partition, Epoch: random.Uint64N(3), Index: random.Uint64N(3)})
			}
		}
		return vector.Encode()
	}
	for range 2000 {
		known, intervening, token := drawToken(), drawToken(), drawToken()
		merge := func(tokens ...[]byte) *session.NewestPositions {
			positions := &session.NewestPositions{}
			for _, merged := range tokens {
				_, err := positions.MergeToken(merged)
				require.NoError(t, err)
			}
			return positions
		}
		reduced := merge(known).OmitKnown(token)
		require.Equal(t, merge(known, intervening, token).GetToken(), merge(known, intervening, reduced).GetToken())
		require.Nil(t, merge(known, reduced).OmitKnown(token))
	}
	require.Equal(t, []byte{9}, new(session.NewestPositions).OmitKnown([]byte{9}))
}
