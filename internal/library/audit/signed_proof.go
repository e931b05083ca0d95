package audit

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// VerifiedLeaf is a leaf under a checkpoint that a majority has signed.
type VerifiedLeaf struct {
	*Leaf
	Checkpoint *VerifiedCheckpoint
	// Manifest is the one under Leaf.CodeHash; nil if the leaf names no code.
	Manifest *wire.Manifest
}

// Verify checks every field of signedProof: the leaf is under the audit root,
// that tree is a prefix of the checkpoint's, and a majority of a membership that
// descends from the trust root has signed the checkpoint.
func (t *TrustRoot) Verify(signedProof *wire.Proof) (*VerifiedLeaf, error) {
	leaf, err := ParseLeaf(signedProof.Leaf)
	if err != nil {
		return nil, err
	}
	if uint32(leaf.Partition) != signedProof.Partition {
		return nil, fmt.Errorf("partition is %d, but the leaf names %d", signedProof.Partition, leaf.Partition)
	}
	if !bytes.Equal(leaf.CodeHash[:], signedProof.CodeHash) {
		return nil, fmt.Errorf("code_hash is %x, but the leaf names %x", signedProof.CodeHash, leaf.CodeHash)
	}
	if err := verifyInclusion(signedProof, signedProof.AuditRoot); err != nil {
		return nil, err
	}
	checkpoint, err := t.VerifyCheckpoint(signedProof.Checkpoint, signedProof.MembershipChain, group.ID(leaf.Partition))
	if err != nil {
		return nil, err
	}
	err = proof.VerifyConsistency(rfc6962.DefaultHasher, signedProof.TreeSize, checkpoint.TreeSize, signedProof.ConsistencyPath, signedProof.AuditRoot, checkpoint.Root[:])
	if err != nil {
		return nil, errors.New("consistency_path does not lead from audit_root to the checkpoint's root")
	}
	verified := &VerifiedLeaf{Leaf: leaf, Checkpoint: checkpoint}
	if leaf.CodeHash != (Hash{}) || signedProof.Code != nil {
		if verified.Manifest, err = execution.VerifyCodeDescription(signedProof.Code, leaf.CodeHash); err != nil {
			return nil, err
		}
	}
	if err := verifyCallees(leaf, signedProof.Callees); err != nil {
		return nil, err
	}
	return verified, nil
}

// verifyCallees checks that callees are exactly those of leaf, and that each has the module name under its code hash.
func verifyCallees(leaf *Leaf, callees []*wire.ProofCallee) error {
	if len(callees) != len(leaf.CalleeCodeHashes) {
		return fmt.Errorf("callees has %d elements, but the leaf names %d", len(callees), len(leaf.CalleeCodeHashes))
	}
	for index, codeHash := range leaf.CalleeCodeHashes {
		callee := callees[index]
		manifest, err := execution.VerifyCodeDescription(callee.GetCode(), codeHash)
		switch {
		case !bytes.Equal(callee.GetCodeHash(), codeHash[:]):
			return fmt.Errorf("callees[%d].code_hash is %x, but the leaf names %x", index, callee.GetCodeHash(), codeHash)
		case err != nil:
			return fmt.Errorf("callees[%d]: %w", index, err)
		case callee.Module != manifest.Module:
			return fmt.Errorf("callees[%d].module is %.64q, but its manifest names %q", index, callee.Module, manifest.Module)
		}
	}
	return nil
}

func verifyInclusion(inclusion *wire.Proof, root []byte) error {
	hasher := rfc6962.DefaultHasher
	if proof.VerifyInclusion(hasher, inclusion.LeafIndex, inclusion.TreeSize, hasher.HashLeaf(inclusion.Leaf), inclusion.InclusionPath, root) != nil {
		return errors.New("inclusion_path does not lead from the leaf to audit_root")
	}
	return nil
}
