package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/session"
)

func FuzzDecode(f *testing.F) {
	f.Add(session.Vector{{Partition: 1, Epoch: 7, Index: 300}, {Partition: 1, Epoch: 9, Index: 2}, {Partition: 4, Epoch: 3, Index: 1}}.Encode())
	f.Fuzz(func(t *testing.T, token []byte) {
		if vector, err := session.Decode(token); err == nil && len(vector) > 0 {
			decoded, err := session.Decode(vector.Encode())
			require.NoError(t, err)
			require.Equal(t, vector, decoded)
		}
	})
}
