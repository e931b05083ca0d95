// Package blobstore keeps compressed, encrypted objects in a directory or an S3 bucket.
package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"gocloud.dev/blob"

	"github.com/nivara-health/quorate/internal/library/config"
)

var (
	// ErrNotFound means that no object has the name.
	ErrNotFound = errors.New("object does not exist")
	// ErrDamaged means that an object is truncated, altered or stored under another object's name.
	ErrDamaged = errors.New("object is damaged")
	// ErrColdStorage means that an object exists, but that a lifecycle rule has made it unreadable.
	ErrColdStorage = errors.New("object is in cold storage; restore it to a readable storage class")
	// ErrListingDenied means that the credentials lack the permission to list.
	ErrListingDenied = errors.New("listing is not permitted")
	// ErrUnknownKey means that the key file lacks an object's key.
	ErrUnknownKey = errors.New("not in the key file")
)

// Config locates a Store and its keys.
type Config = config.BlobStore

// Store is safe for concurrent use. Object names are paths with the separator "/".
type Store struct {
	backend Backend
	keys    KeySource
	// limits is nil for a backend in memory.
	limits *callLimits
}

// Open reads the key file and prepares a client. It does not access the location. Every later call has a timeout.
func Open(ctx context.Context, configuration Config) (*Store, error) {
	keys := func() ([]Key, error) { return ReadKeys(configuration.KeyFile) }
	if _, err := keys(); err != nil {
		return nil, err
	}
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	backend, err := openBackend(ctx, configuration)
	store := NewWithTimeouts(backend, keys)
	store.limits.linkFiles = configuration.LinkFiles
	return store, err
}

func openBackend(ctx context.Context, configuration Config) (Backend, error) {
	if configuration.IsS3() {
		bucket, err := openS3(ctx, configuration)
		if err != nil {
			return nil, err
		}
		return NewBucketBackend(bucket), nil
	}
	directory, err := config.MakeAbsolutePath(configuration.URL)
	return directoryBackend{path: directory}, err
}

// NewWithTimeouts returns a Store over backend that bounds its calls as one from Open does.
func NewWithTimeouts(backend Backend, keys KeySource) *Store {
	return &Store{backend, keys, &callLimits{timeout: defaultCallTimeout, semaphore: make(chan struct{}, maxCallCount)}}
}

// New returns a Store over a bucket in memory.
func New(bucket *blob.Bucket, keys KeySource) *Store {
	return NewWithBackend(NewBucketBackend(bucket), keys)
}

// NewWithBackend returns a Store without timeouts, which starts no goroutine.
func NewWithBackend(backend Backend, keys KeySource) *Store {
	return &Store{backend: backend, keys: keys}
}

// Close releases the client.
func (s *Store) Close() error { return s.backend.Close() }

// Create makes the directory of a new store, unless it exists. A bucket must exist.
func (s *Store) Create(ctx context.Context) error { return runAction(ctx, s.limits, s.backend.Create) }

// IsSynchronous reports whether s is a result of NewWithBackend.
func (s *Store) IsSynchronous() bool { return s.limits == nil }

// IsDirectory reports whether Pin has an effect.
func (s *Store) IsDirectory() bool {
	_, isDirectory := s.backend.(directoryBackend)
	return isDirectory
}

// Pin returns a Store whose calls all reach the same directory, even if a mount changes meanwhile. The caller closes it.
func (s *Store) Pin(ctx context.Context) (*Store, error) {
	backend, err := runCall(ctx, s.limits, s.backend.Pin)
	if err != nil {
		return nil, err
	}
	return &Store{backend, s.keys, s.limits}, nil
}

// UsePinned gives use the result of Pin.
func (s *Store) UsePinned(ctx context.Context, use func(*Store) error) error {
	pinned, err := s.Pin(ctx)
	if err != nil {
		return err
	}
	defer pinned.Close()
	return use(pinned)
}

// Write atomically creates or replaces an object of one or more blocks, each of
// at most MaxBlockBytes. The object is durable when Write returns.
func (s *Store) Write(ctx context.Context, name string, blocks ...[]byte) error {
	content, err := s.Encode(name, blocks...)
	if err != nil {
		return err
	}
	return s.WriteEncoded(ctx, name, content)
}

// Encode returns the bytes that Write would store.
func (s *Store) Encode(name string, blocks ...[]byte) ([]byte, error) {
	keys, err := s.keys()
	if err != nil {
		return nil, err
	}
	return encodeObject(keys[0], name, blocks)
}

// WriteEncoded stores a result of Encode or ReadEncoded.
func (s *Store) WriteEncoded(ctx context.Context, name string, content []byte) error {
	if !isValidName(name) {
		return fmt.Errorf("object name is %q, expected a match of %s", name, namePattern)
	}
	return describeError("write", name, runAction(ctx, s.limits, func(ctx context.Context) error {
		extendTimeout(ctx, len(content))
		return s.backend.Write(ctx, name, content)
	}))
}

// Read returns the first block of an object.
func (s *Store) Read(ctx context.Context, name string) ([]byte, error) {
	object, err := s.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return object.ReadBlock(ctx, 0)
}

// ReadEncoded returns the stored bytes of an object, without authenticating them.
func (s *Store) ReadEncoded(ctx context.Context, name string) ([]byte, error) {
	return s.readRange(ctx, name, 0, -1)
}

func (s *Store) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	content, err := runCall(ctx, s.limits, func(ctx context.Context) ([]byte, error) {
		return s.backend.ReadRange(ctx, name, offset, length)
	})
	return content, describeError("read", name, err)
}

// List returns all names that begin with prefix, in ascending order, or an error.
func (s *Store) List(ctx context.Context, prefix string) ([]string, error) {
	return s.listNames(ctx, prefix, true)
}

// ListDirectories is List with each name cut after the first "/" that follows prefix, and without duplicates.
func (s *Store) ListDirectories(ctx context.Context, prefix string) ([]string, error) {
	return s.listNames(ctx, prefix, false)
}

func (s *Store) listNames(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	names, err := runCall(ctx, s.limits, func(ctx context.Context) ([]string, error) {
		return s.backend.List(ctx, prefix, isRecursive)
	})
	return names, describeError("list", prefix, err)
}

// Delete removes an object, if it exists.
func (s *Store) Delete(ctx context.Context, name string) error {
	err := runAction(ctx, s.limits, func(ctx context.Context) error { return s.backend.Delete(ctx, name) })
	return describeError("delete", name, err)
}

// RemoveEmptyDirectory removes the directory at prefix if it has no file. A concurrent write to it may fail. A bucket has none.
func (s *Store) RemoveEmptyDirectory(ctx context.Context, prefix string) error {
	if !s.IsDirectory() {
		return nil
	}
	if err := s.Delete(ctx, prefix); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
