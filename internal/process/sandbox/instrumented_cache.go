package sandbox

// With native code in the cache, instrumentation is two thirds of a load's CPU time, and a restarted replica
// confirms nothing until then. Its output is therefore cached too. That output depends on this program's code,
// so a file is valid only for the executable that wrote it.

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

// instrumentWithCache treats every failure of the cache as a miss.
func instrumentWithCache(artifact *wire.Artifact, cacheDirectory string) (*rewrite.Module, error) {
	file := instrumentedFile{cacheDirectory: cacheDirectory, executableID: getExecutableID()}
	if file.cacheDirectory == "" || file.executableID == "" {
		return instrumentArtifact(artifact)
	}
	file.name = fmt.Sprintf("instrumented-%x", execution.ComputeCodeHash(artifact))
	if instrumented := file.readModule(); instrumented != nil {
		return instrumented, nil
	}
	instrumented, err := instrumentArtifact(artifact)
	if err == nil {
		file.writeModule(instrumented)
	}
	return instrumented, err
}

// instrumentedFile is in the cache entry of its module. It holds a checksum and a rewrite.Module in gob.
// It needs no lock, because a partial write fails the checksum.
type instrumentedFile struct{ cacheDirectory, name, executableID string }

func (f instrumentedFile) computeChecksum(encoded []byte) []byte {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %q", f.executableID, f.name)
	hash.Write(encoded)
	return hash.Sum(nil)
}

// readModule returns nil unless an entry has a valid file.
func (f instrumentedFile) readModule() *rewrite.Module {
	files := os.DirFS(f.cacheDirectory)
	paths, _ := fs.Glob(files, cacheEntryPrefix+"*/"+f.name) // The pattern is valid.
	for _, path := range paths {
		content, err := fs.ReadFile(files, path)
		if err != nil || len(content) < sha256.Size {
			continue
		}
		checksum, encoded, instrumented := content[:sha256.Size], content[sha256.Size:], &rewrite.Module{}
		if bytes.Equal(checksum, f.computeChecksum(encoded)) &&
			gob.NewDecoder(bytes.NewReader(encoded)).Decode(instrumented) == nil {
			return instrumented
		}
	}
	return nil
}

// writeModule reports no failure, because compileWithCache does for the same entry.
func (f instrumentedFile) writeModule(instrumented *rewrite.Module) {
	var encoded bytes.Buffer
	entryPath := getCacheEntryPath(f.cacheDirectory, sha256.Sum256(instrumented.Wasm))
	if gob.NewEncoder(&encoded).Encode(instrumented) == nil && os.MkdirAll(entryPath, 0o700) == nil {
		content := append(f.computeChecksum(encoded.Bytes()), encoded.Bytes()...)
		_ = os.WriteFile(filepath.Join(entryPath, f.name), content, 0o600)
	}
}
