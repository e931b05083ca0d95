package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestOnlyTheLeaderRefusesAnUnknownQuery(t *testing.T) {
	g := newTestCluster(t, 1, 1, 3).groups[0]
	query := newSessionQuery(nil, "get:a/1:a", "a/1")
	query.GetQuery().Handler = "added_later"
	require.Equal(t, wire.Code_CODE_NOT_LEADER, g.replicas[1].call(query).Code)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, g.getLeader().call(query).Code)
}
