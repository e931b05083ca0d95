package execution

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"
	"weak"

	"github.com/klauspost/compress/zstd"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Size limits of an artifact.
const (
	MaxArtifactBytes           = 64 << 20
	MaxCompressedArtifactBytes = 16 << 20
)

// CodeHash identifies everything that can change a handler's result.
type CodeHash [sha256.Size]byte

// ComputeCodeHash hashes every field of artifact.
func ComputeCodeHash(artifact *wire.Artifact) CodeHash {
	return sha256.Sum256(DescribeCode(artifact).Preimage)
}

// The constructors fail only on invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxArtifactBytes))
		return decoder
	})
)

// CompressArtifact returns the form in which an artifact is stored and sent.
func CompressArtifact(artifact *wire.Artifact) []byte {
	return getEncoder().EncodeAll(wire.Marshal(artifact), nil)
}

// DecompressArtifact reverses CompressArtifact.
func DecompressArtifact(compressed []byte) (*wire.Artifact, error) {
	encoded, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress artifact: %w", err)
	}
	artifact := &wire.Artifact{}
	if err := artifact.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode artifact: %w", err)
	}
	return artifact, nil
}

// DecodedArtifact is shared by its users, which must not modify it.
type DecodedArtifact struct {
	Artifact    *wire.Artifact
	Description *wire.CodeDescription
	CodeHash    CodeHash

	compressed []byte
}

// lastDecoded lets the replicas of a node share the work, since all stage the same artifact.
var lastDecoded struct {
	mutex  sync.Mutex
	result weak.Pointer[DecodedArtifact]
}

// DecodeArtifact decompresses and hashes an artifact.
func DecodeArtifact(compressed []byte) (*DecodedArtifact, error) {
	lastDecoded.mutex.Lock()
	defer lastDecoded.mutex.Unlock()
	if decoded := lastDecoded.result.Value(); decoded != nil && bytes.Equal(decoded.compressed, compressed) {
		return decoded, nil
	}
	artifact, err := DecompressArtifact(compressed)
	if err != nil {
		return nil, err
	}
	description := DescribeCode(artifact)
	decoded := &DecodedArtifact{artifact, description, sha256.Sum256(description.Preimage), bytes.Clone(compressed)}
	lastDecoded.result = weak.Make(decoded)
	return decoded, nil
}
