package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func FuzzDecompressArtifact(f *testing.F) {
	f.Add(CompressArtifact(&wire.Artifact{Wasm: []byte("\x00asm"), Manifest: []byte("manifest"), FuelLimit: 1, SandboxVersion: 1}))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		if artifact, err := DecompressArtifact(compressed); err == nil {
			decoded, err := DecompressArtifact(CompressArtifact(artifact))
			require.NoError(t, err)
			require.Equal(t, ComputeCodeHash(artifact), ComputeCodeHash(decoded))
		}
	})
}
