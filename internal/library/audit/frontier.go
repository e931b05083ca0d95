package audit

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
)

// liveFrontier is a compact.Range from leaf 0 whose hashes are adjacent in memory, and that appends without allocating.
type liveFrontier struct {
	size uint64
	// hashes has one element for each set bit of size, from the highest.
	hashes []Hash
}

func newLiveFrontier(source *compact.Range) liveFrontier {
	frontier := liveFrontier{size: source.End(), hashes: make([]Hash, len(source.Hashes()))}
	for index, hash := range source.Hashes() {
		copy(frontier.hashes[index][:], hash)
	}
	return frontier
}

func hashChildren(left, right []byte) Hash {
	input := [1 + 2*sha256.Size]byte{rfc6962.RFC6962NodeHashPrefix}
	copy(input[1:], left)
	copy(input[1+sha256.Size:], right)
	return sha256.Sum256(input[:])
}

// appendLeaf calls visit for each inner node that the leaf completes. The hash is valid only during the call.
func (f *liveFrontier) appendLeaf(leafHash Hash, visit compact.VisitFn) {
	f.hashes = append(f.hashes, leafHash)
	f.size++
	for level := uint(1); level <= uint(bits.TrailingZeros64(f.size)); level++ {
		last := len(f.hashes) - 2
		f.hashes[last] = hashChildren(f.hashes[last][:], f.hashes[last+1][:])
		f.hashes = f.hashes[:last+1]
		visit(compact.NewNodeID(level, f.size>>level-1), f.hashes[last][:])
	}
}

// computeRoot requires at least one leaf.
func (f *liveFrontier) computeRoot() []byte {
	last := len(f.hashes) - 1
	root := f.hashes[last]
	for index := range slices.Backward(f.hashes[:last]) {
		root = hashChildren(f.hashes[index][:], root[:])
	}
	return root[:]
}
