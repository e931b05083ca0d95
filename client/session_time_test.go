package client_test

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/session"
)

func TestSessionKeepsItsLatestTime(t *testing.T) {
	const unixNanos = 1_798_761_600_000_000_001
	encodeToken := func(index uint64, timePositions ...session.Position) string {
		return base64.RawURLEncoding.EncodeToString(append(session.Vector{{Partition: 5, Epoch: 7, Index: index}}, timePositions...).Encode())
	}
	var merged client.Session
	for _, token := range []string{
		encodeToken(1, session.NewTimePosition(unixNanos)), encodeToken(2, session.NewTimePosition(unixNanos-1)), encodeToken(3),
	} {
		require.NoError(t, merged.MergeToken(token))
	}
	require.Equal(t, encodeToken(3, session.NewTimePosition(unixNanos)), merged.GetToken())
}
