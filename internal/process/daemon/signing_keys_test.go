package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/audit"
)

func TestPreviousSigningKeysAreKeptEncrypted(t *testing.T) {
	var stored []byte
	countKeys := func(privateKey, clusterSecret string) int {
		signer, updated, err := addSigningKey(stored, privateKey, []byte(clusterSecret))
		require.NoError(t, err)
		require.NotContains(t, string(updated), privateKey)
		stored = updated
		return len(signer.ListKeys())
	}
	for index := range maxSigningKeyCount + 1 {
		privateKey := audit.GenerateNodeKey(1)
		for range 2 {
			require.Equal(t, min(index+1, maxSigningKeyCount), countKeys(privateKey, "secret"))
		}
	}
	require.Equal(t, 1, countKeys(audit.GenerateNodeKey(1), "another secret"))
}
