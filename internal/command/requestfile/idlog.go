package requestfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	idLogMagic = "quorate-command-ids/1"
	// recordBytes is the size of an encoded idRecord and its CRC-32.
	recordBytes    = 8 + 16 + 16 + 4
	maxHeaderBytes = 512
	sectorBytes    = 512
	// These bits of the encoded line number hold idRecord.isUnused, isInvalid and mayHaveRun.
	unusedFlag     = 1 << 63
	invalidFlag    = 1 << 62
	mayHaveRunFlag = 1 << 61
)

// syncFile is a variable so that a test can make it fail.
var syncFile = (*os.File).Sync

// idRecord binds a command ID to the number and the content of a line.
type idRecord struct {
	lineNumber int
	lineHash   [16]byte
	commandID  client.CommandID
	// isUnused is true if no attempt with commandID has been or will be executed.
	isUnused bool
	// isInvalid is true if the line has been reported as invalid. A deployment may make it valid, but it must never run.
	isInvalid bool
	// mayHaveRun is true if an invalid line may have been valid, and executed, in an earlier run.
	mayHaveRun bool
}

func hashLine(text []byte) [16]byte {
	hash := sha256.Sum256(text)
	return [16]byte(hash[:])
}

func (r idRecord) appendEncoded(buffer []byte) []byte {
	start, number := len(buffer), uint64(r.lineNumber)
	if r.isUnused {
		number |= unusedFlag
	}
	if r.isInvalid {
		number |= invalidFlag
	}
	if r.mayHaveRun {
		number |= mayHaveRunFlag
	}
	buffer = append(append(binary.BigEndian.AppendUint64(buffer, number), r.lineHash[:]...), r.commandID[:]...)
	return binary.BigEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[start:]))
}

func decodeRecord(encoded *[recordBytes]byte) (record idRecord, isValid bool) {
	number := binary.BigEndian.Uint64(encoded[:])
	record = idRecord{
		lineNumber: int(number &^ (unusedFlag | invalidFlag | mayHaveRunFlag)),
		isUnused:   number&unusedFlag != 0, isInvalid: number&invalidFlag != 0, mayHaveRun: number&mayHaveRunFlag != 0,
		lineHash: [16]byte(encoded[8:]), commandID: client.CommandID(encoded[24:40]),
	}
	return record, crc32.ChecksumIEEE(encoded[:40]) == binary.BigEndian.Uint32(encoded[40:])
}

// idLog is a write-ahead log with one record for each of the first recordCount
// requests of a file. Invariant: a request is sent only after its record is synced.
type idLog struct {
	file        *os.File
	headerBytes int64
	recordCount int
	replacer    recordReplacer
	// target is that of the run that created the log.
	target string
}

// openIDLog locks and opens or creates the log of target, which names the cluster and the handler.
func openIDLog(path, target string) (*idLog, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the log of command IDs (--id-log selects another path): %w", err)
	}
	log := &idLog{file: file}
	if err := log.loadHeader(target); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	log.replacer = recordReplacer{log: file, headerBytes: log.headerBytes, redoPath: path + redoSuffix}
	if err := log.replacer.repairTornRecords(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// A run that was killed may have written records without syncing them.
	if err := errors.Join(log.dropUnwrittenRecords(), syncFile(file), config.SyncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return log, nil
}

func (l *idLog) loadHeader(target string) error {
	if err := syscall.Flock(int(l.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another process is submitting this file: %w", err)
	}
	info, statErr := l.file.Stat()
	start, err := io.ReadAll(io.LimitReader(l.file, maxHeaderBytes))
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	header, records, _ := strings.Cut(string(start), "\n")
	storedTarget, hasMagic := strings.CutPrefix(header, idLogMagic+" ")
	switch {
	case hasMagic && len(records) > 0 && continuesTarget(target, storedTarget):
		l.target, l.headerBytes = storedTarget, int64(len(header)+len("\n"))
		// The division drops a partial record, which was never synced.
		l.recordCount = int((info.Size() - l.headerBytes) / recordBytes)
		return nil
	case len(start) > 0 && !hasMagic:
		return fmt.Errorf("the file does not begin with %s", idLogMagic)
	case len(records) > 0:
		return newTargetError(target, storedTarget)
	}
	newHeader := fmt.Appendf(nil, "%s %s\n", idLogMagic, target)
	l.target, l.headerBytes = target, int64(len(newHeader))
	_, err = l.file.WriteAt(newHeader, 0)
	return errors.Join(err, l.truncate(0))
}

// dropUnwrittenRecords ignores the zeros that a power loss leaves in place of the last append, which was
// then never synced. More zeros than one append has, or zeros that begin within a sector, count as corruption.
func (l *idLog) dropUnwrittenRecords() error {
	firstIndex := max(l.recordCount-maxBlockLines, 0)
	offset, tail := l.headerBytes+int64(firstIndex)*recordBytes, make([]byte, (l.recordCount-firstIndex)*recordBytes)
	if _, err := l.file.ReadAt(tail, offset); err != nil {
		return err
	}
	writtenBytes := len(bytes.TrimRight(tail, "\x00"))
	keptCount := (writtenBytes + recordBytes - 1) / recordBytes
	nextSectorOffset := (offset + int64(writtenBytes) + sectorBytes - 1) / sectorBytes * sectorBytes
	if nextSectorOffset < offset+int64(keptCount)*recordBytes {
		if _, isValid := decodeRecord((*[recordBytes]byte)(tail[(keptCount-1)*recordBytes:])); !isValid {
			keptCount--
		}
	}
	l.recordCount = firstIndex + keptCount
	return nil
}

// newReader returns a function that reads the current records in order.
func (l *idLog) newReader() (readRecord func() (idRecord, error)) {
	reader := bufio.NewReader(io.NewSectionReader(l.file, l.headerBytes, int64(l.recordCount)*recordBytes))
	var encoded [recordBytes]byte
	recordNumber := 0
	return func() (idRecord, error) {
		recordNumber++
		if _, err := io.ReadFull(reader, encoded[:]); err != nil {
			return idRecord{}, fmt.Errorf("read record %d of %s: %w", recordNumber, l.file.Name(), err)
		}
		record, isValid := decodeRecord(&encoded)
		if !isValid {
			return idRecord{}, fmt.Errorf("record %d of %s is corrupt, so its request could run twice", recordNumber, l.file.Name())
		}
		return record, nil
	}
}

// appendRecords returns once the encoded records are durable.
func (l *idLog) appendRecords(encoded []byte) error {
	_, err := l.file.WriteAt(encoded, l.headerBytes+int64(l.recordCount)*recordBytes)
	if err = errors.Join(err, l.file.Sync()); err != nil {
		return fmt.Errorf("store command IDs: %w", err)
	}
	l.recordCount += len(encoded) / recordBytes
	return nil
}

// truncate keeps the first recordCount records.
func (l *idLog) truncate(recordCount int) error {
	l.recordCount = recordCount
	return errors.Join(l.file.Truncate(l.headerBytes+int64(recordCount)*recordBytes), l.file.Sync())
}
