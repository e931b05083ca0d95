package core

import (
	"testing"

	"github.com/nivara-health/quorate/internal/contract/kv"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
)

func TestOutputDigestCoversResultOfLoggedQuery(t *testing.T) {
	var digests []uint64
	for _, stored := range []string{"1", "2"} {
		c := newTestCluster(t, 0)
		c.run("add:a/1:a", "a/1")
		c.partitions[0].store.Set(kv.AppendRowKey(nil, "account:a/1", "rows", "a"), append([]byte{state.RowFormat}, stored...))
		results := c.applyItems(0, &corepb.Item{Operation: &corepb.Item_Query{Query: coretest.NewQuery("get:a/1:a", "a/1")}})
		require.Equal(t, stored, string(results[0].Record.Result))
		digests = append(digests, c.partitions[0].GetOutputDigest())
	}
	require.NotEqual(t, digests[0], digests[1])
}
