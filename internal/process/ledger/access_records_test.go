package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestOnlyTheLastRecordedIssuerIsCurrent(t *testing.T) {
	p, _ := newPartitionInMemory(t, 0, 0)
	first, second := config.OIDC{Issuer: "https://first"}, config.OIDC{Issuer: "https://second"}
	for _, current := range []config.OIDC{first, second, {}, first} {
		changed := *cluster
		changed.OIDC = current
		require.NoError(t, p.archive.RecordAccess(t.Context(), &changed, nil, true))
		records, err := p.archive.ReadAccessRecords(t.Context(), cluster.ID)
		require.NoError(t, err)
		for _, backedUp := range []config.OIDC{first, second} {
			require.Equal(t, backedUp != current, records.IsIssuerReplaced(backedUp))
		}
	}
}
