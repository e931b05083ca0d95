package execution

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	codeHashPrefix     = "quorate code v1\x00"
	manifestHashOffset = len(codeHashPrefix) + sha256.Size
)

// DescribeCode returns what ties the manifest of artifact to its code hash, without the Wasm bytes.
func DescribeCode(artifact *wire.Artifact) *wire.CodeDescription {
	wasmHash, manifestHash := sha256.Sum256(artifact.Wasm), sha256.Sum256(artifact.Manifest)
	preimage := append(append([]byte(codeHashPrefix), wasmHash[:]...), manifestHash[:]...)
	preimage = binary.BigEndian.AppendUint64(preimage, artifact.FuelLimit)
	preimage = binary.BigEndian.AppendUint32(preimage, artifact.MemoryLimitPages)
	preimage = binary.BigEndian.AppendUint32(preimage, artifact.SandboxVersion)
	return &wire.CodeDescription{Preimage: preimage, Manifest: artifact.Manifest}
}

// VerifyCodeDescription returns the manifest in description if codeHash covers it.
func VerifyCodeDescription(description *wire.CodeDescription, codeHash CodeHash) (*wire.Manifest, error) {
	preimage, manifestHash := description.GetPreimage(), sha256.Sum256(description.GetManifest())
	if sha256.Sum256(preimage) != codeHash {
		return nil, errors.New("code.preimage does not hash to code_hash")
	}
	if !bytes.HasPrefix(preimage[min(manifestHashOffset, len(preimage)):], manifestHash[:]) {
		return nil, errors.New("code.manifest is not the one under code_hash")
	}
	manifest := &wire.Manifest{}
	if err := manifest.UnmarshalVT(description.Manifest); err != nil {
		return nil, fmt.Errorf("decode code.manifest: %w", err)
	}
	return manifest, nil
}
