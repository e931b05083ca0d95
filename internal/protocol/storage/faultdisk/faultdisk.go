// Package faultdisk wraps a real disk so that fault tests can slow, block or
// fill it. A node uses it only if its config names a disk_fault_file.
package faultdisk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// Fault is the content of the fault file. An absent or empty file means FaultNone.
type Fault string

// The faults.
const (
	FaultNone Fault = ""
	// FaultSlow adds SlowSyncDelay to each sync.
	FaultSlow Fault = "slow"
	// FaultStuck blocks every write and sync, and every read of the engine.
	FaultStuck Fault = "stuck"
	// FaultStuckState blocks only the engine, and with it the apply loops.
	FaultStuckState Fault = "stuck-state"
	// FaultFull fails every write with ENOSPC.
	FaultFull Fault = "full"
	// FaultNearlyFull reports no free space, but fails no write.
	FaultNearlyFull Fault = "nearly-full"
	// FaultVolatile holds the writes to a file in memory until it is synced, so
	// that killing the process loses them as a power loss would. Syncs take VolatileSyncDelay longer.
	FaultVolatile Fault = "volatile"
)

const (
	// SlowSyncDelay is the delay of FaultSlow.
	SlowSyncDelay = 400 * time.Millisecond
	// VolatileSyncDelay widens the time in which a write of FaultVolatile can be lost.
	VolatileSyncDelay = 20 * time.Millisecond
	// PollInterval is the period at which the fault file is read.
	PollInterval = 20 * time.Millisecond
)

// Disk implements disk.Disk.
type Disk struct {
	disk.Disk
	fault  atomic.Value
	closed chan struct{}
}

// Wrap returns a Disk that follows the fault file at path until Close.
func Wrap(wrapped disk.Disk, path string, logger *slog.Logger) *Disk {
	d := &Disk{Disk: wrapped, closed: make(chan struct{})}
	update := func() {
		content, _ := os.ReadFile(path)
		fault := Fault(bytes.TrimSpace(content))
		if d.fault.Swap(fault) != fault {
			isKnown := slices.Contains([]Fault{FaultNone, FaultSlow, FaultStuck, FaultStuckState, FaultFull, FaultNearlyFull, FaultVolatile}, fault)
			logger.Warn("disk_fault_file is set; use it only in fault tests", "path", path, "fault", fmt.Sprintf("%.32s", fault), "is_known", isKnown)
		}
	}
	update()
	go func() {
		for d.sleepOnce() {
			update()
		}
	}()
	return d
}

// Close ends all faults. It does not close the wrapped disk.
func (d *Disk) Close() { close(d.closed) }

func (d *Disk) sleepOnce() (isOpen bool) {
	select {
	case <-d.closed:
		return false
	case <-time.After(PollInterval):
		return true
	}
}

func (d *Disk) hasFault(faults ...Fault) bool { return slices.Contains(faults, d.fault.Load().(Fault)) }

// GetFreeBytes implements disk.Disk.
func (d *Disk) GetFreeBytes() (uint64, error) {
	if d.hasFault(FaultFull, FaultNearlyFull) {
		return 0, nil
	}
	return d.Disk.GetFreeBytes()
}

func (d *Disk) blockDuring(faults ...Fault) {
	for d.hasFault(faults...) {
		if !d.sleepOnce() {
			return
		}
	}
}

// runWrite runs write once none of blockingFaults is active, unless the disk is full.
func (d *Disk) runWrite(write func() error, blockingFaults ...Fault) error {
	if d.blockDuring(blockingFaults...); d.hasFault(FaultFull) {
		return os.NewSyscallError("write", syscall.ENOSPC)
	}
	return write()
}

func (d *Disk) delaySync() {
	if d.hasFault(FaultSlow) {
		time.Sleep(SlowSyncDelay)
	} else if d.hasFault(FaultVolatile) {
		time.Sleep(VolatileSyncDelay)
	}
}

// OpenFile implements disk.Disk.
func (d *Disk) OpenFile(name string) (disk.File, error) {
	opened, err := d.Disk.OpenFile(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: d}, nil
}

// OpenEngine implements disk.Disk.
func (d *Disk) OpenEngine(mayCreate bool, onFault func(error)) (disk.Engine, error) {
	opened, err := d.Disk.OpenEngine(mayCreate, onFault)
	if err != nil {
		return nil, err
	}
	return engine{opened, d}, nil
}

type heldWrite struct {
	data   []byte
	offset int64
	time   time.Time
}

type file struct {
	disk.File
	disk       *Disk
	mutex      sync.Mutex
	heldWrites []heldWrite
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.disk.runWrite(func() error {
		f.mutex.Lock()
		f.heldWrites = append(f.heldWrites, heldWrite{bytes.Clone(data), offset, time.Now()})
		f.mutex.Unlock()
		if f.disk.hasFault(FaultVolatile) {
			return nil
		}
		return f.releaseWrites()
	}, FaultStuck)
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) releaseWrites() error { return f.releaseWritesUntil(time.Now()) }

func (f *file) releaseWritesUntil(end time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ; len(f.heldWrites) > 0 && !f.heldWrites[0].time.After(end); f.heldWrites = f.heldWrites[1:] {
		if _, err := f.File.WriteAt(f.heldWrites[0].data, f.heldWrites[0].offset); err != nil {
			return err
		}
	}
	return nil
}

// ReadAt and GetSize release the held writes first, as a kernel may at any time.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.releaseWrites(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, offset)
}

func (f *file) GetSize() (int64, error) {
	if err := f.releaseWrites(); err != nil {
		return 0, err
	}
	return f.File.GetSize()
}

// Sync covers only the writes that precede it.
func (f *file) Sync() error {
	startTime := time.Now()
	f.disk.delaySync()
	f.disk.blockDuring(FaultStuck)
	return errors.Join(f.releaseWritesUntil(startTime), f.File.Sync())
}

func (f *file) Close() error { return errors.Join(f.releaseWrites(), f.File.Close()) }

type engine struct {
	disk.Engine
	disk *Disk
}

func (e engine) Get(key []byte) ([]byte, error) {
	e.disk.blockDuring(FaultStuck, FaultStuckState)
	return e.Engine.Get(key)
}

func (e engine) BeginReads(keys [][]byte) disk.Reads {
	e.disk.blockDuring(FaultStuck, FaultStuckState)
	return e.Engine.BeginReads(keys)
}

func (e engine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	e.disk.blockDuring(FaultStuck, FaultStuckState)
	return e.Engine.Scan(start, end, visit)
}

func (e engine) ScanCounting(start, end []byte, skippedCount *int, visit func(key, value []byte) bool) error {
	e.disk.blockDuring(FaultStuck, FaultStuckState)
	return e.Engine.ScanCounting(start, end, skippedCount, visit)
}

func (e engine) NewBatch(sizeHint int) disk.Batch { return batch{e.Engine.NewBatch(sizeHint), e.disk} }

func (e engine) NewBulkBatch() disk.BulkBatch { return bulkBatch{e.Engine.NewBulkBatch(), e.disk} }

func (e engine) NewSortedBatch(sizeHint int) disk.Batch {
	return batch{e.Engine.NewSortedBatch(sizeHint), e.disk}
}

func (e engine) Flush() error {
	e.disk.delaySync()
	return e.disk.runWrite(e.Engine.Flush, FaultStuck, FaultStuckState)
}

type batch struct {
	disk.Batch
	disk *Disk
}

type bulkBatch struct {
	disk.BulkBatch
	disk *Disk
}

func (b bulkBatch) Commit() error {
	return b.disk.runWrite(b.BulkBatch.Commit, FaultStuck, FaultStuckState)
}

func (b batch) Commit() error { return b.disk.runWrite(b.Batch.Commit, FaultStuck, FaultStuckState) }
