// Package disk defines the device interfaces that storage runs on.
package disk

import (
	"errors"
	"io"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

var (
	// ErrCorrupt means that stored data is damaged or missing.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrLocked means that another process uses the data directory.
	ErrLocked = errors.New("the data directory is locked by another process")
)

// Disk is one flat directory of files and one Engine. It is safe for concurrent use.
type Disk interface {
	// ListFiles returns the file names in ascending order.
	ListFiles() ([]string, error)
	// OpenFile creates the file if it is absent.
	OpenFile(name string) (File, error)
	RenameFile(oldName, newName string) error
	RemoveFile(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
	// GetFreeBytes returns the space that is left for this process.
	GetFreeBytes() (uint64, error)
	// RunSync runs operation, which syncs, as a task of l; call it from a task
	// of l. A real disk runs it at once and blocks in it. A simulated disk
	// cannot block, so it delays the operation instead.
	RunSync(l loop.Loop, operation func())
	// OpenEngine opens the Engine, and verifies a bounded part of it. An absent one is ErrCorrupt
	// unless mayCreate is set. onFault receives the errors of background work.
	OpenEngine(mayCreate bool, onFault func(error)) (Engine, error)
	// Quarantine atomically moves all data aside, in place of any data moved
	// earlier, and leaves the Disk empty. Nothing may be open.
	Quarantine() error
}

// File is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	// Sync makes the file's data and size durable.
	Sync() error
}

// Scanner reads ranges of keys.
type Scanner interface {
	// Scan visits the keys in [start, end) in order until visit returns false.
	// The arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Engine is an ordered key-value store without a log of its own. A crash keeps
// every flushed batch, and keeps a batch only with all earlier ones that share a key with it.
// It is safe for concurrent use, and copies the keys and values that it keeps.
type Engine interface {
	Scanner
	// ScanCounting is Scan. Before each visit and before it returns, it adds the
	// deleted and overwritten keys that it has passed to skippedCount.
	ScanCounting(start, end []byte, skippedCount *int, visit func(key, value []byte) bool) error
	// Get returns the value of key, or nil. The value stays valid.
	Get(key []byte) ([]byte, error)
	// BeginReads begins a Get of each of keys, which it retains, so that their waits for the device overlap. It may wait for a few reads.
	BeginReads(keys [][]byte) Reads
	// FindLastKey returns the greatest key in [start, end), or nil.
	FindLastKey(start, end []byte) ([]byte, error)
	// EstimateKeyCount returns about the number of keys in [start, end), without reading them.
	// It may count deleted and overwritten keys, and omit those that are not flushed.
	EstimateKeyCount(start, end []byte) (int, error)
	// EstimateByteCount is EstimateKeyCount for their size on the disk.
	EstimateByteCount(start, end []byte) (uint64, error)
	// CaptureKeys reads no key. Its result has those that were flushed or present at the opening, until they are next written.
	CaptureKeys() KeySet
	// LimitIndexBytes changes the memory for the filters and indexes of tables. No result depends on it.
	LimitIndexBytes(limitBytes int64)
	GetReadStatistics() ReadStatistics
	// NewBatch returns a Batch for about sizeHint bytes.
	NewBatch(sizeHint int) Batch
	// NewSortedBatch is NewBatch for a caller that first adds disjoint range
	// deletions in ascending order, and then distinct keys in ascending order. A large one is not held in memory.
	NewSortedBatch(sizeHint int) Batch
	NewBulkBatch() BulkBatch
	NewSnapshot() Snapshot
	// Flush blocks until every committed batch is durable.
	Flush() error
	// Close also closes the open snapshots.
	Close() error
}

// DefaultIndexBytes applies until Engine.LimitIndexBytes.
const DefaultIndexBytes = 160 << 20

// Reads is safe for concurrent use with distinct indexes.
type Reads interface {
	// FinishRead returns a value that the key at index has had since BeginReads. It is called at most once for each index.
	FinishRead(index int) ([]byte, error)
}

// ReadStatistics describes the reads of single keys. Counts begin at OpenEngine.
type ReadStatistics struct {
	// IndexBytes is the memory of the filters and indexes of tables. It would be IndexDemandBytes without a limit.
	IndexBytes, IndexDemandBytes int64
	// AheadReadCount counts the blocks that BeginReads has requested, and BlockingReadCount those that were read one at a time.
	AheadReadCount, BlockingReadCount uint64
	// FallbackCount counts the keys that took the engine's general path, whose blocks are in neither count.
	FallbackCount uint64
}

// KeySet is safe for concurrent use.
type KeySet interface {
	// MayContain does not wait for the device. It is usually false for a key that the set lacks.
	MayContain(key []byte) bool
}

// StatePrefixBytes is the length of the prefix before each key of a group's state in an Engine.
const StatePrefixBytes = 7

// Batch is a list of writes that take effect in order and atomically.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
	// MarkBoundary hints that a sorted batch is best compacted separately before and from nextKey, its next key.
	MarkBoundary(nextKey []byte)
	// Commit makes the writes visible and releases the Batch.
	Commit() error
	// Discard releases the Batch without an effect.
	Discard()
}

// BulkBatch is a Batch for many megabytes of distinct keys in ascending order, in a range that has no key yet.
type BulkBatch interface {
	Set(key, value []byte)
	Commit() error
}

// Snapshot is a point-in-time view of an Engine.
type Snapshot interface {
	Scanner
	// Close is idempotent.
	Close()
}
