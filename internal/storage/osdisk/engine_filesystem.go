package osdisk

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// engineFileSystem is the file system of one Pebble instance. An instance that
// does not close after a fault is abandoned, and another then opens the same
// path, so the first must keep no lock and touch no file.
type engineFileSystem struct{ vfs.FS }

func newEngineFileSystem(faults *faultReporter) vfs.FS {
	return engineFileSystem{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		if faults.isAbandoned.Load() {
			select {} // Pebble would retry an error for ever.
		}
		return nil
	}))}
}

// Lock takes no lock: the Disk holds one on the whole data directory.
func (engineFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
