package client

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/wire"
)

// GetProof returns the inclusion proof of receipt's leaf under receipt's root.
func (c *Client) GetProof(ctx context.Context, receipt Receipt) (*Proof, error) {
	path := fmt.Sprintf("/v1/partitions/%d/proofs/%d?tree_size=%d", receipt.Partition, receipt.LeafIndex, receipt.TreeSize)
	return fetchDocument[Proof](ctx, c, "", path)
}

// Verify checks, offline, that the proof ties a leaf to the root in receipt,
// and that the leaf names the receipt's command, position and code hash.
func (p *Proof) Verify(receipt Receipt) error {
	proof := &wire.Proof{
		Partition: uint32(p.Partition), LeafIndex: p.LeafIndex, TreeSize: p.TreeSize,
		Leaf: p.Leaf, CodeHash: p.CodeHash[:], AuditRoot: p.AuditRoot[:],
	}
	for _, hash := range p.InclusionPath {
		proof.InclusionPath = append(proof.InclusionPath, hash[:])
	}
	return audit.VerifyProof(proof, &wire.Receipt{
		CommandId: receipt.CommandID[:], Partition: uint32(receipt.Partition), Epoch: receipt.Epoch,
		LogIndex: receipt.LogIndex, LeafIndex: receipt.LeafIndex, TreeSize: receipt.TreeSize,
		AuditRoot: receipt.AuditRoot[:], CodeHash: receipt.CodeHash[:],
	})
}
