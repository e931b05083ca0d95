package simdisk

import (
	"bytes"
	"fmt"

	"github.com/google/btree"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	treeDegree = 8
	// One commit in spontaneousFlushOdds becomes durable without a Flush, as when a memtable fills.
	spontaneousFlushOdds = 8
)

var errEngineDamaged = fmt.Errorf("%w: simulated damage to the state engine", disk.ErrCorrupt)

type row struct{ key, value []byte }

type rowTree = btree.BTreeG[row]

// OpenEngine implements disk.Disk.
func (d *Disk) OpenEngine(mayCreate bool, _ func(error)) (disk.Engine, error) {
	if d.durableRows == nil && mayCreate {
		d.durableRows = btree.NewG(treeDegree, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 })
	}
	if d.durableRows == nil || d.isEngineDamaged {
		return nil, errEngineDamaged
	}
	return &engine{view{disk: d, rows: d.durableRows.Clone()}}, nil
}

type view struct {
	disk *Disk
	rows *rowTree
}

func (v view) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if v.disk.isEngineDamaged {
		return errEngineDamaged
	}
	v.rows.AscendRange(row{key: start}, row{key: end}, func(r row) bool { return visit(r.key, r.value) })
	return nil
}

type snapshot struct{ view }

func (snapshot) Close() {}

type engine struct{ view }

// ScanCounting has no deleted keys to pass. It reports many in some gaps,
// so that simulations cover the caller's use of them.
func (e *engine) ScanCounting(start, end []byte, skippedCount *int, visit func(key, value []byte) bool) error {
	const reportedCount, keysPerReport = 1000, 8
	*skippedCount += reportedCount
	return e.Scan(start, end, func(key, value []byte) bool {
		if key[len(key)-1]%keysPerReport == 0 {
			*skippedCount += reportedCount
		}
		return visit(key, value)
	})
}

func (e *engine) FindLastKey(start, end []byte) (key []byte, err error) {
	if e.disk.isEngineDamaged {
		return nil, errEngineDamaged
	}
	e.rows.DescendLessOrEqual(row{key: end}, func(r row) bool {
		if bytes.Equal(r.key, end) {
			return true
		}
		if bytes.Compare(r.key, start) >= 0 {
			key = r.key
		}
		return false
	})
	return key, nil
}

func (e *engine) EstimateKeyCount(start, end []byte) (keyCount int, err error) {
	err = e.Scan(start, end, func(_, _ []byte) bool {
		keyCount++
		return true
	})
	return keyCount, err
}

func (e *engine) EstimateByteCount(start, end []byte) (byteCount uint64, err error) {
	err = e.Scan(start, end, func(key, value []byte) bool {
		byteCount += uint64(len(key) + len(value))
		return true
	})
	return byteCount, err
}

func (e *engine) Get(key []byte) ([]byte, error) {
	if e.disk.isEngineDamaged {
		return nil, errEngineDamaged
	}
	found, _ := e.rows.Get(row{key: key})
	return found.value, nil
}

// reads has the values as of BeginReads, which are the oldest that the contract allows.
type reads struct {
	values [][]byte
	err    error
}

func (r reads) FinishRead(index int) ([]byte, error) { return r.values[index], r.err }

func (e *engine) BeginReads(keys [][]byte) disk.Reads {
	begun := reads{values: make([][]byte, len(keys))}
	for index, key := range keys {
		begun.values[index], begun.err = e.Get(key)
	}
	return begun
}

func (*engine) LimitIndexBytes(int64) {}

func (*engine) GetReadStatistics() disk.ReadStatistics { return disk.ReadStatistics{} }

// keySet has no key that its contract does not require.
type keySet struct{ rows *rowTree }

func (s keySet) MayContain(key []byte) bool { return s.rows.Has(row{key: key}) }

func (e *engine) CaptureKeys() disk.KeySet { return keySet{e.disk.durableRows} }

func (e *engine) NewSnapshot() disk.Snapshot { return snapshot{view{e.disk, e.rows.Clone()}} }

func (e *engine) NewBatch(int) disk.Batch { return &batch{engine: e} }

func (e *engine) NewSortedBatch(int) disk.Batch { return &batch{engine: e} }

func (e *engine) NewBulkBatch() disk.BulkBatch { return &batch{engine: e} }

func (e *engine) Flush() error {
	if e.disk.isFull {
		return ErrFull
	}
	e.disk.durableRows = e.rows.Clone()
	return nil
}

func (*engine) Close() error { return nil }

type batch struct {
	engine *engine
	writes []func(*rowTree)
}

func (b *batch) Set(key, value []byte) {
	stored := row{bytes.Clone(key), bytes.Clone(value)}
	b.writes = append(b.writes, func(rows *rowTree) { rows.ReplaceOrInsert(stored) })
}

func (b *batch) Delete(key []byte) {
	deleted := row{key: bytes.Clone(key)}
	b.writes = append(b.writes, func(rows *rowTree) { rows.Delete(deleted) })
}

func (b *batch) DeleteRange(start, end []byte) {
	first, limit := row{key: bytes.Clone(start)}, row{key: bytes.Clone(end)}
	b.writes = append(b.writes, func(rows *rowTree) {
		rows.Clone().AscendRange(first, limit, func(r row) bool {
			rows.Delete(r)
			return true
		})
	})
}

func (*batch) MarkBoundary([]byte) {}

func (*batch) Discard() {}

func (b *batch) Commit() error {
	e := b.engine
	for _, write := range b.writes {
		write(e.rows)
	}
	if !e.disk.isFull && !e.disk.isStuck && e.disk.scheduler.GetRandom().IntN(spontaneousFlushOdds) == 0 {
		return e.Flush()
	}
	return nil
}
