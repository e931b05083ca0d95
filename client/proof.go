package client

import (
	"bytes"
	"context"
	"fmt"
	"net/url"

	"github.com/go-json-experiment/json"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// ProofVersion is the version of the proof document.
const ProofVersion = 1

// Proof ties one leaf to a root of a partition's audit tree, and that root to a signed checkpoint.
type Proof struct {
	Version   int    `json:"version"`
	Partition int    `json:"partition"`
	LeafIndex uint64 `json:"leaf_index"`
	TreeSize  uint64 `json:"tree_size"`
	// Leaf holds the exact bytes hashed.
	Leaf     []byte `json:"leaf"`
	CodeHash Hash   `json:"code_hash"`
	// InclusionPath runs from the leaf upward, as in RFC 6962.
	InclusionPath []Hash `json:"inclusion_path"`
	AuditRoot     Hash   `json:"audit_root"`
	// ConsistencyPath shows, as in RFC 6962, that the tree of AuditRoot is a prefix of the checkpoint's.
	ConsistencyPath []Hash `json:"consistency_path"`
	// Checkpoint is a C2SP checkpoint, signed by a majority of the last membership.
	Checkpoint string `json:"checkpoint"`
	// MembershipChain holds signed notes, beginning with the one that the trust root has signed.
	MembershipChain []string `json:"membership_chain"`
	// Code is nil if the leaf names no code.
	Code *CodeDescription `json:"code,omitempty"`
	// Callees are the other modules that ran, in the order of their first calls.
	Callees []ProofCallee `json:"callees,omitempty"`
}

// Callee is a module version that a command has called, directly or not.
type Callee struct {
	Module   string `json:"module"`
	CodeHash Hash   `json:"code_hash"`
}

// ProofCallee ties the name of a Callee to its code hash.
type ProofCallee struct {
	Callee
	Code CodeDescription `json:"code"`
}

// CodeDescription ties a module's schema to its code hash, so that a request and a result can be confirmed offline.
type CodeDescription struct {
	// Preimage hashes to the code hash, and contains the hash of Manifest.
	Preimage []byte `json:"preimage"`
	Manifest []byte `json:"manifest"`
}

// GetProof returns the proof of receipt's leaf under receipt's root. TrustRoot.VerifyReceipt checks it.
func (c *Client) GetProof(ctx context.Context, receipt Receipt) (*Proof, error) {
	path := fmt.Sprintf("/v1/partitions/%d/proofs/%d?tree_size=%d", receipt.Partition, receipt.LeafIndex, receipt.TreeSize)
	return fetchDocument[Proof](ctx, c, "", path)
}

// FindReceipt returns the receipt of the command with id and the home entity home, such as "member:r05/M17".
func (c *Client) FindReceipt(ctx context.Context, id CommandID, home string) (*Receipt, error) {
	return fetchDocument[Receipt](ctx, c, "", fmt.Sprintf("/v1/receipts/%s?home=%s", id, url.QueryEscape(home)))
}

// ParseProof decodes a proof document. It refuses unknown and repeated keys, which no signature covers.
func ParseProof(document []byte) (*Proof, error) {
	proof := &Proof{}
	if err := json.Unmarshal(trimByteOrderMark(document), proof, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("parse the proof: %w", err)
	}
	return proof, nil
}

func trimByteOrderMark(document []byte) []byte { return bytes.TrimPrefix(document, []byte("\uFEFF")) }

// Verify checks that the proof ties a leaf to the root in receipt, and that the
// leaf names the receipt's command, position and code hash. It checks no
// signature; TrustRoot.VerifyReceipt does both.
func (p *Proof) Verify(receipt Receipt) error {
	if receipt.Partition != p.Partition || p.Partition != int(uint32(p.Partition)) {
		return fmt.Errorf("the receipt has partition %d and the proof %d, expected the same partition of the cluster", receipt.Partition, p.Partition)
	}
	return audit.VerifyProof(p.convertToWire(), &wire.Receipt{
		CommandId: receipt.CommandID[:], Partition: uint32(receipt.Partition), Epoch: receipt.Epoch,
		LogIndex: receipt.LogIndex, LeafIndex: receipt.LeafIndex, TreeSize: receipt.TreeSize,
		AuditRoot: receipt.AuditRoot[:], CodeHash: receipt.CodeHash[:],
	})
}

func (p *Proof) convertToWire() *wire.Proof {
	convertPath := func(path []Hash) (hashes [][]byte) {
		for _, hash := range path {
			hashes = append(hashes, hash[:])
		}
		return hashes
	}
	proof := &wire.Proof{
		Partition: uint32(p.Partition), LeafIndex: p.LeafIndex, TreeSize: p.TreeSize, Leaf: p.Leaf, CodeHash: p.CodeHash[:],
		InclusionPath: convertPath(p.InclusionPath), AuditRoot: p.AuditRoot[:],
		ConsistencyPath: convertPath(p.ConsistencyPath), Checkpoint: p.Checkpoint, MembershipChain: p.MembershipChain,
	}
	if p.Code != nil {
		proof.Code = &wire.CodeDescription{Preimage: p.Code.Preimage, Manifest: p.Code.Manifest}
	}
	for _, callee := range p.Callees {
		code := &wire.CodeDescription{Preimage: callee.Code.Preimage, Manifest: callee.Code.Manifest}
		proof.Callees = append(proof.Callees, &wire.ProofCallee{Module: callee.Module, CodeHash: callee.CodeHash[:], Code: code})
	}
	return proof
}

// VerifyReceipt fetches the proof of receipt, and checks it and its signatures against Config.TrustRootFile.
func (c *Client) VerifyReceipt(ctx context.Context, receipt Receipt) error {
	trustRoot, err := LoadTrustRoot(c.config.TrustRootFile)
	if err != nil {
		return err
	}
	proof, err := c.GetProof(ctx, receipt)
	if err != nil {
		return err
	}
	return trustRoot.VerifyReceipt(proof, receipt)
}
