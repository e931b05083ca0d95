package audit

import "github.com/transparency-dev/merkle/proof"

// ProveConsistency returns the RFC 6962 proof that the tree of oldSize leaves is
// a prefix of the tree of newSize leaves. It requires oldSize <= newSize <= GetSize().
func (t *Tree) ProveConsistency(oldSize, newSize uint64) ([][]byte, error) {
	nodes, err := proof.Consistency(oldSize, newSize)
	if err != nil {
		return nil, err
	}
	hashes, err := t.readNodes(nodes.IDs)
	if err != nil {
		return nil, err
	}
	return nodes.Rehash(hashes, rangeFactory.Hash)
}
