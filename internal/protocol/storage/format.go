package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

const (
	// A format version covers the log records, the engine's keys, the state markers and the segment files.
	formatOfFirstRelease = 1
	// formatWithSegments adds segment files, whose records an earlier release would take for absent.
	formatWithSegments = 2
	// formatWithStagedEntries adds log records that an earlier release would take for appends.
	formatWithStagedEntries = 3
	latestFormat            = formatWithStagedEntries

	formatFileName = "FORMAT"
	formatPrefix   = "quorate-storage %d"
	maxFormatBytes = 64
)

// encodeFormat adds a checksum, so that a damaged file is not taken for a later version.
func encodeFormat(version int) string {
	text := fmt.Sprintf(formatPrefix, version)
	return fmt.Sprintf("%s %08x\n", text, wal.ComputeChecksum([]byte(text)))
}

// readFormat returns 0 for a Disk that is not initialized.
func readFormat(device disk.Disk) (version int, err error) {
	names, err := device.ListFiles()
	if err != nil || !slices.Contains(names, formatFileName) {
		return 0, err
	}
	file, err := device.OpenFile(formatFileName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	buffer := make([]byte, maxFormatBytes)
	length, err := file.ReadAt(buffer, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	content := string(buffer[:length])
	if _, err := fmt.Sscanf(content, formatPrefix, &version); err != nil || content != encodeFormat(version) {
		return 0, fmt.Errorf("%w: file %s is invalid", ErrCorrupt, formatFileName)
	}
	if version < formatOfFirstRelease || version > latestFormat {
		return 0, fmt.Errorf("the data directory has format version %d, but this binary supports only versions up to %d", version, latestFormat)
	}
	return version, nil
}

// writeFormat is atomic. It is the last step of initialization.
func writeFormat(device disk.Disk, version int) error {
	const temporaryName = formatFileName + ".tmp"
	file, err := device.OpenFile(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(encodeFormat(version)), 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := device.RenameFile(temporaryName, formatFileName); err != nil {
		return err
	}
	return device.SyncDirectory()
}

// UpgradeFormat enables segment files in the background, after which releases without them refuse the data
// directory. Call it once no rollback is possible any more. It is idempotent, and safe for concurrent use.
func (s *Store) UpgradeFormat() { s.requestFormat(formatWithSegments) }

// EnableStagedEntries is UpgradeFormat, and also enables the relocation of logs in steps.
func (s *Store) EnableStagedEntries() { s.requestFormat(formatWithStagedEntries) }

func (s *Store) requestFormat(version int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version > max(s.requestedFormat, int(s.format.Load())) {
		s.requestedFormat = version
		s.flushLoop.Post(func() {
			s.options.Disk.RunSync(s.flushLoop, func() { _ = s.raiseFormat(version) }) // An error is the Store's fault.
		})
	}
}

// UpgradeFormatOffline is UpgradeFormat for a process that runs no replica. It returns once the version is durable.
func (s *Store) UpgradeFormatOffline() error { return s.raiseFormat(formatWithSegments) }

func (s *Store) raiseFormat(version int) error {
	if version > int(s.format.Load()) && s.Err() == nil && s.recordFault(writeFormat(s.options.Disk, version)) == nil {
		s.adoptFormat(version)
	}
	return s.Err()
}

// adoptFormat follows once version is durable.
func (s *Store) adoptFormat(version int) {
	if s.format.Store(int64(version)); version >= formatWithSegments {
		s.segments.EnableFiles()
	}
}
