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
	// formatVersion covers the log records, the engine's keys and the state markers.
	formatVersion  = 1
	formatFileName = "FORMAT"
	formatPrefix   = "quorate-storage %d"
	maxFormatBytes = 64
)

// encodeFormat adds a checksum, so that a damaged file is not taken for a later version.
func encodeFormat(version int) string {
	text := fmt.Sprintf(formatPrefix, version)
	return fmt.Sprintf("%s %08x\n", text, wal.ComputeChecksum([]byte(text)))
}

func checkFormat(device disk.Disk) (isInitialized bool, err error) {
	names, err := device.ListFiles()
	if err != nil || !slices.Contains(names, formatFileName) {
		return false, err
	}
	file, err := device.OpenFile(formatFileName)
	if err != nil {
		return false, err
	}
	defer file.Close()
	buffer := make([]byte, maxFormatBytes)
	length, err := file.ReadAt(buffer, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	content := string(buffer[:length])
	var version int
	if _, err := fmt.Sscanf(content, formatPrefix, &version); err != nil || content != encodeFormat(version) {
		return false, fmt.Errorf("%w: file %s is invalid", ErrCorrupt, formatFileName)
	}
	if version != formatVersion {
		return false, fmt.Errorf("the data directory has format version %d, but this binary supports only version %d", version, formatVersion)
	}
	return true, nil
}

// writeFormat is the last step of initialization.
func writeFormat(device disk.Disk) error {
	const temporaryName = formatFileName + ".tmp"
	file, err := device.OpenFile(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(encodeFormat(formatVersion)), 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := device.RenameFile(temporaryName, formatFileName); err != nil {
		return err
	}
	return device.SyncDirectory()
}
