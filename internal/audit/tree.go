package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/wire"
)

// Keys under kv.LedgerPrefix. Both kinds ascend as the tree grows.
const (
	// leafRunPrefix + tree size after the run -> the leaves of one log entry, each after a length byte.
	leafRunPrefix = 'l'
	// nodePrefix + end of the node's leaf range + level -> hash.
	nodePrefix = 'n'
)

// minStoredLevel is the lowest level whose hashes are stored; lower ones are
// recomputed from at most 8 leaves.
const minStoredLevel = 4

// rangeFactory hashes as rfc6962.DefaultHasher does, with one allocation per node.
var rangeFactory = &compact.RangeFactory{Hash: func(left, right []byte) []byte {
	input := [1 + 2*sha256.Size]byte{rfc6962.RFC6962NodeHashPrefix}
	copy(input[1:], left)
	copy(input[1+sha256.Size:], right)
	sum := sha256.Sum256(input[:])
	return sum[:]
}}

func hashLeaf(encoded []byte) Hash {
	input := [1 + longLeafBytes]byte{rfc6962.RFC6962LeafHashPrefix}
	return sha256.Sum256(input[:1+copy(input[1:], encoded)])
}

// Tree is a Merkle tree in a kv.Store.
type Tree struct {
	store    kv.Store
	frontier *compact.Range
	root     []byte
	// run holds the leaves appended since the last Commit.
	run []byte
}

// OpenTree returns the tree of size leaves that store holds.
func OpenTree(store kv.Store, size uint64) (*Tree, error) {
	tree := &Tree{store: store}
	var err error
	if tree.frontier, err = tree.readFrontier(size); err != nil {
		return nil, err
	}
	tree.root = computeRoot(tree.frontier)
	return tree, nil
}

// GetSize counts the leaves.
func (t *Tree) GetSize() uint64 { return t.frontier.End() }

// GetRoot returns the root as of the last Commit.
func (t *Tree) GetRoot() []byte { return t.root }

// Append adds leaf and returns its index and hash.
func (t *Tree) Append(leaf *Leaf) (uint64, Hash) {
	start := len(t.run) + 1
	t.run = leaf.Append(append(t.run, 0))
	t.run[start-1] = byte(len(t.run) - start)
	leafHash := hashLeaf(t.run[start:])
	if err := t.frontier.Append(leafHash[:], t.storeNode); err != nil {
		panic(fmt.Sprintf("audit frontier of size %d is inconsistent: %v", t.GetSize(), err))
	}
	return t.GetSize() - 1, leafHash
}

// Commit stores the appended leaves and computes the root.
func (t *Tree) Commit() {
	if len(t.run) == 0 {
		return
	}
	t.store.Set(makeKey(leafRunPrefix, t.GetSize()), append([]byte(nil), t.run...))
	t.run = t.run[:0]
	t.root = computeRoot(t.frontier)
}

// ReadRoot returns the root that the tree had at size.
func (t *Tree) ReadRoot(size uint64) ([]byte, error) {
	if size == t.GetSize() {
		return t.root, nil
	}
	frontier, err := t.readFrontier(size)
	if err != nil {
		return nil, err
	}
	return computeRoot(frontier), nil
}

// Prove returns the inclusion proof of leafIndex in the tree of size leaves.
// It requires leafIndex < size <= GetSize().
func (t *Tree) Prove(leafIndex, size uint64) (*wire.Proof, error) {
	nodes, err := proof.Inclusion(leafIndex, size)
	if err != nil {
		return nil, err
	}
	hashes, err := t.readNodes(nodes.IDs)
	if err != nil {
		return nil, err
	}
	result := &wire.Proof{LeafIndex: leafIndex, TreeSize: size}
	if result.InclusionPath, err = nodes.Rehash(hashes, rangeFactory.Hash); err != nil {
		return nil, err
	}
	if result.AuditRoot, err = t.ReadRoot(size); err != nil {
		return nil, err
	}
	leaves, err := t.readLeaves(leafIndex, leafIndex+1)
	if err != nil {
		return nil, err
	}
	leaf, err := ParseLeaf(leaves[0])
	if err != nil {
		return nil, err
	}
	result.Leaf, result.CodeHash, result.Partition = leaves[0], leaf.CodeHash[:], uint32(leaf.Partition)
	return result, nil
}

func computeRoot(frontier *compact.Range) []byte {
	if frontier.End() == 0 {
		return rfc6962.DefaultHasher.EmptyRoot()
	}
	root, _ := frontier.GetRootHash(nil) // Fails only for a range that does not begin at 0.
	return root
}

func makeKey(prefix byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 11), kv.LedgerPrefix, prefix), position)
}

func makeNodeKey(id compact.NodeID) []byte {
	_, end := id.Coverage()
	return append(makeKey(nodePrefix, end), byte(id.Level))
}

func (t *Tree) storeNode(id compact.NodeID, hash []byte) {
	if id.Level >= minStoredLevel {
		t.store.Set(makeNodeKey(id), hash)
	}
}

func (t *Tree) readFrontier(size uint64) (*compact.Range, error) {
	hashes, err := t.readNodes(compact.RangeNodes(0, size, nil))
	if err != nil {
		return nil, err
	}
	return rangeFactory.NewRange(0, size, hashes)
}

func (t *Tree) readNodes(ids []compact.NodeID) ([][]byte, error) {
	hashes := make([][]byte, len(ids))
	for index, id := range ids {
		var err error
		if hashes[index], err = t.readNode(id); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (t *Tree) readNode(id compact.NodeID) ([]byte, error) {
	if id.Level >= minStoredLevel {
		hash := t.store.Get(makeNodeKey(id))
		if hash == nil {
			return nil, fmt.Errorf("audit node at level %d, index %d is missing", id.Level, id.Index)
		}
		return hash, nil
	}
	leaves, err := t.readLeaves(id.Coverage())
	if err != nil {
		return nil, err
	}
	subtree := rangeFactory.NewEmptyRange(0)
	for _, leaf := range leaves {
		leafHash := hashLeaf(leaf)
		if err := subtree.Append(leafHash[:], nil); err != nil {
			return nil, err
		}
	}
	return computeRoot(subtree), nil
}

// readLeaves returns copies of the leaves in [begin, end).
func (t *Tree) readLeaves(begin, end uint64) ([][]byte, error) {
	var leaves [][]byte
	t.store.Scan(makeKey(leafRunPrefix, begin+1), []byte{kv.LedgerPrefix, leafRunPrefix + 1}, func(key, run []byte) bool {
		var runLeaves [][]byte
		for len(run) > 0 && len(run) > int(run[0]) {
			length := int(run[0])
			runLeaves, run = append(runLeaves, run[1:1+length]), run[1+length:]
		}
		runEnd := binary.BigEndian.Uint64(key[2:])
		for offset, leaf := range runLeaves {
			if index := runEnd - uint64(len(runLeaves)-offset); index >= begin && index < end {
				leaves = append(leaves, append([]byte(nil), leaf...))
			}
		}
		return runEnd < end
	})
	if uint64(len(leaves)) != end-begin {
		return nil, fmt.Errorf("found %d of the audit leaves in [%d, %d)", len(leaves), begin, end)
	}
	return leaves, nil
}
