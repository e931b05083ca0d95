package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/prefetch"
)

// Keys under kv.LedgerPrefix. Runs and nodes ascend as the tree grows.
const (
	// leafRunPrefix + tree size after the run -> the leaves of one log entry, as a run.
	leafRunPrefix = kv.LedgerLeafPrefix
	// nodePrefix + end of the node's leaf range + level -> hash.
	nodePrefix = kv.LedgerNodePrefix
	// permanentNodePrefix is nodePrefix for the nodes that Prune keeps.
	permanentNodePrefix = 'u'
	// prunedKey -> the count of pruned leaves + their frontier.
	prunedKey = 'p'
)

const (
	// minStoredLevel is the lowest level whose hashes are stored; lower ones are
	// recomputed from at most 32 leaves.
	minStoredLevel = 6
	// minPermanentLevel is the lowest level that Prune keeps: 2 nodes for each
	// 4,096 leaves, with which a proof reads the archive only near its leaf and its tree size.
	minPermanentLevel = 12
)

// rangeFactory hashes as rfc6962.DefaultHasher does, with one allocation per node.
var rangeFactory = &compact.RangeFactory{Hash: func(left, right []byte) []byte {
	sum := hashChildren(left, right)
	return sum[:]
}}

func hashLeaf(encoded []byte) Hash {
	const stackBytes = 384 // A longer leaf costs an allocation.
	input := [stackBytes]byte{rfc6962.RFC6962LeafHashPrefix}
	return sha256.Sum256(append(input[:1], encoded...))
}

// Tree is a Merkle tree in a kv.Store.
type Tree struct {
	store    kv.Store
	frontier liveFrontier
	root     []byte
	// run holds the leaves appended since the last Commit.
	run, lastRun []byte
	// pruned is the frontier of the leaves that Prune has deleted.
	pruned *compact.Range
	// archived is set during ReadWithArchived.
	archived           *Archived
	hasUsedPlaceholder bool
}

// OpenTree returns the tree of size leaves that store holds.
func OpenTree(store kv.Store, size uint64) (*Tree, error) {
	tree := &Tree{store: store}
	var err error
	if tree.pruned, err = readPrunedFrontier(store); err != nil {
		return nil, err
	}
	frontier, err := tree.readFrontier(size)
	if err != nil {
		return nil, err
	}
	tree.frontier, tree.root = newLiveFrontier(frontier), computeRoot(frontier)
	return tree, nil
}

// GetSize counts the leaves.
func (t *Tree) GetSize() uint64 { return t.frontier.size }

// GetRoot returns the root as of the last Commit.
func (t *Tree) GetRoot() []byte { return t.root }

// PrefetchFrontier starts to load the hashes that Append and Commit read.
func (t *Tree) PrefetchFrontier() { prefetch.LoadSlice(t.frontier.hashes) }

// Append adds leaf and returns its index and hash.
func (t *Tree) Append(leaf *Leaf) (uint64, Hash) {
	var encoded []byte
	t.run, encoded = appendToRun(t.run, leaf)
	leafHash := hashLeaf(encoded)
	t.frontier.appendLeaf(leafHash, t.storeNode)
	return t.GetSize() - 1, leafHash
}

// Commit stores the appended leaves and computes the root.
func (t *Tree) Commit() {
	if len(t.run) == 0 {
		return
	}
	t.lastRun, t.run = t.run, t.lastRun[:0]
	t.store.Set(makeKey(leafRunPrefix, t.GetSize()), t.lastRun)
	t.root = t.frontier.computeRoot()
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
	if id.Level >= minPermanentLevel {
		return append(makeKey(permanentNodePrefix, end), byte(id.Level))
	}
	return append(makeKey(nodePrefix, end), byte(id.Level))
}

func (t *Tree) storeNode(id compact.NodeID, hash []byte) {
	if id.Level >= minStoredLevel {
		t.store.Set(makeNodeKey(id), hash)
	}
}

func (t *Tree) readFrontier(size uint64) (*compact.Range, error) {
	hashes, err := t.ReadFrontier(size)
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
	begin, end := id.Coverage()
	switch {
	case end <= t.GetPrunedSize() && id.Level < minPermanentLevel:
		return t.readPrunedNode(id)
	case id.Level >= minStoredLevel:
		hash := t.store.Get(makeNodeKey(id))
		if hash == nil {
			return nil, fmt.Errorf("audit node at level %d, index %d is missing", id.Level, id.Index)
		}
		return hash, nil
	case begin < t.GetPrunedSize():
		children, err := t.readNodes([]compact.NodeID{compact.NewNodeID(id.Level-1, 2*id.Index), compact.NewNodeID(id.Level-1, 2*id.Index+1)})
		if err != nil {
			return nil, err
		}
		return rangeFactory.Hash(children[0], children[1]), nil
	}
	leaves, err := t.readLeaves(begin, end)
	if err != nil {
		return nil, err
	}
	return HashLeaves(0, nil, leaves, nil)
}

// readLeaves returns copies of the leaves in [begin, end).
func (t *Tree) readLeaves(begin, end uint64) ([][]byte, error) {
	var leaves [][]byte
	next := begin
	for ; next < min(end, t.GetPrunedSize()); next++ {
		leaf, err := t.readPrunedLeaf(next)
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, leaf)
	}
	var err error
	if next < end {
		t.ScanRuns(next, func(run []byte, runEnd uint64) bool {
			var runLeaves [][]byte
			runLeaves, err = SplitRun(run)
			for offset, leaf := range runLeaves {
				if index := runEnd - uint64(len(runLeaves)-offset); index >= next && index < end {
					leaves = append(leaves, bytes.Clone(leaf))
				}
			}
			return runEnd < end && err == nil
		})
	}
	if uint64(len(leaves)) != end-begin {
		return nil, cmp.Or(err, fmt.Errorf("found %d of the audit leaves in [%d, %d)", len(leaves), begin, end))
	}
	return leaves, nil
}
