package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

var keySpaceEnd = []byte{0xFF}

// layeredRows is a Rows with one copy for each uncommitted entry.
type layeredRows struct {
	// copies begins with the committed rows.
	copies []*kvtest.Store
	// getCount and setCount count the accesses of the Store.
	getCount, setCount int
}

func (r *layeredRows) selectCopy(isCommitted bool) *kvtest.Store {
	if isCommitted {
		return r.copies[0]
	}
	return r.copies[len(r.copies)-1]
}

func setOrDelete(store kv.Store, key, value []byte) {
	if len(value) == 0 {
		store.Delete(key)
	} else {
		store.Set(key, value)
	}
}

func (r *layeredRows) Get(key []byte, isCommitted bool) []byte {
	r.getCount++
	return r.selectCopy(isCommitted).Get(key)
}

func (r *layeredRows) Scan(start, end []byte, isCommitted bool, visit VisitFunc) error {
	r.selectCopy(isCommitted).Scan(start, end, visit)
	return nil
}

func (r *layeredRows) Set(key, value []byte) { setOrDelete(r.selectCopy(false), key, value) }

func (r *layeredRows) DeleteRange(start, end []byte) { r.selectCopy(false).DeleteRange(start, end) }

func (r *layeredRows) SetCommitted(key, value []byte) {
	r.setCount++
	for _, rows := range r.copies {
		setOrDelete(rows, key, value)
	}
}

func (r *layeredRows) DeleteCommittedRange(start, end []byte) {
	for _, rows := range r.copies {
		rows.DeleteRange(start, end)
	}
}

func (r *layeredRows) FindLastKey(start, end []byte) (lastKey []byte, _ error) {
	r.copies[0].Scan(start, end, func(key, _ []byte) bool {
		lastKey = bytes.Clone(key)
		return true
	})
	return lastKey, nil
}

func (r *layeredRows) beginEntry() { r.copies = append(r.copies, r.selectCopy(false).Clone()) }

func (r *layeredRows) commitEntry() { r.copies = r.copies[1:] }

func (r *layeredRows) rollBack() { r.copies = r.copies[:1] }

var errInjected = errors.New("injected failure")

// failingDisk fails every change after the first remainingCount, unless that is negative.
type failingDisk struct {
	*simdisk.Disk
	remainingCount int
	// openCount counts the files that are open.
	openCount int
}

func (d *failingDisk) runChange(change func() error) error {
	if d.remainingCount == 0 {
		return errInjected
	}
	d.remainingCount--
	return change()
}

func (d *failingDisk) OpenFile(name string) (disk.File, error) {
	d.openCount++
	opened, err := d.Disk.OpenFile(name)
	return &failingFile{opened, d}, err
}

func (d *failingDisk) RemoveFile(name string) error {
	return d.runChange(func() error { return d.Disk.RemoveFile(name) })
}

func (d *failingDisk) SyncDirectory() error { return d.runChange(d.Disk.SyncDirectory) }

type failingFile struct {
	disk.File
	disk *failingDisk
}

func (f *failingFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.disk.runChange(func() error {
		byteCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}

func (f *failingFile) Sync() error { return f.disk.runChange(f.File.Sync) }

func (f *failingFile) Close() error {
	f.disk.openCount--
	return nil
}

// storedMarker is what the engine holds atomically, with the content that is expected of it.
type storedMarker struct {
	checkpoint     *Checkpoint
	manifest       Manifest
	rows, expected *kvtest.Store
}

// fixture drives a Store as a group's state does, beside a model.
type fixture struct {
	t      require.TestingT
	limits Limits
	disk   *failingDisk
	// markers begins with the last durable one. Those before writtenCount have been stored.
	markers      []*storedMarker
	writtenCount int

	directory      *Directory
	store          *Store
	rows, expected layeredRows
	tasks          []func()
	fault          error
}

func newFixture(t require.TestingT, seed uint64, limits Limits) *fixture {
	f := &fixture{t: t, limits: limits, disk: &failingDisk{Disk: simdisk.New(simloop.NewScheduler(seed))}}
	require.NoError(t, f.openStore(&storedMarker{rows: kvtest.NewStore(), expected: kvtest.NewStore()}))
	return f
}

// openStore starts a process, whose files are not enabled yet.
func (f *fixture) openStore(marker *storedMarker) error {
	f.markers, f.writtenCount, f.tasks, f.fault, f.disk.remainingCount = []*storedMarker{marker}, 1, nil, nil, -1
	f.resetRows(marker)
	f.directory = NewDirectory(Config{
		Disk: f.disk, Limits: f.limits, PostTask: func(task func()) { f.tasks = append(f.tasks, task) },
		OnFault: func(err error) { f.fault = errors.Join(f.fault, err) },
	})
	f.store = f.directory.NewStore(&f.rows)
	require.NoError(f.t, f.store.LoadManifest(marker.manifest))
	marker.checkpoint = f.store.lastCheckpoint
	return f.directory.Reconcile()
}

func (f *fixture) resetRows(marker *storedMarker) {
	f.rows = layeredRows{copies: []*kvtest.Store{marker.rows.Clone()}}
	f.expected = layeredRows{copies: []*kvtest.Store{marker.expected.Clone()}}
}

func (f *fixture) runTasks() {
	for len(f.tasks) > 0 {
		task := f.tasks[0]
		f.tasks = f.tasks[1:]
		task()
	}
}

func (f *fixture) setValue(key, value []byte) {
	f.expected.Set(key, value)
	key, value = bytes.Clone(key), bytes.Clone(value)
	if len(value)%3 == 1 {
		f.store.SetShared(key, bytes.Clone(value))
	} else {
		f.store.Set(key, value)
	}
	clear(key)
	clear(value)
}

func (f *fixture) deleteRange(start, end []byte) {
	f.expected.DeleteRange(start, end)
	start, end = bytes.Clone(start), bytes.Clone(end)
	f.store.DeleteRange(start, end)
	clear(start)
	clear(end)
}

func (f *fixture) beginEntry() {
	f.rows.beginEntry()
	f.expected.beginEntry()
	f.store.BeginEntry()
}

func (f *fixture) commitEntry() {
	f.rows.commitEntry()
	f.expected.commitEntry()
	f.store.CommitEntry()
	f.store.FinishEntry()
}

func (f *fixture) rollBack() {
	f.rows.rollBack()
	f.expected.rollBack()
	f.store.RollBack()
}

func (f *fixture) addMarker(checkpoint *Checkpoint) {
	f.markers = append(f.markers, &storedMarker{checkpoint: checkpoint, rows: f.rows.copies[0].Clone(), expected: f.expected.copies[0].Clone()})
}

// writeMarkers stores the markers up to the first whose files cannot be written.
func (f *fixture) writeMarkers() {
	for ; f.writtenCount < len(f.markers); f.writtenCount++ {
		marker := f.markers[f.writtenCount]
		var err error
		if marker.manifest, err = marker.checkpoint.WriteFiles(); err != nil || f.fault != nil {
			return
		}
	}
}

func (f *fixture) markDurable() {
	f.markers, f.writtenCount = f.markers[f.writtenCount-1:], 1
	f.markers[0].checkpoint.MarkDurable()
}

func (f *fixture) writeDurableCheckpoint() {
	f.addMarker(f.store.BeginCheckpoint())
	f.writeMarkers()
	f.markDurable()
	f.runTasks()
	f.store.ReleaseMemory()
}

// restart loses power, and keeps the stored marker at markerIndex.
func (f *fixture) restart(markerIndex int) {
	f.disk.LosePower()
	require.NoError(f.t, f.openStore(f.markers[markerIndex]))
	f.directory.EnableFiles()
}

func (f *fixture) listFiles() []string {
	names, err := f.disk.ListFiles()
	require.NoError(f.t, err)
	return names
}

// collectPairs returns at most limit pairs.
func collectPairs(scan func(VisitFunc) error, limit int) (pairs []string, err error) {
	err = scan(func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return len(pairs) < limit
	})
	return pairs, err
}

func scanModel(model *kvtest.Store) ScanFunc {
	return func(start, end []byte, visit VisitFunc) error {
		model.Scan(start, end, visit)
		return nil
	}
}

func requireSameScan(t require.TestingT, expected *kvtest.Store, scan ScanFunc, start, end []byte, limit int) {
	expectedPairs, _ := collectPairs(func(visit VisitFunc) error { return scanModel(expected)(start, end, visit) }, limit)
	pairs, err := collectPairs(func(visit VisitFunc) error { return scan(start, end, visit) }, limit)
	require.NoError(t, err)
	if !slices.Equal(expectedPairs, pairs) {
		require.Equal(t, expectedPairs, pairs, "range [%q, %q)", start, end)
	}
}

func (f *fixture) checkScan(start, end []byte, isCommitted bool, limit int) {
	scan := func(start, end []byte, visit VisitFunc) error { return f.store.Scan(start, end, isCommitted, visit) }
	requireSameScan(f.t, f.expected.selectCopy(isCommitted), scan, start, end, limit)
}

func (f *fixture) checkValue(key []byte, isCommitted bool) {
	if expected, value := f.expected.selectCopy(isCommitted).Get(key), f.store.Get(key, isCommitted); !bytes.Equal(expected, value) {
		require.Equal(f.t, expected, value, "key %q", key)
	}
}

// checkAll compares both views by a scan and by a read of each key.
func (f *fixture) checkAll() {
	for _, isCommitted := range []bool{true, false} {
		f.checkScan(nil, keySpaceEnd, isCommitted, 1<<30)
		f.expected.selectCopy(isCommitted).Scan(nil, keySpaceEnd, func(key, _ []byte) bool {
			f.checkValue(key, isCommitted)
			return true
		})
	}
	require.Zero(f.t, f.disk.openCount)
}

func makeKey(prefix string, position uint64, suffix string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(prefix), position), suffix...)
}

func makeDedupKey(position uint64) []byte { return makeKey("d", position, "member:1") }

// makeReceipt returns a value that shares its middle with those of nearby positions.
func makeReceipt(position uint64) []byte {
	return fmt.Appendf(nil, "%016x%064x%d", position*0x9E3779B97F4A7C15, position/8, position%1000)
}

// appendDedupRecords commits one entry for each of the positions in [first, end).
func (f *fixture) appendDedupRecords(first, end uint64) {
	for position := first; position < end; position++ {
		f.setValue(makeDedupKey(position), makeReceipt(position))
		f.store.FinishEntry()
	}
}
