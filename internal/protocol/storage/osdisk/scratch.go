package osdisk

// A replay and a restore decrypt the archive into a state that may exceed memory. A kill leaves its files behind, so
// they are encrypted with keys that exist only in the process's memory. Pebble writes each file once, and each file has
// its own key, so AES-CTR never repeats a key stream. Pebble's checksums detect damage.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scratchFileSystem can read only the files that it has created.
type scratchFileSystem struct {
	vfs.FS
	// ciphers maps a file's path to its cipher.Block.
	ciphers sync.Map
}

func (s *scratchFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var key [32]byte
	_, _ = rand.Read(key[:]) // It never returns an error.
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	file, err := s.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	s.ciphers.Store(path, block)
	return &scratchFile{File: file, block: block}, nil
}

func (s *scratchFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	block, found := s.ciphers.Load(path)
	if !found {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	file, err := s.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: file, block: block.(cipher.Block)}, nil
}

func (s *scratchFileSystem) Link(oldPath, newPath string) error {
	err := s.FS.Link(oldPath, newPath)
	if block, found := s.ciphers.Load(oldPath); found && err == nil {
		s.ciphers.Store(newPath, block)
	}
	return err
}

func (s *scratchFileSystem) Rename(oldPath, newPath string) error {
	if err := s.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	if block, found := s.ciphers.LoadAndDelete(oldPath); found {
		s.ciphers.Store(newPath, block)
	}
	return nil
}

func (s *scratchFileSystem) Remove(path string) error {
	s.ciphers.Delete(path)
	return s.FS.Remove(path)
}

// OpenReadWrite is refused, because an overwrite would repeat a key stream. Pebble needs it only for remote storage.
func (*scratchFileSystem) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

// ReuseForWrite is refused for the same reason. Pebble needs it only for its log, which is disabled.
func (*scratchFileSystem) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

type scratchFile struct {
	vfs.File
	block cipher.Block
	// offset is that of the next Read or Write.
	offset int64
}

// applyKeyStream encrypts or decrypts data, which lies at offset of the file, in place.
func (f *scratchFile) applyKeyStream(data []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream, skippedBytes := cipher.NewCTR(f.block, counter[:]), offset%aes.BlockSize
	stream.XORKeyStream(skipped[:skippedBytes], skipped[:skippedBytes])
	stream.XORKeyStream(data, data)
}

func (f *scratchFile) Read(data []byte) (int, error) {
	byteCount, err := f.File.Read(data)
	f.applyKeyStream(data[:byteCount], f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *scratchFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(data, offset)
	f.applyKeyStream(data[:byteCount], offset)
	return byteCount, err
}

// Write modifies data, as vfs.File allows.
func (f *scratchFile) Write(data []byte) (int, error) {
	f.applyKeyStream(data, f.offset)
	byteCount, err := f.File.Write(data)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (*scratchFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
