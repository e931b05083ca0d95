package sandbox

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A cache entry is a directory named by the SHA-256 of the instrumented module.
// It holds wazero's cache and a checksum of it. wazero verifies the native code
// but not the function offsets beside it, so it sees only files that match the checksum.
const (
	cacheEntryPrefix = "module-"
	checksumFileName = "checksum"
	codeDirectory    = "code"
	maxCacheEntries  = 2 * DefaultMaxPrograms

	// lockTimeout bounds the wait for a process that is compiling the same module, and may be paused.
	lockTimeout      = 30 * time.Second
	lockPollInterval = 20 * time.Millisecond
)

func getCacheEntryPath(cacheDirectory string, key [sha256.Size]byte) string {
	return filepath.Join(cacheDirectory, cacheEntryPrefix+hex.EncodeToString(key[:]))
}

// useCacheEntry locks the entry for wasm, empties it if it is corrupt, and calls compile with wazero's directory.
func useCacheEntry(ctx context.Context, cacheDirectory string, wasm []byte, compile func(directory string) error) error {
	key := sha256.Sum256(wasm)
	entryPath := getCacheEntryPath(cacheDirectory, key)
	codePath, checksumPath := filepath.Join(entryPath, codeDirectory), filepath.Join(entryPath, checksumFileName)
	if err := os.MkdirAll(entryPath, 0o700); err != nil {
		return err
	}
	lock, err := lockDirectory(ctx, entryPath, lockTimeout)
	if err != nil {
		return err
	}
	defer lock.Close()

	// An unreadable checksum is a mismatch.
	expected, _ := os.ReadFile(checksumPath)
	if actual, err := computeChecksum(codePath, key[:]); err != nil || !bytes.Equal(actual, expected) {
		if err := os.RemoveAll(codePath); err != nil {
			return err
		}
	}
	if err := compile(codePath); err != nil {
		return err
	}
	checksum, err := computeChecksum(codePath, key[:])
	if err != nil {
		return err
	}
	now := time.Now()
	return errors.Join(os.WriteFile(checksumPath, checksum, 0o600), os.Chtimes(entryPath, now, now), pruneCache(ctx, cacheDirectory))
}

// lockDirectory holds an exclusive lock until the returned file is closed or the process ends.
func lockDirectory(ctx context.Context, path string, timeout time.Duration) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(lockPollInterval) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if !errors.Is(err, unix.EWOULDBLOCK) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		}
	}
}

// computeChecksum hashes key and the names and contents of the files under directory.
func computeChecksum(directory string, key []byte) ([]byte, error) {
	hash := sha256.New()
	hash.Write(key)
	files := os.DirFS(directory)
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := files.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		length, err := io.Copy(hash, file)
		fmt.Fprintf(hash, "%q %d", name, length)
		return err
	})
	return hash.Sum(nil), err
}

// pruneCache removes the least recently used entries beyond maxCacheEntries, unless they are locked.
func pruneCache(ctx context.Context, cacheDirectory string) error {
	names, err := fs.Glob(os.DirFS(cacheDirectory), cacheEntryPrefix+"*")
	if err != nil {
		return err
	}
	var entries []fs.FileInfo
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(cacheDirectory, name)); err == nil {
			entries = append(entries, info)
		}
	}
	slices.SortFunc(entries, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, entry := range entries[min(len(entries), maxCacheEntries):] {
		path := filepath.Join(cacheDirectory, entry.Name())
		if lock, err := lockDirectory(ctx, path, 0); err == nil {
			if err := errors.Join(os.RemoveAll(path), lock.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}
