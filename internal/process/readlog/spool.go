package readlog

// A spool file is a sequence of frames: the length and the CRC-32C of a batch, in 4 bytes each, and the batch.
// It is neither compressed nor encrypted, like the rest of the data directory, so a rotation of keys cannot make it unreadable.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/readlog/readlogpb"
)

const (
	// A file takes no further batch once it has maxFileBytes, or from a time maxFileSpan away from its first.
	maxFileBytes     = 4 << 20
	maxFileSpan      = time.Minute
	frameHeaderBytes = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// spoolFile has byteCount bytes that count. A failed write may have left more.
type spoolFile struct {
	name      objectName
	byteCount int64
}

// spool is safe for one goroutine that appends and one that uploads.
type spool struct {
	directory string
	nodeID    group.NodeID
	// byteCount is the sum over all files.
	byteCount atomic.Int64

	mutex  sync.Mutex
	sealed []spoolFile
	// handle is nil unless open takes batches.
	handle *os.File
	open   spoolFile
}

func openSpool(directory string, nodeID group.NodeID) (*spool, error) {
	s := &spool{directory: directory, nodeID: nodeID}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name, isValid := parseFileName(entry.Name()); isValid {
			information, err := entry.Info()
			if err != nil {
				return nil, err
			}
			s.sealed = append(s.sealed, spoolFile{name, information.Size()})
			s.byteCount.Add(information.Size())
		}
	}
	return s, nil
}

func (s *spool) getPath(file spoolFile) string {
	return filepath.Join(s.directory, file.name.formatFileName())
}

// appendBatch returns nil once stored is durable.
func (s *spool) appendBatch(stored *batch) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open.byteCount >= maxFileBytes || !isWithin(stored.firstMicros, s.open.name.firstMicros, maxFileSpan) {
		s.sealOpenFile()
	}
	if s.handle == nil {
		err = s.createFile(stored.firstMicros)
	}
	if err == nil {
		header := binary.BigEndian.AppendUint32(nil, uint32(len(stored.encoded)))
		_, err = s.handle.Write(binary.BigEndian.AppendUint32(header, crc32.Checksum(stored.encoded, checksumTable)))
	}
	if err == nil {
		_, err = s.handle.Write(stored.encoded)
	}
	if err == nil {
		err = s.handle.Sync()
	}
	if err != nil {
		s.sealOpenFile() // After a failed sync, a later one proves nothing.
		return err
	}
	s.open.byteCount += int64(frameHeaderBytes + len(stored.encoded))
	s.byteCount.Add(int64(frameHeaderBytes + len(stored.encoded)))
	return nil
}

func (s *spool) createFile(firstMicros int64) (err error) {
	if err := os.Mkdir(s.directory, 0o700); !errors.Is(err, fs.ErrExist) {
		if err = errors.Join(err, config.SyncDirectory(filepath.Dir(s.directory))); err != nil {
			return err
		}
	}
	s.open = spoolFile{name: newObjectName(firstMicros, s.nodeID)}
	if s.handle, err = os.OpenFile(s.getPath(s.open), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	return config.SyncDirectory(s.directory)
}

func (s *spool) sealOpenFile() {
	if s.handle == nil {
		return
	}
	_ = s.handle.Close() // All that counts has been synced.
	if s.handle = nil; s.open.byteCount > 0 {
		s.sealed = append(s.sealed, s.open)
	} else {
		_ = os.Remove(s.getPath(s.open)) // Otherwise the next start archives it.
	}
}

// listSealedFiles returns them oldest first.
func (s *spool) listSealedFiles(sealsOpenFile bool) []spoolFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sealsOpenFile {
		s.sealOpenFile()
	}
	return slices.Clone(s.sealed)
}

// readBlocks returns the batches of file up to the first that a crash has cut, or that is damaged or gone.
func (s *spool) readBlocks(file spoolFile) (blocks [][]byte, omittedBytes int64, _ error) {
	content, err := os.ReadFile(s.getPath(file))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	content, omittedBytes = content[:min(int64(len(content)), file.byteCount)], file.byteCount
	for len(content) > frameHeaderBytes {
		end := frameHeaderBytes + int(binary.BigEndian.Uint32(content))
		if end == frameHeaderBytes || end > len(content) || crc32.Checksum(content[frameHeaderBytes:end], checksumTable) != binary.BigEndian.Uint32(content[4:]) {
			break
		}
		blocks, content, omittedBytes = append(blocks, content[frameHeaderBytes:end]), content[end:], omittedBytes-int64(end)
	}
	return blocks, omittedBytes, nil
}

// encodeDamageGap returns a batch that stands for the omittedBytes of a file.
func encodeDamageGap(firstMicros, omittedBytes int64) []byte {
	return wire.Marshal(&readlogpb.Batch{Records: []*readlogpb.Record{{
		DeltaMicros: firstMicros, Source: wire.Marshal(&readlogpb.Source{Kind: KindGap}),
		Detail: fmt.Sprintf("%d bytes of records from the following minute were incomplete or damaged", omittedBytes),
	}}})
}

// deleteFile takes the oldest sealed file.
func (s *spool) deleteFile(file spoolFile) error {
	if err := os.Remove(s.getPath(file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealed = s.sealed[1:]
	s.byteCount.Add(-file.byteCount)
	return nil
}
