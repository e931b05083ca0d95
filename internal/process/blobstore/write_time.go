package blobstore

import (
	"context"
	"errors"
	"time"
)

// writeTimeReader is a Backend whose storage records when each object was written.
type writeTimeReader interface {
	readWriteTime(ctx context.Context, name string) (time.Time, error)
}

// ReadWriteTime returns when an object was last written, by the clock of the storage.
func (s *Store) ReadWriteTime(ctx context.Context, name string) (time.Time, error) {
	writeTime, err := runCall(ctx, s.limits, func(ctx context.Context) (time.Time, error) {
		if reader, isSupported := s.backend.(writeTimeReader); isSupported {
			return reader.readWriteTime(ctx, name)
		}
		return time.Time{}, errors.ErrUnsupported
	})
	return writeTime, describeError("read the write time of", name, err)
}

func (b bucketBackend) readWriteTime(ctx context.Context, name string) (time.Time, error) {
	attributes, err := b.bucket.Attributes(ctx, name)
	if err != nil {
		return time.Time{}, err
	}
	return attributes.ModTime, nil
}

func (d directoryBackend) readWriteTime(_ context.Context, name string) (time.Time, error) {
	root, err := d.openRoot()
	if err != nil {
		return time.Time{}, err
	}
	defer root.Close()
	info, err := root.Stat(name)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
