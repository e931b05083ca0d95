package blobstore

// gocloud's fileblob is not used: its listing skips what it cannot read, it
// creates a missing root on every write, and it does not sync.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	directoryMode, fileMode = 0o700, 0o600
	// maxDirectoryDepth ends a cycle of symbolic links.
	maxDirectoryDepth = 16
)

// directoryBackend is a Backend with one file for each object. A missing root is an error, never an empty store.
type directoryBackend struct {
	path string
	// pinned is nil unless the backend is a result of Pin.
	pinned *os.Root
}

func (d directoryBackend) openRoot() (*os.Root, error) {
	if d.pinned != nil {
		return d.pinned.OpenRoot(".")
	}
	return os.OpenRoot(d.path)
}

func (d directoryBackend) Create(context.Context) error {
	if err := os.MkdirAll(d.path, directoryMode); err != nil {
		return err
	}
	return config.SyncDirectory(filepath.Dir(d.path))
}

func (d directoryBackend) Pin(context.Context) (Backend, error) {
	root, err := d.openRoot()
	return directoryBackend{d.path, root}, err
}

func (d directoryBackend) Close() error {
	if d.pinned == nil {
		return nil
	}
	return d.pinned.Close()
}

// makeDirectories returns the directory at name. Each one that it creates has the owner of its parent.
func makeDirectories(root *os.Root, name string) (fs.FileInfo, error) {
	if info, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) || name == "." {
		return info, err
	}
	parent, err := makeDirectories(root, path.Dir(name))
	if err == nil {
		err = root.Mkdir(name, directoryMode)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	directory, err := root.Open(name)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	config.CopyOwner(directory, parent)
	return directory.Stat()
}

func (d directoryBackend) Write(_ context.Context, name string, content []byte) error {
	root, err := d.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	directory, err := makeDirectories(root, path.Dir(name))
	if err != nil {
		return err
	}
	temporaryName := name + "." + rand.Text() + temporarySuffix
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	config.CopyOwner(file, directory)
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName) // Listings omit it.
	}
	for err == nil && name != "." {
		name = path.Dir(name)
		if file, err = root.Open(name); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
	}
	return err
}

func (d directoryBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	root, err := d.openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readContent(ctx, io.NewSectionReader(file, offset, info.Size()), info.Size()-offset, length)
}

func (d directoryBackend) List(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	root, err := d.openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	names, err := listFiles(ctx, root, prefix, isRecursive)
	slices.Sort(names)
	return names, err
}

func listFiles(ctx context.Context, root *os.Root, prefix string, isRecursive bool) (names []string, err error) {
	directory, _ := path.Split(prefix)
	if strings.Count(directory, "/") > maxDirectoryDepth {
		return nil, &fs.PathError{Op: "list", Path: directory, Err: errors.New("directories are nested too deeply")}
	}
	entries, err := fs.ReadDir(root.FS(), path.Clean(directory))
	if errors.Is(err, fs.ErrNotExist) && directory != "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	extendTimeout(ctx, 0)
	for _, entry := range entries {
		name, isDirectory := directory+entry.Name(), entry.IsDir()
		if !strings.HasPrefix(name, prefix) || !isValidName(name) {
			continue
		}
		if entry.Type()&fs.ModeSymlink != 0 {
			// A link that cannot be followed is listed as a directory, whose own listing then fails.
			info, err := root.Stat(name)
			isDirectory = err != nil || info.IsDir()
		}
		if isDirectory {
			name += "/"
		}
		children := []string{name}
		if isDirectory && isRecursive {
			if children, err = listFiles(ctx, root, name, true); err != nil {
				return nil, err
			}
		}
		names = append(names, children...)
	}
	return names, ctx.Err()
}

func (d directoryBackend) Delete(_ context.Context, name string) error {
	root, err := d.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
