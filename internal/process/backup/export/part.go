package export

import (
	"crypto/sha256"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// DefaultPartBytes is the approximate size of a stored object before compression.
const DefaultPartBytes = 8 << 20

// PartBuilder joins the blocks of one export into parts, on the machine that stores them. The zero value begins with the first block.
type PartBuilder struct {
	nextSequence uint64
	digest       storage.StateDigest
	rowHash      storage.RowHash
}

// BuildPart returns the next encoded Part, of at least minBytes unless it is the last. No call may follow an error.
func (b *PartBuilder) BuildPart(minBytes int, readBlock func(sequence uint64) (*backuppb.Block, error)) ([]byte, *backuppb.StoredPart, error) {
	part, stored := &backuppb.Part{}, &backuppb.StoredPart{}
	for byteCount := 0; byteCount < minBytes && !stored.IsLast; b.nextSequence++ {
		block, err := readBlock(b.nextSequence)
		if err != nil {
			return nil, nil, err
		}
		if len(block.StateChunk) > 0 {
			b.digest.AddChunk(block.StateChunk)
			b.rowHash.AddChunk(block.StateChunk)
		}
		part.Blocks, byteCount, stored.IsLast = append(part.Blocks, block), byteCount+block.SizeVT(), block.IsLast
	}
	encoded := wire.Marshal(part)
	hash := sha256.Sum256(encoded)
	stored.Hash, stored.ByteCount, stored.StateDigest, stored.RowHash = hash[:], uint64(len(encoded)), b.digest.GetDigest(), b.rowHash.GetHash()
	return encoded, stored, nil
}
