package segment

import (
	"bytes"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

// Config is the argument of NewDirectory.
type Config struct {
	Disk   disk.Disk
	Limits Limits
	// PostTask queues a task that writes or removes files. It must not run the task itself.
	PostTask func(task func())
	// OnFault receives each I/O error and corruption, from any goroutine.
	OnFault func(error)
}

// Statistics describes a Directory.
type Statistics struct {
	// MemtableBytes is as of each group's last maintenance. ReadCount counts the reads of files.
	MemtableBytes, ReadCount uint64
}

// Directory holds the files of all the groups of a node. It is safe for concurrent use.
type Directory struct {
	disk     disk.Disk
	limits   Limits
	postTask func(task func())
	onFault  func(error)
	cache    metadataCache

	areFilesEnabled                      atomic.Bool
	lastFileNumber, readCount            atomic.Uint64
	memtableBytes, tailBytes, storeCount atomic.Int64

	mutex       sync.Mutex
	versionSets []*versionSet
	// verified belongs to the caller of VerifyRuns.
	verified runAddress
}

// NewDirectory reads nothing. Create and load the Store of each stored group, and then call Reconcile.
func NewDirectory(config Config) *Directory {
	d := &Directory{disk: config.Disk, limits: config.Limits.applyDefaults(), postTask: config.PostTask, onFault: config.OnFault}
	d.cache.limitBytes, d.cache.elements = d.limits.CacheBytes, map[cacheKey]*list.Element{}
	return d
}

// EnableFiles lets flushes write files. Until then, every record that outlives its memtable goes to the Rows.
func (d *Directory) EnableFiles() { d.areFilesEnabled.Store(true) }

// GetStatistics returns the Directory's counters and sizes.
func (d *Directory) GetStatistics() Statistics {
	return Statistics{MemtableBytes: uint64(d.memtableBytes.Load()), ReadCount: d.readCount.Load()}
}

func (d *Directory) recordFault(err error) {
	if err != nil {
		d.onFault(err)
	}
}

// NewStore returns the Store of a group, without files.
func (d *Directory) NewStore(rows Rows) *Store {
	s := &Store{directory: d, rows: rows, versions: versionSet{directory: d}}
	s.loadVersion(&version{set: &s.versions}, nil)
	d.storeCount.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.versionSets = append(d.versionSets, &s.versions)
	return s
}

func (d *Directory) listVersionSets() []*versionSet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.versionSets
}

// LoadManifest gives an unused Store the Manifest of its durable marker.
func (s *Store) LoadManifest(manifest Manifest) error {
	if err := checkTail(manifest.Tail); err != nil {
		return err
	}
	loaded := &version{set: &s.versions}
	for _, described := range manifest.Streams {
		index := slices.IndexFunc(fixedSpaces[:], func(space keySpace) bool { return bytes.Equal(space.prefix, described.Prefix) })
		if index < 0 || len(described.Files) == 0 {
			return fmt.Errorf("%w: segment stream %q is unknown or has no file", disk.ErrCorrupt, described.Prefix)
		}
		loaded.streams[index] = described
	}
	s.loadVersion(loaded, manifest.Tail).MarkDurable()
	return nil
}

// Reconcile checks that each loaded file exists and is long enough, and removes the others, which a crash has left behind.
// It keeps those of imports.
func (d *Directory) Reconcile(imports ...*Import) error {
	names, err := d.disk.ListFiles()
	if err != nil {
		return err
	}
	isUsed := map[uint64]bool{}
	for _, set := range d.listVersionSets() {
		set.newest.addFileNumbers(isUsed)
		for _, described := range set.newest.streams {
			for _, file := range described.GetFiles() {
				if err := d.checkFileSize(names, file); err != nil {
					return err
				}
			}
		}
	}
	for _, kept := range imports {
		for _, described := range kept.streams {
			for _, file := range described.GetFiles() {
				isUsed[file.Number] = true
			}
		}
	}
	hasRemovedFile := false
	for _, name := range names {
		number, isSegment := parseFileName(name)
		if !isSegment {
			continue
		}
		if d.lastFileNumber.Store(number); !isUsed[number] {
			if err := d.disk.RemoveFile(name); err != nil {
				return err
			}
			hasRemovedFile = true
		}
	}
	if hasRemovedFile {
		return d.disk.SyncDirectory()
	}
	return nil
}

// checkFileSize requires sorted names.
func (d *Directory) checkFileSize(names []string, description *storagepb.SegmentFile) error {
	name := formatFileName(description.Number)
	if _, exists := slices.BinarySearch(names, name); !exists {
		return fmt.Errorf("%w: file %s is missing", disk.ErrCorrupt, name)
	}
	file, err := d.disk.OpenFile(name)
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	if err == nil && uint64(size) < description.Size {
		err = fmt.Errorf("%w: file %s has %d bytes, expected at least %d", disk.ErrCorrupt, name, size, description.Size)
	}
	return errors.Join(err, file.Close())
}
