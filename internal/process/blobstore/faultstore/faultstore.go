// Package faultstore is a blobstore.Backend in memory, with faults, for tests and the simulator.
package faultstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// ErrUnreachable is the error of every call of a Backend that is down.
var ErrUnreachable = errors.New("simulated outage of a location")

// Faults are the settings of a Backend.
type Faults struct {
	IsDown bool
	// Latency delays every call but Pin, unless its context ends first. WriteLatency delays a write further.
	Latency, WriteLatency time.Duration
	// BeforeWrite, if set, runs before each write.
	BeforeWrite func(name string)
	// AfterRead, if set, may alter the content of each response.
	AfterRead func(name string, content []byte)
}

// Backend is a location in memory that, like an endpoint, cannot be pinned. It is safe for concurrent use.
type Backend struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// sortedNames are the keys of objects, or nil.
	sortedNames []string
	faults      Faults
	// callCount and listedCount count the calls, and the names that listings have returned.
	callCount, listedCount int
}

// New returns an empty location without faults.
func New() *Backend { return &Backend{objects: map[string][]byte{}} }

// GetKeys is a blobstore.KeySource with one constant key.
func GetKeys() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil }

// SetFaults replaces the faults.
func (b *Backend) SetFaults(faults Faults) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.faults = faults
}

// CopyObjects returns the content of the location. The caller must not modify the values.
func (b *Backend) CopyObjects() map[string][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.objects)
}

// ReplaceObjects rolls the location back to a result of CopyObjects, or empties it.
func (b *Backend) ReplaceObjects(objects map[string][]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.objects, b.sortedNames = map[string][]byte{}, nil
	maps.Copy(b.objects, objects)
}

// TakeCounts returns the calls and the listed names since the last TakeCounts.
func (b *Backend) TakeCounts() (callCount, listedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	callCount, listedCount, b.callCount, b.listedCount = b.callCount, b.listedCount, 0, 0
	return callCount, listedCount
}

func (b *Backend) beginCall(ctx context.Context) (Faults, error) {
	b.mutex.Lock()
	faults := b.faults
	b.callCount++
	b.mutex.Unlock()
	if faults.Latency > 0 && !delay.SleepFor(ctx, faults.Latency) {
		return faults, ctx.Err()
	}
	if faults.IsDown {
		return faults, ErrUnreachable
	}
	return faults, nil
}

// Create implements blobstore.Backend.
func (*Backend) Create(context.Context) error { return nil }

// Pin implements blobstore.Backend.
func (b *Backend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

// Close implements blobstore.Backend.
func (*Backend) Close() error { return nil }

// Write implements blobstore.Backend.
func (b *Backend) Write(ctx context.Context, name string, content []byte) error {
	faults, err := b.beginCall(ctx)
	if err != nil {
		return err
	}
	if faults.WriteLatency > 0 && !delay.SleepFor(ctx, faults.WriteLatency) {
		return ctx.Err()
	}
	if faults.BeforeWrite != nil {
		faults.BeforeWrite(name)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index, found := slices.BinarySearch(b.sortedNames, name); !found && b.sortedNames != nil {
		b.sortedNames = slices.Insert(b.sortedNames, index, name)
	}
	b.objects[name] = slices.Clone(content)
	return nil
}

// ReadRange implements blobstore.Backend.
func (b *Backend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	faults, err := b.beginCall(ctx)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	content, found := b.objects[name]
	b.mutex.Unlock()
	if !found {
		return nil, blobstore.ErrNotFound
	}
	if content = content[min(offset, int64(len(content))):]; length >= 0 {
		content = content[:min(length, int64(len(content)))]
	}
	if content = slices.Clone(content); faults.AfterRead != nil {
		faults.AfterRead(name, content)
	}
	return content, nil
}

// List implements blobstore.Backend.
func (b *Backend) List(ctx context.Context, prefix string, isRecursive bool) (names []string, _ error) {
	if _, err := b.beginCall(ctx); err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.sortedNames == nil {
		b.sortedNames = slices.Sorted(maps.Keys(b.objects))
	}
	index, _ := slices.BinarySearch(b.sortedNames, prefix)
	for ; index < len(b.sortedNames) && strings.HasPrefix(b.sortedNames[index], prefix); index++ {
		name := b.sortedNames[index]
		if end := strings.IndexByte(name[len(prefix):], '/'); end >= 0 && !isRecursive {
			name = name[:len(prefix)+end+1]
		}
		names = append(names, name)
	}
	names = slices.Compact(names)
	b.listedCount += len(names)
	return names, nil
}

// Delete implements blobstore.Backend.
func (b *Backend) Delete(ctx context.Context, name string) error {
	_, err := b.beginCall(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		delete(b.objects, name)
		b.sortedNames = nil
	}
	return err
}
