package osdisk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// MapSpillFile maps a new file of byteCount bytes in directory. The file has no name, so nothing remains after unmap or an exit.
func MapSpillFile(directory string, byteCount int) (memory []byte, unmap func(), err error) {
	file, err := os.CreateTemp(directory, "spill-")
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	// A full disk must fail here: in a mapping without blocks, it would be a SIGBUS.
	zeros := make([]byte, 1<<20)
	err = os.Remove(file.Name())
	for offset := 0; offset < byteCount && err == nil; offset += len(zeros) {
		_, err = file.Write(zeros)
	}
	if err == nil {
		memory, err = unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("map %d bytes of %s: %w", byteCount, file.Name(), err)
	}
	return memory, func() { _ = unix.Munmap(memory) }, nil
}

// GetSpillMapper returns MapSpillFile for the data directory, or nil if nothing may reach the disk in the clear.
func (d *Disk) GetSpillMapper() func(byteCount int) (memory []byte, unmap func(), err error) {
	if d.options.IsScratch {
		return nil
	}
	return func(byteCount int) ([]byte, func(), error) { return MapSpillFile(d.dataDirectory, byteCount) }
}
