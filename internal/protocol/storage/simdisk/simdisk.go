// Package simdisk is a deterministic in-memory disk.Disk with injectable
// faults. A Disk outlives the simulated processes that open it, one at a time.
package simdisk

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// DefaultSyncDelay is the SyncDelay of a new Disk.
const DefaultSyncDelay = 300 * time.Microsecond

// DefaultCapacityBytes is the CapacityBytes of a new Disk.
const DefaultCapacityBytes = 1 << 40

// ErrFull is returned by writes and flushes while the Disk is full.
var ErrFull = errors.New("no space left on simulated disk")

// Disk implements disk.Disk. It is not safe for concurrent use.
type Disk struct {
	// SyncDelay is the least duration of a sync; each takes up to twice as long.
	SyncDelay time.Duration
	// CapacityBytes, less the size of the files, is what GetFreeBytes reports. It makes no write fail.
	CapacityBytes uint64

	scheduler *simloop.Scheduler
	// durableFiles is files as of the last SyncDirectory.
	files, durableFiles map[string]*file
	// durableRows is the engine's flushed content; nil if no engine was created.
	durableRows     *rowTree
	isEngineDamaged bool
	isFull, isStuck bool
	heldSyncs       []func()
}

var _ disk.Disk = (*Disk)(nil)

// New returns an empty Disk that takes time and randomness from scheduler.
func New(scheduler *simloop.Scheduler) *Disk {
	d := &Disk{SyncDelay: DefaultSyncDelay, CapacityBytes: DefaultCapacityBytes, scheduler: scheduler}
	d.Wipe()
	return d
}

// Wipe erases all data. The process must have been killed.
func (d *Disk) Wipe() {
	d.files, d.durableFiles = map[string]*file{}, map[string]*file{}
	d.durableRows, d.isEngineDamaged = nil, false
}

// Quarantine implements disk.Disk.
func (d *Disk) Quarantine() error {
	d.Wipe()
	return nil
}

// Clone returns an independent copy of what a killed process would leave behind.
func (d *Disk) Clone() *Disk {
	clone := New(d.scheduler)
	clone.SyncDelay, clone.isEngineDamaged = d.SyncDelay, d.isEngineDamaged
	for name, f := range d.files {
		clone.files[name] = &file{disk: clone, data: slices.Clone(f.data)}
	}
	clone.durableFiles = maps.Clone(clone.files)
	if d.durableRows != nil {
		clone.durableRows = d.durableRows.Clone()
	}
	return clone
}

// LosePower keeps, tears or drops each unsynced write. The process must have
// been killed; the kill alone loses only the engine's unflushed batches.
func (d *Disk) LosePower() {
	if d.scheduler.GetRandom().IntN(2) == 0 {
		d.files = d.durableFiles
	}
	d.durableFiles = maps.Clone(d.files)
	for _, name := range d.listNames() {
		d.files[name].losePower()
	}
}

// SetFull makes every write and flush fail with ErrFull, or ends that.
func (d *Disk) SetFull(isFull bool) { d.isFull = isFull }

// SetStuck holds every sync, or releases the held ones.
func (d *Disk) SetStuck(isStuck bool) {
	if d.isStuck = isStuck; isStuck {
		return
	}
	for _, post := range d.heldSyncs {
		post()
	}
	d.heldSyncs = nil
}

// FlipBit flips a random bit of a random file, or damages the engine. The bit may be unused.
func (d *Disk) FlipBit() {
	if f := d.pickDamageTarget(); f != nil {
		random := d.scheduler.GetRandom()
		f.data[random.IntN(len(f.data))] ^= 1 << random.IntN(8)
	}
}

// TruncateFile cuts a random file at a random offset, or damages the engine.
func (d *Disk) TruncateFile() {
	if f := d.pickDamageTarget(); f != nil {
		f.data, f.unsynced = f.data[:d.scheduler.GetRandom().IntN(len(f.data))], nil
	}
}

// DamageEngine makes every read and every opening of the engine fail with disk.ErrCorrupt.
func (d *Disk) DamageEngine() { d.isEngineDamaged = d.durableRows != nil }

// pickDamageTarget returns a file that is not empty, or damages the engine and returns nil.
func (d *Disk) pickDamageTarget() *file {
	names := d.listNames()
	if index := d.scheduler.GetRandom().IntN(len(names) + 1); index < len(names) && len(d.files[names[index]].data) > 0 {
		return d.files[names[index]]
	}
	d.DamageEngine()
	return nil
}

func (d *Disk) listNames() []string { return slices.Sorted(maps.Keys(d.files)) }

// ListFiles implements disk.Disk.
func (d *Disk) ListFiles() ([]string, error) { return d.listNames(), nil }

// OpenFile implements disk.Disk.
func (d *Disk) OpenFile(name string) (disk.File, error) {
	if d.files[name] == nil {
		d.files[name] = &file{disk: d}
	}
	return d.files[name], nil
}

// RenameFile implements disk.Disk.
func (d *Disk) RenameFile(oldName, newName string) error {
	f := d.files[oldName]
	if err := d.RemoveFile(oldName); err != nil {
		return err
	}
	d.files[newName] = f
	return nil
}

// RemoveFile implements disk.Disk.
func (d *Disk) RemoveFile(name string) error {
	if d.files[name] == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	delete(d.files, name)
	return nil
}

// SyncDirectory implements disk.Disk.
func (d *Disk) SyncDirectory() error {
	d.durableFiles = maps.Clone(d.files)
	return nil
}

// GetFreeBytes implements disk.Disk.
func (d *Disk) GetFreeBytes() (uint64, error) {
	freeBytes := d.CapacityBytes
	for _, f := range d.files {
		freeBytes -= min(uint64(len(f.data)), freeBytes)
	}
	return freeBytes, nil
}

// RunSync implements disk.Disk.
func (d *Disk) RunSync(l loop.Loop, operation func()) {
	delay := d.SyncDelay + time.Duration(d.scheduler.GetRandom().Int64N(int64(d.SyncDelay)+1))
	d.scheduler.Schedule(delay, func() {
		if d.isStuck {
			d.heldSyncs = append(d.heldSyncs, func() { l.Post(operation) })
			return
		}
		l.Post(operation)
	})
}
