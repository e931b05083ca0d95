package audit

import (
	"bytes"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// VerifyProof checks that inclusion ties a leaf to the root in receipt, and
// that the leaf names the receipt's command, position and code hash.
func VerifyProof(inclusion *wire.Proof, receipt *wire.Receipt) error {
	leaf, err := ParseLeaf(inclusion.Leaf)
	if err != nil {
		return err
	}
	for _, field := range []struct {
		name  string
		equal bool
	}{
		{"leaf_index", inclusion.LeafIndex == receipt.LeafIndex},
		{"tree_size", inclusion.TreeSize == receipt.TreeSize},
		{"audit_root", bytes.Equal(inclusion.AuditRoot, receipt.AuditRoot)},
		{"command_id", bytes.Equal(leaf.CommandID[:], receipt.CommandId)},
		{"partition", uint32(leaf.Partition) == receipt.Partition},
		{"epoch", leaf.Epoch == receipt.Epoch},
		{"log_index", leaf.LogIndex == receipt.LogIndex},
		{"code_hash", bytes.Equal(leaf.CodeHash[:], receipt.CodeHash) && bytes.Equal(inclusion.CodeHash, receipt.CodeHash)},
	} {
		if !field.equal {
			return fmt.Errorf("proof and receipt differ in %s", field.name)
		}
	}
	return verifyInclusion(inclusion, receipt.AuditRoot)
}
