package modulebuild

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const watchInterval = 100 * time.Millisecond

// Watcher detects changes to the files from which a module is built. It polls,
// which also works on network and container mounts, and after an editor's rename.
type Watcher struct {
	directory string
	// directories are those of the packages; files are the other inputs.
	directories, files map[string]bool
	versions           map[string]fileVersion
}

type fileVersion struct{ size, modifiedUnixNanos int64 }

// NewWatcher records the current state of the module in directory. Call it before the build.
func NewWatcher(ctx context.Context, directory string) *Watcher {
	w := &Watcher{directory: directory, directories: map[string]bool{directory: true}, files: map[string]bool{}}
	w.addInputs(ctx)
	w.versions = w.readVersions()
	return w
}

// WaitForChange returns once the files differ from those at the previous return, and have been stable for one interval.
func (w *Watcher) WaitForChange(ctx context.Context) error {
	for previous := w.versions; ; {
		if !delay.SleepFor(ctx, watchInterval) {
			return ctx.Err()
		}
		current := w.readVersions()
		if maps.Equal(current, previous) && !maps.Equal(current, w.versions) {
			w.addInputs(ctx)
			w.versions = w.readVersions()
			return nil
		}
		previous = current
	}
}

// addInputs never forgets an input, since sources with an error may list only some.
func (w *Watcher) addInputs(ctx context.Context) {
	packages, _ := listPackages(ctx, w.directory) // The build reports the error.
	for _, listed := range packages {
		w.directories[listed.Dir], w.files[listed.Module.GoMod] = true, true
		for _, name := range listed.EmbedFiles {
			w.files[filepath.Join(listed.Dir, name)] = true
			// A subdirectory's time changes when a pattern gains a file.
			if subdirectory := filepath.Dir(name); subdirectory != "." {
				w.files[filepath.Join(listed.Dir, subdirectory)] = true
			}
		}
	}
}

// readVersions omits a file that cannot be read, which makes that a change too.
func (w *Watcher) readVersions() map[string]fileVersion {
	versions := map[string]fileVersion{}
	addFile := func(path string) {
		if info, err := os.Stat(path); err == nil {
			versions[path] = fileVersion{info.Size(), info.ModTime().UnixNano()}
		}
	}
	for path := range w.files {
		addFile(path)
	}
	for directory := range w.directories {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if name := entry.Name(); strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") && !strings.HasPrefix(name, ".") {
				addFile(filepath.Join(directory, name))
			}
		}
	}
	return versions
}
