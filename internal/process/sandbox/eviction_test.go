package sandbox_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

func TestLoaderKeepsAProgramOfEveryModule(t *testing.T) {
	loader := newLoader(t, sandbox.Options{CacheDirectory: t.TempDir(), MaxPrograms: 3})
	loadVersion := func(moduleIndex, versionIndex int) execution.CodeHash {
		artifact, name := buildRecursiveArtifact(1, 1), fmt.Appendf(nil, "module%d", moduleIndex)
		artifact.Wasm = bytes.ReplaceAll(artifact.Wasm, []byte("billing"), name)
		artifact.Manifest = bytes.ReplaceAll(artifact.Manifest, []byte("billing"), name)
		artifact.FuelLimit += uint64(versionIndex)
		require.NoError(t, loader.Verify(artifact))
		return execution.ComputeCodeHash(artifact)
	}
	var codeHashes []execution.CodeHash
	for moduleIndex := range 5 {
		codeHashes = append(codeHashes, loadVersion(moduleIndex, 0))
	}
	for versionIndex := 1; versionIndex <= 3; versionIndex++ {
		codeHashes = append(codeHashes, loadVersion(4, versionIndex))
	}
	for index, codeHash := range codeHashes {
		require.Equal(t, index != 4, loader.IsLoaded(codeHash), "program %d", index)
	}
}
