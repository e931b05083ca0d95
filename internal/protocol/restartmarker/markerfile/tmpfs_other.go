//go:build !linux

package markerfile

import "errors"

var errNoTmpfs = errors.New("a restart marker needs the tmpfs of Linux")

func checkMemoryFileSystem(string) error { return errNoTmpfs }

func allocateFile(int, int) error { return errNoTmpfs }
