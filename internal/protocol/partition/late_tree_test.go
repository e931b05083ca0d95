package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func TestRetryGetsAProofThatASlowArchiveReturnedLate(t *testing.T) {
	c := newArchivedCluster(t)
	receipt := c.call(c.newCommand("add:a/1:a", "a/1")).Receipt
	for range 3 {
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(time.Minute)
	}
	requestProof := func() *wire.Response {
		operation := &wire.ProofRequest{LeafIndex: receipt.LeafIndex, TreeSize: receipt.TreeSize}
		return c.group.getLeader().call(&wire.Request{Operation: &wire.Request_Proof{Proof: operation}})
	}
	expected := requestProof().GetProof()
	require.NotEmpty(t, expected.GetLeaf())

	c.delayArchive(2 * request.Timeout)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, requestProof().Code)
	c.RunFor(2 * request.Timeout)
	require.Equal(t, expected, requestProof().GetProof())
}
