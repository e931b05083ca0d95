// Package blobstore keeps compressed, encrypted objects in a directory or an S3 bucket.
package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"github.com/nivara-health/quorate/internal/config"
)

var (
	// ErrNotFound means that no object has the name.
	ErrNotFound = errors.New("object does not exist")
	// ErrDamaged means that an object is truncated, altered or stored under another object's name.
	ErrDamaged = errors.New("object is damaged")
)

const (
	// temporarySuffix ends the names of a directory's unfinished writes.
	temporarySuffix = ".tmp"
	// maxListAttempts bounds the repetitions of a listing during which a temporary file was renamed.
	maxListAttempts = 8
)

// Config locates a Store and its keys.
type Config = config.BlobStore

// Store is safe for concurrent use. Object names are paths with the separator "/".
type Store struct {
	bucket *blob.Bucket
	// directory is empty unless the bucket is one.
	directory string
	keys      KeySource
}

// Open reads the key file and prepares a client. It makes no request.
func Open(ctx context.Context, configuration Config) (*Store, error) {
	keys := func() ([]Key, error) { return ReadKeys(configuration.KeyFile) }
	if _, err := keys(); err != nil {
		return nil, err
	}
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	if configuration.IsS3() {
		bucket, err := openS3(ctx, configuration)
		return &Store{bucket: bucket, keys: keys}, err
	}
	directory, err := filepath.Abs(configuration.URL)
	if err != nil {
		return nil, err
	}
	bucket, err := openDirectory(directory)
	return &Store{bucket: bucket, directory: directory, keys: keys}, err
}

// OpenExisting is Open for a reader: it refuses a directory that does not exist, instead of creating it.
func OpenExisting(ctx context.Context, configuration Config) (*Store, error) {
	if configuration.Validate() == nil && !configuration.IsS3() {
		if _, err := os.Stat(configuration.URL); err != nil {
			return nil, err
		}
	}
	return Open(ctx, configuration)
}

// New returns a Store over bucket.
func New(bucket *blob.Bucket, keys KeySource) *Store { return &Store{bucket: bucket, keys: keys} }

// Close releases the client.
func (s *Store) Close() error { return s.bucket.Close() }

// Write atomically creates or replaces an object of one or more blocks, each of
// at most MaxBlockBytes. The object is durable when Write returns.
func (s *Store) Write(ctx context.Context, name string, blocks ...[]byte) error {
	keys, err := s.keys()
	if err != nil {
		return err
	}
	content, err := encodeObject(keys[0], name, blocks)
	if err != nil {
		return err
	}
	return s.writeContent(ctx, name, content)
}

func (s *Store) writeContent(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// fileblob does not sync, so the file and its directories are synced here.
	var file *os.File
	writer, err := s.bucket.NewWriter(ctx, name, &blob.WriterOptions{
		ContentType: "application/octet-stream",
		BeforeWrite: func(as func(any) bool) error {
			as(&file)
			return nil
		},
	})
	if err != nil {
		return describeError("write", name, err)
	}
	if _, err = writer.Write(content); err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		cancel() // Close then discards the object.
	}
	err = errors.Join(err, writer.Close())
	for path := filepath.FromSlash(name); err == nil && file != nil && path != "."; {
		path = filepath.Dir(path)
		err = config.SyncDirectory(filepath.Join(s.directory, path))
	}
	return describeError("write", name, err)
}

// Read returns the first block of an object.
func (s *Store) Read(ctx context.Context, name string) ([]byte, error) {
	object, err := s.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return object.ReadBlock(ctx, 0)
}

// readRange returns fewer than length bytes at the end of the object. A negative length reads to the end.
func (s *Store) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	reader, err := s.bucket.NewRangeReader(ctx, name, offset, length, nil)
	if err != nil {
		return nil, describeError("read", name, err)
	}
	defer reader.Close()
	available := max(reader.Size()-offset, 0)
	if length >= 0 {
		available = min(available, length)
	}
	content := make([]byte, available)
	_, err = io.ReadFull(reader, content)
	return content, describeError("read", name, err)
}

// List returns the names that begin with prefix, in ascending order.
func (s *Store) List(ctx context.Context, prefix string) ([]string, error) {
	return s.list(ctx, &blob.ListOptions{Prefix: prefix})
}

// ListDirectories is List with each name cut after the first "/" that follows prefix, and without duplicates.
func (s *Store) ListDirectories(ctx context.Context, prefix string) ([]string, error) {
	return s.list(ctx, &blob.ListOptions{Prefix: prefix, Delimiter: "/"})
}

func (s *Store) list(ctx context.Context, options *blob.ListOptions) ([]string, error) {
	for attempt := 1; ; attempt++ {
		names, err := s.listOnce(ctx, options)
		if !errors.Is(err, fs.ErrNotExist) || attempt == maxListAttempts {
			return names, describeError("list", options.Prefix, err)
		}
	}
}

func (s *Store) listOnce(ctx context.Context, options *blob.ListOptions) ([]string, error) {
	var names []string
	for objects := s.bucket.List(options); ; {
		object, err := objects.Next(ctx)
		if errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		if !strings.HasSuffix(object.Key, temporarySuffix) {
			names = append(names, object.Key)
		}
	}
}

// Delete removes an object, if it exists.
func (s *Store) Delete(ctx context.Context, name string) error {
	if err := describeError("delete", name, s.bucket.Delete(ctx, name)); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

func describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if gcerrors.Code(err) == gcerrors.NotFound {
		err = ErrNotFound
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
