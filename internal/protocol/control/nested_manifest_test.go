package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestDeeplyNestedManifestIsRefusedBeforeItIsDecoded(t *testing.T) {
	for depth, expected := range map[int]string{3_400_000: "bytes, expected at most", 100_000: "nested more than"} {
		artifact := &wire.Artifact{Wasm: []byte("1"), Manifest: schematest.EncodeNestedManifest(depth)}
		response := newFixture(t).deploy(1, execution.CompressArtifact(artifact))
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, response.Code)
		require.Contains(t, response.Message, expected)
	}
}
