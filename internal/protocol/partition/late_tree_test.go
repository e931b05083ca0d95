package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

// A proof request has no caller, so the partition cannot tell the last one from those of one tenant.
func TestProofRequestsOfOneTenantLeaveArchiveReadsForOthers(t *testing.T) {
	const tenantRequestLimit = 128
	c := newArchivedCluster(t)
	receipt := c.call(c.newCommand("add:a/1:a", "a/1")).Receipt
	for range 3 {
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(time.Minute)
	}
	leader := c.group.getLeader()
	c.delayArchive(150 * time.Millisecond)
	require.Equal(t, wire.Code_CODE_OK, leader.call(newProofRequest(receipt)).Code)
	for range tenantRequestLimit {
		leader.start(newProofRequest(receipt))
	}

	response := leader.call(newProofRequest(receipt))
	knownbug.ExpectFailure(t, "tenant_fills_archive_reads", func() error {
		if response.Code == wire.Code_CODE_OVERLOADED {
			return fmt.Errorf("expected a proof, got overloaded: %s", response.Message)
		}
		return nil
	})
}
