package requestfile

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// IDLogSuffix follows the state prefix in the default path of the log of IDs.
const IDLogSuffix = ".ids"

// ResolveInput returns the path at which to open the input, and the prefix of the default paths of its job's files.
// Every name of one file must lead to one log of IDs, or its lines would run once for each name.
func ResolveInput(path string, hasExplicitIDLog bool) (inputPath, statePrefix string, err error) {
	if inputPath, err = filepath.EvalSymlinks(path); err != nil {
		return "", "", err
	}
	// Earlier releases kept the files beside a link.
	if hasExplicitIDLog || fileExists(path+IDLogSuffix) {
		return inputPath, path, nil
	}
	info, err := os.Stat(inputPath)
	if err != nil {
		return "", "", err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix && status.Nlink > 1 && !fileExists(inputPath+IDLogSuffix) {
		return "", "", fmt.Errorf("%s has %d hard links, and may have been submitted under another name; pass the log of that run, or a new one, as --id-log", path, status.Nlink)
	}
	return inputPath, inputPath, nil
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
