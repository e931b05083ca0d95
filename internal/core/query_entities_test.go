package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

func TestQueryNamesItsDeclaredAndUndeclaredEntities(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0, 0}, {0, 1, 2}} {
		c := newTestCluster(t, partitions...)
		query := coretest.NewQuery("get:a/1:k get:c/1:k get:c/1:other", "a/1", "b/1")
		result := c.applyItems(0, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})[0]
		c.deliverAll()
		require.Equal(t, []string{"account:b/1", "account:c/1"}, c.getFinalResult(query.Home, result).OtherEntities, partitions)
	}
}
