package sandbox

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

func TestInstrumentedFileIsValidOnlyIntactAndForItsExecutableAndModule(t *testing.T) {
	file := instrumentedFile{cacheDirectory: t.TempDir(), name: "first", executableID: "build"}
	expected := &rewrite.Module{Wasm: []byte("code"), Data: []rewrite.DataSegment{{Address: 8, Bytes: []byte("data")}}}
	require.Nil(t, file.readModule())
	file.writeModule(expected)
	require.Equal(t, expected, file.readModule())
	require.Nil(t, instrumentedFile{file.cacheDirectory, file.name, "another build"}.readModule())

	entryPath := getCacheEntryPath(file.cacheDirectory, sha256.Sum256(expected.Wasm))
	content, err := os.ReadFile(filepath.Join(entryPath, file.name))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(entryPath, "second"), content, 0o600))
	require.Nil(t, instrumentedFile{file.cacheDirectory, "second", file.executableID}.readModule())
	for _, length := range []int{0, sha256.Size, len(content) - 1} {
		require.NoError(t, os.WriteFile(filepath.Join(entryPath, file.name), content[:length], 0o600))
		require.Nil(t, file.readModule())
	}
}
