package audit

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/transparency-dev/merkle/compact"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// ErrArchived means that a read outside ReadWithArchived needs a pruned leaf or node.
var ErrArchived = errors.New("the leaves have moved to the archive")

// Archived holds pruned leaves and nodes that have been read from the archive.
// A nil value marks one that a read needs and that has not been fetched.
type Archived struct {
	Leaves map[uint64][]byte
	Nodes  map[compact.NodeID][]byte
}

// NewArchived returns an empty Archived.
func NewArchived() *Archived {
	return &Archived{Leaves: map[uint64][]byte{}, Nodes: map[compact.NodeID][]byte{}}
}

// CopyMissing takes from source the leaves and nodes that a marks as missing, and reports whether there was one.
func (a *Archived) CopyMissing(source *Archived) bool {
	return copyMissingValues(a.Leaves, source.Leaves)+copyMissingValues(a.Nodes, source.Nodes) > 0
}

func copyMissingValues[Key comparable](target, source map[Key][]byte) (copiedCount int) {
	for key, value := range target {
		if value == nil && source[key] != nil {
			target[key], copiedCount = source[key], copiedCount+1
		}
	}
	return copiedCount
}

// ReadWithArchived calls read, during which the tree takes pruned leaves and nodes
// from archived. If it returns false, the tree has substituted placeholders for
// those that it marked in archived: discard the results, fetch them and call it again.
func (t *Tree) ReadWithArchived(archived *Archived, read func()) (isComplete bool) {
	t.archived, t.hasUsedPlaceholder = archived, false
	read()
	t.archived = nil
	return !t.hasUsedPlaceholder
}

func (t *Tree) readPrunedNode(id compact.NodeID) ([]byte, error) {
	if index := slices.Index(compact.RangeNodes(0, t.GetPrunedSize(), nil), id); index >= 0 {
		return t.pruned.Hashes()[index], nil
	}
	if t.archived == nil {
		return nil, ErrArchived
	}
	if hash := t.archived.Nodes[id]; hash != nil {
		return hash, nil
	}
	t.archived.Nodes[id], t.hasUsedPlaceholder = nil, true
	return make([]byte, len(Hash{})), nil
}

func (t *Tree) readPrunedLeaf(index uint64) ([]byte, error) {
	if t.archived == nil {
		return nil, ErrArchived
	}
	if leaf := t.archived.Leaves[index]; leaf != nil {
		return leaf, nil
	}
	t.archived.Leaves[index], t.hasUsedPlaceholder = nil, true
	return (&Leaf{}).Append(nil), nil
}

// GetPrunedSize counts the leaves that Prune has deleted. ReadRoot needs no archive from this size on.
func (t *Tree) GetPrunedSize() uint64 { return t.pruned.End() }

// Prune deletes the first size leaves, and their nodes below minPermanentLevel.
func (t *Tree) Prune(size uint64) error {
	previousSize := t.GetPrunedSize()
	if size <= previousSize {
		return nil
	}
	frontier, err := t.readFrontier(size)
	if err != nil {
		return err
	}
	t.pruned = frontier
	t.store.Set([]byte{kv.LedgerPrefix, prunedKey}, append(binary.BigEndian.AppendUint64(nil, size), slices.Concat(frontier.Hashes()...)...))
	t.store.DeleteRange(makeKey(leafRunPrefix, previousSize+1), makeKey(leafRunPrefix, size+1))
	t.store.DeleteRange(makeKey(nodePrefix, previousSize+1), makeKey(nodePrefix, size+1))
	return nil
}

func readPrunedFrontier(store kv.Store) (*compact.Range, error) {
	const sizeBytes = 8
	value := store.Get([]byte{kv.LedgerPrefix, prunedKey})
	if len(value) < sizeBytes {
		return rangeFactory.NewEmptyRange(0), nil
	}
	return rangeFactory.NewRange(0, binary.BigEndian.Uint64(value), slices.Collect(slices.Chunk(value[sizeBytes:], len(Hash{}))))
}

// ReadFrontier returns the hashes of the largest complete subtrees of the first size leaves, left to right.
func (t *Tree) ReadFrontier(size uint64) ([][]byte, error) {
	return t.readNodes(compact.RangeNodes(0, size, nil))
}

// ScanRuns visits the leaves of each log entry that end after the first begin leaves, until
// visit returns false. run is in the form that SplitRun reads, and is valid only during the call.
func (t *Tree) ScanRuns(begin uint64, visit func(run []byte, treeSize uint64) bool) {
	t.store.Scan(makeKey(leafRunPrefix, begin+1), []byte{kv.LedgerPrefix, leafRunPrefix + 1}, func(key, run []byte) bool {
		return visit(run, binary.BigEndian.Uint64(key[2:]))
	})
}

// GetLastRun returns the leaves of the last Commit that had any, or nil before the first since OpenTree.
func (t *Tree) GetLastRun() []byte { return t.lastRun }

// GetLogIndex returns the LogIndex of an encoded leaf of valid length.
func GetLogIndex(leaf []byte) uint64 {
	const logIndexOffset = 12
	return binary.BigEndian.Uint64(leaf[logIndexOffset:])
}

// HashLeaves appends leaves, the first of which has index begin, to frontier, and
// returns the root. visit, if not nil, receives each node that they complete.
// If frontier is nil and begin is not 0, only the nodes that lie within leaves are visited, and the root is nil.
func HashLeaves(begin uint64, frontier, leaves [][]byte, visit compact.VisitFn) ([]byte, error) {
	tree := rangeFactory.NewEmptyRange(begin)
	if frontier != nil {
		var err error
		if tree, err = rangeFactory.NewRange(0, begin, slices.Clone(frontier)); err != nil {
			return nil, err
		}
	}
	for _, leaf := range leaves {
		leafHash := hashLeaf(leaf)
		if err := tree.Append(leafHash[:], visit); err != nil {
			return nil, err
		}
	}
	return computeRoot(tree), nil
}
