package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const maxLinkCount = 40

// WriteFileAtomically durably replaces the file at path with content, with mode 0600 and the same owner.
// If path is a symbolic link, it replaces the link's target.
func WriteFileAtomically(path string, content []byte) error {
	path, err := ResolveLinkTarget(path)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if replaced, err := os.Stat(path); err == nil {
		CopyOwner(file, replaced)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}

// ResolveLinkTarget returns the absolute path of the file that path names, which need not exist.
func ResolveLinkTarget(path string) (string, error) {
	for range maxLinkCount {
		absolutePath, err := MakeAbsolutePath(path)
		if err != nil {
			return "", fmt.Errorf("resolve %s: %w", path, err)
		}
		target, _ := os.Readlink(absolutePath) // It is empty unless the file is a link. Its reader or writer reports other faults.
		if target == "" {
			return absolutePath, nil
		}
		if path = target; !filepath.IsAbs(target) {
			directory, err := filepath.EvalSymlinks(filepath.Dir(absolutePath))
			if err != nil {
				return "", err
			}
			path = directory + "/" + target
		}
	}
	return "", fmt.Errorf("resolve the link %s: %w", path, syscall.ELOOP)
}

// CopyOwner gives file the owner of model if root has created it, so that a command
// under sudo does not lock the nodes' user out. Another user cannot read that user's files.
func CopyOwner(file *os.File, model fs.FileInfo) {
	if owner, isKnown := model.Sys().(*syscall.Stat_t); isKnown && os.Geteuid() == 0 {
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // A file system that refuses has no owners, or maps root to a user.
	}
}

// WriteJSONFile atomically replaces the file at path with indented JSON, with mode 0600.
func WriteJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFileAtomically(path, append(content, '\n'))
}

// SyncDirectory makes the creation, renaming and removal of directory's entries durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return fmt.Errorf("sync directory: %w", err)
	}
	return errors.Join(file.Sync(), file.Close())
}
