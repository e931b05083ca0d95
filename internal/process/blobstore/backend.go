package blobstore

import (
	"context"
	"io"
	"regexp"
	"slices"
	"strings"
)

// temporarySuffix ends the names of a directory's unfinished writes.
const temporarySuffix = ".tmp"

var namePattern = regexp.MustCompile(`^([0-9A-Za-z][\w.-]*(/|$))+$`)

// Backend stores bytes under names. It never reports what it cannot read as absent.
type Backend interface {
	// Create makes the location if it is a directory. No other method does.
	Create(ctx context.Context) error
	// Pin returns a Backend that stays with the storage now at the location, even if a mount changes.
	Pin(ctx context.Context) (Backend, error)
	// Write is atomic and durable.
	Write(ctx context.Context, name string, content []byte) error
	// ReadRange returns ErrNotFound, or fewer than length bytes at the end. A negative length reads to the end.
	ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns all valid names that begin with prefix, in ascending order. Unless
	// isRecursive, each is cut after the first "/" that follows prefix.
	List(ctx context.Context, prefix string, isRecursive bool) ([]string, error)
	// Delete accepts a name that does not exist.
	Delete(ctx context.Context, name string) error
	Close() error
}

// isValidName excludes unfinished writes, and what other programs leave: .DS_Store, lost+found, name~.
func isValidName(name string) bool {
	return namePattern.MatchString(name) && !strings.HasSuffix(name, temporarySuffix)
}

// readContent reads availableBytes, but at most length unless that is negative.
func readContent(ctx context.Context, reader io.Reader, availableBytes, length int64) ([]byte, error) {
	if length >= 0 {
		availableBytes = min(availableBytes, length)
	}
	// availableBytes comes from a header of the storage, so it decides neither an allocation nor a timeout by itself.
	const maxChunkBytes = 256 << 20
	content := []byte{}
	for int64(len(content)) < availableBytes {
		start, chunkBytes := len(content), int(min(availableBytes-int64(len(content)), maxChunkBytes))
		content = slices.Grow(content, chunkBytes)[:start+chunkBytes]
		extendTimeout(ctx, chunkBytes)
		if _, err := io.ReadFull(reader, content[start:]); err != nil {
			return content, err
		}
	}
	return content, nil
}
