package simdisk

import (
	"io"
	"slices"
)

// sectorBytes is the unit in which a write tears. It is smaller than on real disks, so that short writes tear too.
const sectorBytes = 64

// unsyncedWrite records how to undo a write.
type unsyncedWrite struct {
	offset, end int
	oldSize     int
	// oldData is what the write replaced below oldSize.
	oldData []byte
}

type file struct {
	disk     *Disk
	data     []byte
	unsynced []unsyncedWrite
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.isFull {
		return 0, ErrFull
	}
	start, end, size := int(offset), int(offset)+len(data), len(f.data)
	f.unsynced = append(f.unsynced, unsyncedWrite{start, end, size, slices.Clone(f.data[min(start, size):min(end, size)])})
	if end > size {
		f.data = append(f.data, make([]byte, end-size)...)
	}
	return copy(f.data[start:], data), nil
}

func (f *file) GetSize() (int64, error) { return int64(len(f.data)), nil }

func (f *file) Sync() error {
	f.unsynced = f.unsynced[:0]
	return nil
}

func (*file) Close() error { return nil }

func (f *file) losePower() {
	random := f.disk.scheduler.GetRandom()
	for _, write := range slices.Backward(f.unsynced) {
		// The write is kept (0), torn (1) or dropped (2).
		lossInHalves := random.IntN(3)
		for start := write.offset; start < write.end; {
			end := min(start-start%sectorBytes+sectorBytes, write.end)
			if random.IntN(2) < lossInHalves {
				sector := f.data[min(start, len(f.data)):min(end, len(f.data))]
				clear(sector)
				copy(sector, write.oldData[min(start-write.offset, len(write.oldData)):])
			}
			start = end
		}
		if random.IntN(2) < lossInHalves {
			f.data = f.data[:min(write.oldSize, len(f.data))]
		}
	}
	f.unsynced = nil
}
