package osdisk

import (
	"os"
	"path/filepath"
	"strings"
)

// FindOpeningFile returns the path of a file that the state engine wrote when the
// store in dataDirectory was last opened, and never since. It returns "" if there is none.
func FindOpeningFile(dataDirectory string) (path string) {
	directory := filepath.Join(dataDirectory, storeName, engineName)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "OPTIONS-") {
			return filepath.Join(directory, entry.Name())
		}
	}
	return ""
}
