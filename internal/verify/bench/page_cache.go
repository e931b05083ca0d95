package bench

// A limit on a node's memory needs a cgroup, which few users may create. The benchmark instead drops its own nodes' files
// from the page cache. It picks them at random, so the hit rate is below that of the kernel's LRU with the same limit.

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"
)

const (
	pageCacheInterval = 100 * time.Millisecond
	// minIdleFileAge exempts the files that are being written, whose dirty pages cannot be dropped.
	minIdleFileAge = time.Second
)

// pageCacheLimiter bounds the cached bytes of one node's files.
type pageCacheLimiter struct {
	directories []string
	limitBytes  int64
	// maxCachedBytes is the largest sample before an eviction.
	maxCachedBytes int64
}

func (l *pageCacheLimiter) enforceUntilDone(ctx context.Context) error {
	for sleepFor(ctx, pageCacheInterval) == nil {
		if err := l.evictExcess(time.Now().Add(-minIdleFileAge)); err != nil {
			return err
		}
	}
	return nil
}

// evictExcess drops files that were last written before maxModificationTime. The node may delete any file meanwhile.
func (l *pageCacheLimiter) evictExcess(maxModificationTime time.Time) error {
	type cachedFile struct {
		path      string
		byteCount int64
	}
	var idleFiles []cachedFile
	var cachedBytes int64
	for _, directory := range l.directories {
		if err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return ignoreMissingFile(err)
			}
			byteCount, modificationTime, err := countCachedBytes(path)
			if cachedBytes += byteCount; byteCount > 0 && modificationTime.Before(maxModificationTime) {
				idleFiles = append(idleFiles, cachedFile{path, byteCount})
			}
			return ignoreMissingFile(err)
		}); err != nil {
			return err
		}
	}
	l.maxCachedBytes = max(l.maxCachedBytes, cachedBytes)
	for _, index := range rand.Perm(len(idleFiles)) {
		if cachedBytes <= l.limitBytes {
			break
		}
		if err := ignoreMissingFile(dropCachedPages(idleFiles[index].path)); err != nil {
			return err
		}
		cachedBytes -= idleFiles[index].byteCount
	}
	return nil
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
